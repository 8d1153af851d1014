// How long an uplink's output waits for more. Where packets queue on the way to a node, fewer and
// larger ones get more through, so it waits about as long as they queue. Otherwise it does not
// wait.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace leasehold::agent {

class Linger {
 public:
  // For a request that the node answers at once, from when it left.
  void note_round_trip(Duration time, Time now) {
    least_ = std::min(least_, time);
    if (now - noted_at_ > kRemembered) queueing_ = 0s;
    queueing_ += (std::min(time - least_, 2 * kLongest) - queueing_) / kSmoothing;
    noted_at_ = now;
  }

  Duration wait(Time now) const {
    return now - noted_at_ > kRemembered ? 0s
                                         : std::clamp(queueing_ - kHarmless, Duration(0), kLongest);
  }

 private:
  static constexpr Duration kHarmless = 10ms;
  static constexpr Duration kLongest = 50ms;
  static constexpr Duration kRemembered = 500ms;
  static constexpr int kSmoothing = 16;  // So that one stall is not enough.

  Duration least_ = kNever;
  Duration queueing_{0};
  Time noted_at_{0};
};

}  // namespace leasehold::agent
