// Decides whether to poll a little longer before sleeping. Waking a thread costs tens of
// microseconds, so polling pays while the other side is running. When it stops paying, as it does
// with more processes than cores, it is tried ever more rarely.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/mutex.h"

namespace leasehold::wire {

class Spinner {
 public:
  // Call when there was nothing to do. False means sleep.
  bool spin(Time now) {
    if (!spinning_) {
      if (skips_ > 0) {
        --skips_;
        return false;
      }
      spinning_ = true;
      since_ = now;
    }
    if (now >= since_ && now - since_ < kBudget) {
      for (int i = 0; i < 4; ++i) relax();
      return true;
    }
    spinning_ = false;
    skips_ = penalty_;
    penalty_ = std::min(2 * penalty_ + 1, kMaxSkips);
    return false;
  }

  // Call when there was something to do.
  void worked() {
    if (spinning_) penalty_ /= 2;
    spinning_ = false;
  }

 private:
  static constexpr Duration kBudget = 60us;
  static constexpr int kMaxSkips = 63;

  Time since_{0};
  int skips_ = 0;
  int penalty_ = 0;
  bool spinning_ = false;
};

}  // namespace leasehold::wire
