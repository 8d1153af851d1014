#include "cluster/repair_pace.h"

#include <algorithm>

namespace leasehold::cluster {

double RepairPace::after(const Round& round) {
  constexpr Duration kLate = 40ms;  // The thread has timers to ring too.
  constexpr double kMemorySeconds = 0.25;
  constexpr double kStep = 1.125;
  const double seconds = std::chrono::duration<double>(round.length).count();
  load_ = (load_ * kMemorySeconds + static_cast<double>(round.served)) / (kMemorySeconds + seconds);
  const bool keeps_up =
      round.length < kLate && static_cast<double>(round.in_flight) <= rate_ * seconds / 2;
  const bool has_time = round.in_use < (load_ < kBusy ? 0.95 : 0.5) * round.length;
  const double most = !round.held_back || !keeps_up ? kLeast : has_time ? kMost : kUsual;
  return rate_ = std::clamp(most, rate_ / kStep, rate_ * kStep);
}

}  // namespace leasehold::cluster
