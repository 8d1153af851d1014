// Decides whether to poll a little longer before sleeping. Waking a thread costs tens of
// microseconds, so polling pays while the other side is running and no one else wants the core.
// When it stops paying, as it does with more processes than cores, it is tried ever more rarely.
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
      since_ = polled_at_ = now;
    }
    if (now < since_ || now - since_ >= kBudget || preempted(now)) {
      back_off();
      return false;
    }
    polled_at_ = now;
    if (kYield > 0us && now - std::max(since_, yielded_at_) >= kYield) {
      yielded_at_ = now;
      sched_yield();
    }
    for (int i = 0; i < 4; ++i) relax();
    return true;
  }

  // Call when there was something to do, with the time from before it was done.
  void worked(Time now) {
    if (spinning_ && preempted(now)) back_off();
    if (spinning_) penalty_ -= (penalty_ + 7) / 8;
    spinning_ = false;
  }

 private:
  static int trial(const char* name, int usual) {
    return getenv(name) ? atoi(getenv(name)) : usual;
  }
  inline static const Duration kBudget = 1us * trial("LH_SPIN", 300);
  inline static const Duration kYield = 1us * trial("LH_YIELD", 0);
  inline static const Duration kLongestPoll = 1us * trial("LH_LONG", 30);
  inline static const int kMaxSkips = trial("LH_SKIPS", 63);

  bool preempted(Time now) const { return now - polled_at_ > kLongestPoll; }

  void back_off() {
    spinning_ = false;
    skips_ = penalty_;
    penalty_ = std::min(2 * penalty_ + 1, kMaxSkips);
  }

  Time since_{0};
  Time polled_at_{0};
  Time yielded_at_{0};
  int skips_ = 0;
  int penalty_ = 0;
  bool spinning_ = false;
};

}  // namespace leasehold::wire
