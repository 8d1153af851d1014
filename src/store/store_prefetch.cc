// A key leads to its object through its index, an entry there, a slot and a record. On a node that
// has just woken, each of those is a miss. So a run of keys takes each step together.
//
// Nothing that is read here is acted on, and a shard that is busy is passed over.
#include <absl/container/inlined_vector.h>

#include "store/store.h"

namespace leasehold::store {

void Store::prefetch_objects(std::span<const uint64_t> hashes) const
    ABSL_NO_THREAD_SAFETY_ANALYSIS {
  if (hashes.size() < 2) return;
  struct Way {
    const Shard* shard;
    const Index* index;
    uint64_t hash;
    std::optional<uint32_t> id;
    const std::byte* record = nullptr;
    Links neighbours;
  };
  absl::InlinedVector<Way, 64> ways;
  for (const uint64_t hash : hashes) {
    const PartitionId partition = partition_of(hash);
    const Shard* shard = shards_[shard_of(partition)].get();
    ways.push_back({shard, &shard->indexes_[partition / kShards], hash});
    prefetch_to_write(&shard->mutex_);
    prefetch_to_read(ways.back().index);
  }
  const auto under_lock = [&](auto step) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    for (Way& way : ways) {
      Mutex& mutex = way.shard->mutex_;
      if (mutex.seems_held() || !mutex.try_lock()) continue;
      step(way);
      mutex.unlock();
    }
  };
  under_lock([](Way& way) {
    way.index->prefetch(position_of(way.hash));
    way.shard->prefetch_members();
  });
  under_lock([](Way& way) {
    way.id = way.index->find({"", way.hash}, [](uint32_t /*any*/) { return true; });
    if (way.id) way.shard->places_.prefetch_note(*way.id);
  });
  // The segment's tables may be on small pages. A lock would wait for each walk of the page tables.
  ways.erase(std::remove_if(ways.begin(), ways.end(), [](const Way& way) { return !way.id; }),
             ways.end());
  for (const Way& way : ways) way.shard->table_.prefetch(*way.id);
  under_lock([](Way& way) {
    const Object object = way.shard->table_.at(*way.id);
    way.record = object.record();
    way.neighbours = object.slot().links;
  });
  for (const Way& way : ways) {
    prefetch_to_read(way.record, kCacheLine + 1);
    way.shard->places_.prefetch_neighbours(way.neighbours);
  }
}

}  // namespace leasehold::store
