#include "queue/saved_counts.h"

namespace leasehold::queue {
namespace {

using Count = wire::CountBounds::Count;

constexpr int kHashBits = 44;
static_assert(kPartitions <= 1 << (64 - 8 - kHashBits));

uint64_t hash_of(Version item) { return hash_bytes(wire::encode(item)) >> (64 - kHashBits); }
PartitionId partition_in(uint64_t entry) { return entry >> 8 >> kHashBits; }
uint8_t count_in(uint64_t entry) { return entry & UINT8_MAX; }
uint16_t widened(uint8_t count) { return count == UINT8_MAX ? UINT16_MAX : count; }

}  // namespace

void SavedCounts::save(wire::ItemId id, uint16_t deliveries) {
  const Tables& tables = tables_[id.partition / kPartitions];
  const uint64_t name = uint64_t{id.partition % kPartitions} << kHashBits | hash_of(id.version);
  const uint64_t entry = name << 8 | std::min<uint16_t>(deliveries, UINT8_MAX);
  std::atomic<uint64_t>* lowest = tables.named.data();
  for (std::atomic<uint64_t>& each : tables.named) {
    if (each >> 8 == name) return each.store(entry);
    if (count_in(each) < count_in(*lowest)) lowest = &each;
  }
  const bool displaces = count_in(entry) > count_in(*lowest);
  const uint64_t left_out = displaces ? lowest->load() : entry;
  std::atomic<uint8_t>& highest = tables.highest[partition_in(left_out) % kPartitions];
  highest = std::max<uint8_t>(highest, count_in(left_out));
  if (displaces) *lowest = entry;
}

std::map<PartitionId, wire::CountBounds> SavedCounts::load() const {
  std::map<PartitionId, wire::CountBounds> bounds;
  for (const uint32_t first : {0U, kPartitions}) {
    const auto& [highest, named] = tables_[first / kPartitions];
    for (PartitionId id = 0; id < kPartitions; ++id) {
      if (highest[id] != 0) bounds[first + id].rest = widened(highest[id]);
    }
    for (const uint64_t entry : named) {
      const Count count{entry >> 8 & ((uint64_t{1} << kHashBits) - 1), widened(count_in(entry))};
      if (count.deliveries != 0)
        include(bounds[first + partition_in(entry) % kPartitions], {.named = {count}});
    }
  }
  return bounds;
}

void SavedCounts::keep_only(const std::vector<bool>& partitions) {
  for (uint32_t first = 0; first < partitions.size(); first += kPartitions) {
    const auto& [highest, named] = tables_[first / kPartitions];
    for (PartitionId id = 0; id < kPartitions; ++id) {
      if (highest[id] != 0 && !partitions[first + id]) highest[id] = 0;
    }
    for (std::atomic<uint64_t>& each : named) {
      if (each != 0 && !partitions[first + partition_in(each) % kPartitions]) each = 0;
    }
  }
}

uint16_t bound_for(const wire::CountBounds& bounds, Version item) {
  const uint64_t hash = hash_of(item);
  const auto after = std::ranges::upper_bound(bounds.named, hash, {}, &Count::hash);
  const bool is_named = after != bounds.named.begin() && after[-1].hash == hash;
  return is_named ? std::max(after[-1].deliveries, bounds.rest) : bounds.rest;
}

void include(wire::CountBounds& bounds, const wire::CountBounds& to) {
  bounds.rest = std::max(bounds.rest, to.rest);
  std::vector<Count> both;
  std::ranges::set_union(bounds.named, to.named, std::back_inserter(both));
  bounds.named = std::move(both);
}

}  // namespace leasehold::queue
