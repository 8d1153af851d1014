#include "control/membership/room_watch.h"

#include <set>

#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

constexpr uint64_t kSteps = 32;  // In a node's memory.
constexpr size_t kMeasuredAtOnce = 128;
constexpr Duration kMeasurementLife = 2s;

}  // namespace

uint64_t RoomWatch::step() const { return std::max<uint64_t>(context_.self.memory / kSteps, 1); }

// To drop the copies that did not fit frees no room for them.
void RoomWatch::note_map() {
  const PartitionMap& map = *context_.map;
  const auto self = map.find(context_.self.id);
  some_are_stuck_ = map.partitions.any(&Partition::no_room);
  stuck_merges_.clear();
  for (const PartitionId id : map.partitions.where(&Partition::no_room)) {
    const Partition& each = map.partitions[id];
    if (each.fallback.merging != 0 && !each.chain.empty() && each.chain[0].member == self)
      stuck_merges_.push_back(id);
  }
  if (!self || !map.members[*self].full) {
    most_kept_ = partitions_ = 0;
    return;
  }
  const size_t held = std::ranges::count_if(
      map.partitions, [&](const Partition& each) { return has_data(each, *self); });
  if (held < partitions_) most_kept_ = most_kept_ * held / partitions_;
  partitions_ = held;
}

RoomReport RoomWatch::assess(Report& report) {
  const auto ceiling =
      static_cast<uint64_t>(static_cast<double>(context_.self.memory) * kRepairCeiling);
  const uint64_t room = (ceiling - std::min(ceiling, report.kept_bytes)) / step() * step();
  return {has_freed(report.kept_bytes) && room > 0, some_are_stuck_ ? room : 0,
          find_large(report.no_room), report.evicts_for_copies, shard_slots_};
}

bool RoomWatch::has_freed(uint64_t kept_bytes) {
  const Member* self = context_.listed();
  if (self == nullptr || !self->full) return false;
  most_kept_ = std::max(most_kept_, kept_bytes);
  return kept_bytes + step() <= most_kept_;
}

std::vector<PartitionSize> RoomWatch::find_large(std::vector<PartitionTerm>& stuck) {
  const Time now = context_.now();
  auto before = std::exchange(sizes_, {});
  size_t measured = 0;
  std::vector<PartitionSize> large;
  std::set<PartitionId> ids(stuck_merges_.begin(), stuck_merges_.end());
  for (const PartitionTerm& claim : stuck) ids.insert(claim.partition);
  for (const PartitionId id : ids) {
    Measurement& size = sizes_[id] = before[id];
    if ((!size.at || now - *size.at >= kMeasurementLife) && measured++ < kMeasuredAtOnce)
      size = {kept_size_of_(id), now};
    if (size.kept.bytes > step() || size.kept.slots > 0)
      large.push_back({id, size.kept.bytes, size.kept.slots});
  }
  std::erase_if(stuck, [this](const PartitionTerm& claim) { return !sizes_[claim.partition].at; });
  return large;
}

}  // namespace leasehold::control
