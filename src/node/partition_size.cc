#include "node/partition_size.h"

#include "wire/partition_map.h"

namespace leasehold::node {

control::KeptSize kept_size_of(store::Store& store, PartitionId id) {
  constexpr size_t kSample = 256;
  constexpr double kMargin = 1.125;
  constexpr double kMostOfATable = 0.5 * kMargin;
  store::Guard guard(store);
  const store::Shard& shard = guard.lock(store::shard_of(id));
  std::vector<store::Object> entries;
  const uint64_t reached = shard.scan(id, 0, kSample, entries);
  uint64_t bytes = 0;
  store::TableRoom records;
  for (const store::Object entry : entries) {
    if (!shard.readable(entry) || !(entry.has(store::kKeep) || entry.counted())) continue;
    bytes += entry.size();
    records.add(1, entry.record_size());
  }
  const double scale = reached == kEndPosition ? 1
                                               : kMargin * static_cast<double>(kEndPosition) /
                                                     static_cast<double>(reached + 1);
  control::KeptSize size{.bytes = static_cast<uint64_t>(static_cast<double>(bytes) * scale)};
  const double of_table = shard.table().share_of(records) * scale;
  if (of_table > kMostOfATable && shard.kept_share_of_table() >= kRepairCeiling)
    size.slots =
        static_cast<uint64_t>(of_table * static_cast<double>(shard.table().slots_for_new_keys()));
  return size;
}

uint64_t shard_slots(store::Store& store) {
  store::Guard guard(store);
  return guard.lock(0).table().slots_for_new_keys();
}

bool is_swept(store::Store& store, PartitionId id) {
  store::Guard guard(store);
  const store::Shard& shard = guard.lock(store::shard_of(id));
  return shard.tombstones(id) == 0 && shard.pages() == 0;
}

}  // namespace leasehold::node
