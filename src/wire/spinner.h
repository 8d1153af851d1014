// Decides whether to poll a little longer before sleeping. Waking a thread costs tens of
// microseconds, and often moves it away from its cache, so polling pays while the other side runs
// and no other thread wants the core. When it stops paying, it is tried ever more rarely.
#pragma once

#include <sched.h>

#include <algorithm>
#include <climits>

#include "base/clock.h"
#include "base/mutex.h"

namespace leasehold::wire {

class Spinner {
 public:
  static constexpr Duration kBudget = 300us;

  static Spinner never() {
    Spinner spinner;
    spinner.skips_ = INT_MAX;
    return spinner;
  }

  // Call when there was nothing to do. False means sleep.
  bool spin(Time now, Duration budget = kBudget) {
    if (!begin(now)) return false;
    if (now < since_ || now - since_ >= budget) {
      back_off();
    } else if (now - offered_at_ >= kOfferEvery) {
      sched_yield();
      offered_at_ = boot_time();
      note_offer(offered_at_, offered_at_ - now);
    } else {
      for (int i = 0; i < 4; ++i) relax();
    }
    return spinning_;
  }

  // The core was away that long after an offer. If other threads keep taking it, cores are short,
  // and polling stops for long enough that finding this out again costs little.
  void note_offer(Time now, Duration away) {
    if (away < kTaken) return;
    spinning_ = false;
    crowding_ = std::min(crowding_ + kWeightOfTaken, 2 * kCrowded);
    if (crowding_ < kCrowded) return;
    const bool soon_again = now - resumes_at_ < 4 * pause_;
    pause_ = std::min(std::max(soon_again ? 2 * pause_ : 0s, kPauseFactor * away), kLongestPause);
    resumes_at_ = now + pause_;
  }

  // Call when there was something to do.
  void worked() {
    if (spinning_) penalty_ -= (penalty_ + 7) / 8;
    if (spinning_ && crowding_ > 0) --crowding_;
    spinning_ = false;
  }

 private:
  static constexpr Duration kOfferEvery = 5us;
  static constexpr Duration kTaken = 15us;  // Another poller hands the core back sooner.
  static constexpr int kWeightOfTaken = 4;  // Against a wait that polling has ended.
  static constexpr int kCrowded = 32;
  static constexpr int kPauseFactor = 16;
  static constexpr Duration kLongestPause = 250ms;
  static constexpr int kMaxSkips = 63;

  bool begin(Time now) {
    if (spinning_) return true;
    if (now < resumes_at_ && resumes_at_ - now <= pause_) return false;
    if (skips_ > 0) {
      --skips_;
      return false;
    }
    since_ = offered_at_ = now;
    return spinning_ = true;
  }

  void back_off() {
    spinning_ = false;
    skips_ = penalty_;
    penalty_ = std::min(2 * penalty_ + 1, kMaxSkips);
  }

  Time since_{0};
  Time offered_at_{0};
  Time resumes_at_{0};
  Duration pause_{0};
  int crowding_ = 0;
  int skips_ = 0;
  int penalty_ = 0;
  bool spinning_ = false;
};

}  // namespace leasehold::wire
