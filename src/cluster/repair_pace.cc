#include "cluster/repair_pace.h"

namespace leasehold::cluster {

// What a burst's first request waited for was there before it: other senders' bytes, or clients'
// own. That counts for half, since a busy machine has such waits with no repair at all.
double RepairPace::after(const Round& round, const Aim& aim) {
  constexpr double kLargestCut = 0.5;
  constexpr double kLargestRise = 1.5;
  if (round.quickest != kNever) {
    unqueued_ = std::min(unqueued_, round.quickest);
    const Duration wait =
        std::max({round.slowest - round.quickest, (round.quickest - unqueued_) / 2, Duration(1)});
    const double room = static_cast<double>(aim.wait.count()) / static_cast<double>(wait.count());
    window_ *= std::clamp(room, kLargestCut, round.held_back ? kLargestRise : 1);
  }
  return window_ = std::clamp(window_, std::min(aim.least, kMost), kMost);
}

}  // namespace leasehold::cluster
