// Decides whether to poll a little longer before sleeping. Waking a thread costs tens of
// microseconds, and often moves it away from its cache, so polling pays while the other side runs.
// When it stops paying, it is tried ever more rarely.
#pragma once

#include <sched.h>

#include <algorithm>
#include <bit>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/mutex.h"

namespace leasehold::wire {

// A poller offers its core to others, since the thread that it waits for may be queued behind it.
// Another poller hands the core back at once, but a program that computes keeps it for a whole time
// slice. Beside such programs the offers stop, for longer each time.
class Courtesy {
 public:
  bool in_force(Time now) const { return now >= resumes_at_ || resumes_at_ - now > pause_; }

  // Call with how long the core was away after an offer.
  void note(Time now, Duration away) {
    if (away < kSwitch) return;
    away = std::min(away, 2 * kSlice);
    usual_ += (away - usual_) * away.count() / (6 * kSlice.count());
    if (usual_ <= kSlice) return;
    const bool soon_again = now - resumes_at_ < pause_;
    pause_ = soon_again ? std::clamp(4 * pause_, kFirstPause, kLongestPause) : kFirstPause;
    resumes_at_ = now + pause_;
    usual_ = kSlice;
  }

 private:
  static constexpr Duration kSwitch = 5us;
  // A little under Linux's time slice, which grows with the number of cores.
  inline static const Duration kSlice =
      680us * std::bit_width(std::clamp(std::thread::hardware_concurrency(), 1U, 8U));
  static constexpr Duration kFirstPause = 20ms;
  static constexpr Duration kLongestPause = 5s;

  Time resumes_at_{0};
  Duration pause_{0};
  // A moving mean of the absences, each weighted by its length. Otherwise many short turns of the
  // other side would hide the few slices that take most of the time.
  Duration usual_{0};
};

class Spinner {
 public:
  static constexpr Duration kBudget = 300us;

  // Call when there was nothing to do. False means sleep.
  bool spin(Time now, Duration budget = kBudget) {
    static const bool never = getenv("LH_NOSPIN") != nullptr;
    if (never || !begin(now)) return false;
    const bool courteous = courtesy_.in_force(now);
    if (now < since_ || now - since_ >= (courteous ? budget : kBriefBudget)) {
      back_off();
      return false;
    }
    if (now - offered_at_ >= kOfferEvery && courteous) {
      offered_at_ = offer(now);
    } else {
      for (int i = 0; i < 4; ++i) relax();
    }
    return true;
  }

  // Call when there was something to do.
  void worked() {
    if (spinning_) penalty_ -= (penalty_ + 7) / 8;
    spinning_ = false;
  }

 private:
  static constexpr Duration kBriefBudget = 25us;  // Without courtesy.
  static constexpr Duration kOfferEvery = 5us;
  static constexpr int kMaxSkips = 63;

  bool begin(Time now) {
    if (spinning_) return true;
    if (skips_ > 0) {
      --skips_;
      return false;
    }
    since_ = offered_at_ = now;
    return spinning_ = true;
  }

  Time offer(Time now) {
    sched_yield();
    const Time back = boot_time();
    courtesy_.note(back, back - now);
    return back;
  }

  void back_off() {
    spinning_ = false;
    skips_ = penalty_;
    penalty_ = std::min(2 * penalty_ + 1, kMaxSkips);
  }

  Courtesy courtesy_;
  Time since_{0};
  Time offered_at_{0};
  int skips_ = 0;
  int penalty_ = 0;
  bool spinning_ = false;
};

}  // namespace leasehold::wire
