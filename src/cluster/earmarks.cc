#include "cluster/earmarks.h"

namespace leasehold::cluster {

bool Earmarks::add(uint64_t bytes) {
  bytes_ += bytes;
  // A lease that has not seen this is counted by the time that its shard is unlocked.
  for (uint32_t shard = 0; shard < store::kShards; ++shard) store::Guard(store_).lock(shard);
  const store::Usage usage = store_.usage();
  if (bytes_ <= usage.free + usage.evictable) return true;
  remove(bytes);
  return false;
}

// An object that is evicted during one reading may count both as evictable and as free.
bool Earmarks::leaves(uint64_t bytes) const {
  const uint64_t free_before = store_.usage().free;
  const store::Usage usage = store_.usage();
  return bytes_ + bytes <= std::min(free_before, usage.free) + usage.evictable;
}

}  // namespace leasehold::cluster
