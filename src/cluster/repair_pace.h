// Chooses how fast repair sends, where the operator has not. Repair sends in rounds. Up to kUsual,
// the rate rises while the link, the sending thread and the receivers keep up. Beyond that, each
// round's bytes must have arrived within it, and within half of it if the node has other traffic.
//
// Invariant: the rate is never below kLeast, so repair always ends.
#pragma once

#include "base/clock.h"
#include "base/units.h"

namespace leasehold::cluster {

class RepairPace {
 public:
  static constexpr double kLeast = 512.0 * kMiB;
  static constexpr double kUsual = 2048.0 * kMiB;
  static constexpr double kMost = 8192.0 * kMiB;
  static constexpr double kBusy = 32.0 * kMiB;  // Of other traffic, a second.

  struct Round {
    Duration length{0};
    Duration in_use{0};      // Until all that repair had sent was answered.
    bool held_back = false;  // Repair would have sent more.
    uint64_t served = 0;     // Other traffic, counted as repair's own operations are.
    uint64_t in_flight = 0;  // At its end.
  };

  // Gives the bytes a second for the next round.
  double after(const Round& round);

 private:
  double rate_ = kLeast;
  double load_ = 0;
};

}  // namespace leasehold::cluster
