#include "node/partition_size.h"

namespace leasehold::node {

uint64_t kept_bytes_of(store::Store& store, PartitionId id) {
  constexpr size_t kSample = 256;
  constexpr double kMargin = 1.125;
  store::Guard guard(store);
  const store::Shard& shard = guard.lock(store::shard_of(id));
  std::vector<store::Object> entries;
  const uint64_t reached = shard.scan(id, 0, kSample, entries);
  uint64_t bytes = 0;
  for (const store::Object entry : entries) {
    if (shard.readable(entry) && (entry.has(store::kKeep) || entry.counted()))
      bytes += entry.size();
  }
  if (reached == kEndPosition) return bytes;
  const double share = static_cast<double>(reached + 1) / static_cast<double>(kEndPosition);
  return static_cast<uint64_t>(static_cast<double>(bytes) / share * kMargin);
}

bool is_swept(store::Store& store, PartitionId id) {
  store::Guard guard(store);
  const store::Shard& shard = guard.lock(store::shard_of(id));
  return shard.tombstones(id) == 0 && shard.pages() == 0;
}

}  // namespace leasehold::node
