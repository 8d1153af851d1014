#include "store/hole_survey.h"

#include <algorithm>

#include "store/store.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kStripe = 4 * kMiB;
constexpr uint32_t kSlotsUnderALock = 2048;
constexpr uint64_t kStepsInAVictim = 8;
constexpr uint64_t kMargin = 32;  // The arena picks the largest holes only to within their bins.

}  // namespace

HoleSurvey::HoleSurvey(Extent arena, uint64_t length)
    : arena_(arena), length_(length), stripes_(divide_up(arena.length, kStripe)) {}

std::optional<bool> HoleSurvey::would_fit(Store& store, uint64_t& victims) {
  while (stripe_ < stripes_.size()) {
    if (victims == 0) return std::nullopt;
    const uint64_t steps = shard_ < kShards ? read_slots(store) : measure_stripe();
    victims -= std::min(victims, steps / kStepsInAVictim);
  }
  add_gap_to(arena_.length);
  return largest_gaps_suffice();
}

uint64_t HoleSurvey::read_slots(Store& store) {
  Guard guard(store);
  const Table& table = guard.lock(shard_).table();
  uint64_t steps = 0;
  for (; slot_ < table.slots_used() && steps < kSlotsUnderALock; ++slot_, ++steps) {
    const Object object = table.at(slot_);
    if (!object.holds_bytes() || is_queue(object.place()) || !table.within_bounds(object)) continue;
    for (const PackedExtent& packed : object.extents()) {
      stripes_[packed.unpack(0).offset / kStripe % stripes_.size()].push_back(packed);
      ++steps;
    }
  }
  if (slot_ == table.slots_used()) {
    ++shard_;
    slot_ = 0;
  }
  return steps;
}

uint64_t HoleSurvey::measure_stripe() {
  auto extents = std::exchange(stripes_[stripe_++], {});
  std::ranges::sort(extents, {}, [](PackedExtent each) { return each.bits; });
  for (const PackedExtent& packed : extents) {
    const Extent extent = packed.unpack(0);
    add_gap_to(extent.offset);
    end_ = std::max(end_, extent.offset + extent.length);
  }
  return extents.size();
}

// Extents may overlap, since the shards were read at different times.
void HoleSurvey::add_gap_to(uint64_t offset) {
  if (offset > end_) ++gaps_[offset - end_];
}

bool HoleSurvey::largest_gaps_suffice() const {
  uint64_t pieces = max_extents(length_) - max_extents(length_) / kMargin;
  uint64_t bytes = 0;
  for (const auto& [length, count] : gaps_) {
    const uint64_t taken = std::min(count, pieces);
    bytes += taken * length;
    pieces -= taken;
  }
  return bytes >= length_;
}

}  // namespace leasehold::store
