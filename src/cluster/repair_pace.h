// Chooses how fast repair sends, where the operator has not.
//
// Invariant: the rate is never below kLeast, so repair always ends. It rises only while clients ask
// little of the node, and while each round's bytes have arrived by the next.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/units.h"

namespace leasehold::cluster {

class RepairPace {
 public:
  static constexpr double kLeast = 512.0 * kMiB;
  static constexpr double kMost = 8192.0 * kMiB;
  static constexpr double kBusy = 32.0 * kMiB;  // Clients that ask so much a second leave kLeast.

  struct Round {
    Duration length{0};
    bool held_back = false;  // Repair would have sent more.
    uint64_t in_flight = 0;  // At its end.
    uint64_t served = 0;     // For clients, counted as repair's own operations are.
  };

  // Gives the bytes a second for the next round.
  double after(const Round& round) {
    constexpr Duration kLate = 40ms;  // The thread has timers to ring too.
    constexpr double kMemorySeconds = 0.25;
    const double seconds = std::chrono::duration<double>(round.length).count();
    load_ =
        (load_ * kMemorySeconds + static_cast<double>(round.served)) / (kMemorySeconds + seconds);
    const bool keeps_up =
        round.length < kLate && static_cast<double>(round.in_flight) <= rate_ * seconds / 2;
    rate_ *= round.held_back && keeps_up ? 1.25 : 0.9;
    return rate_ = std::max(kLeast, std::min(rate_, kMost * (1 - load_ / kBusy)));
  }

 private:
  double rate_ = kLeast;
  double load_ = 0;
};

}  // namespace leasehold::cluster
