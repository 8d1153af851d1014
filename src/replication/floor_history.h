// Clients reckon their writes' floors by the head's clock, and a busy partition's versions run
// ahead of that. A floor alone would then make a new write seem older than all of the log.
//
// Invariant: a write that has taken effect with a floor above a sample's has a higher version than
// that sample. This holds on any copy, since a sample says only what the head had taken by then.
#pragma once

#include <algorithm>
#include <vector>

#include "leasehold/types.h"

namespace leasehold::replication {

class FloorHistory {
 public:
  // No write up to that version had a higher floor.
  void note(Version floor, Version version) {
    const size_t size = samples_.size();
    if (size > 0 && (floor < samples_.back().floor || version <= samples_.back().version)) return;
    if (size > 1 && samples_.back().version - samples_[size - 2].version < kStep)
      samples_.pop_back();
    if (samples_.size() == kMost) samples_.erase(samples_.begin());
    samples_.push_back({floor, version});
  }

  // A version that any write with that floor, or a higher one, is above.
  Version version_at(Version floor) const {
    const auto later = std::ranges::lower_bound(samples_, floor, {}, &Sample::floor);
    return later == samples_.begin() ? floor : std::max(floor, later[-1].version);
  }

 private:
  // Together they span twice the longest log of a shard.
  static constexpr Version kStep = 1024;
  static constexpr size_t kMost = 512;

  struct Sample {
    Version floor;
    Version version;
  };

  std::vector<Sample> samples_;
};

}  // namespace leasehold::replication
