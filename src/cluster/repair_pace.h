// Chooses how fast repair sends, where the operator has not. Repair sends in rounds, and the rate
// is such that each round's bytes have arrived after a set share of it. The rest of the time is
// free, whatever the bottleneck is: the link, the sending thread or a receiver.
//
// Invariant: the rate is never below kLeast, so repair always ends.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/units.h"

namespace leasehold::cluster {

class RepairPace {
 public:
  static constexpr double kLeast = 512.0 * kMiB;
  static constexpr double kMost = 8192.0 * kMiB;
  static constexpr double kBusy = 32.0 * kMiB;  // Of other traffic, a second.

  struct Round {
    Duration length{0};
    Duration in_use{0};      // Until all that repair had sent was answered.
    bool held_back = false;  // Repair would have sent more.
    uint64_t served = 0;     // Other traffic, counted as repair's own operations are.
  };

  // Gives the bytes a second for the next round.
  double after(const Round& round) {
    constexpr Duration kLate = 40ms;  // The thread has timers to ring too.
    constexpr double kMemorySeconds = 0.25;
    const double seconds = std::chrono::duration<double>(round.length).count();
    load_ =
        (load_ * kMemorySeconds + static_cast<double>(round.served)) / (kMemorySeconds + seconds);
    const double share = load_ < kBusy ? 0.95 : 0.5;
    const bool has_time = round.length < kLate && round.in_use < share * round.length;
    rate_ = round.held_back && has_time ? rate_ * 1.125 : rate_ / 1.125;
    return rate_ = std::clamp(rate_, kLeast, kMost);
  }

 private:
  double rate_ = kLeast;
  double load_ = 0;
};

}  // namespace leasehold::cluster
