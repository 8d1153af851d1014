// Decides whether to poll a little longer before sleeping. Waking a thread costs tens of
// microseconds, and often moves it away from its cache, so polling pays while the other side runs
// and no other thread wants the core. When it stops paying, it is tried ever more rarely.
#pragma once

#include <sched.h>

#include <algorithm>
#include <climits>

#include "base/clock.h"
#include "base/knob.h"
#include "base/mutex.h"
#include <fcntl.h>
#include <unistd.h>
#include <cstdio>

namespace leasehold::wire {

inline bool cores_to_spare() {
  static const int cores = [] { cpu_set_t s{}; sched_getaffinity(0, sizeof s, &s); return CPU_COUNT(&s); }();
  char text[128] = {};
  const int fd = open("/proc/loadavg", O_RDONLY | O_CLOEXEC);
  const bool got = read(fd, text, sizeof text - 1) > 0;
  close(fd);
  int runnable = 0;
  return got && sscanf(text, "%*s %*s %*s %d", &runnable) == 1 && runnable * 100 <= cores * LH_KNOB("LH_LOAD", 100);
}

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
    if (const int check = LH_KNOB("LH_CHECK", 0); check != 0) {
      if (!begin(now)) return false;
      if (now < since_ || now - since_ >= std::max<Duration>(budget, LH_KNOB("LH_LONG", 0) * 1us)) {
        back_off();
      } else if (now - std::max(checked_at_, since_) >= check * 1us) {
        checked_at_ = now;
        if (!cores_to_spare()) back_off();
        else if (LH_KNOB("LH_YIELD", 1)) sched_yield();
      } else if (now - offered_at_ >= LH_KNOB("LH_EARLY", 9999) * 1us) {
        sched_yield();
        offered_at_ = boot_time();
      } else {
        for (int i = 0; i < 4; ++i) relax();
      }
      return spinning_;
    }
    budget = std::min<Duration>(budget, LH_KNOB("LH_BUDGET", 1000) * 1us);
    if (budget == 0s || !begin(now)) return false;
    if (now < since_ || now - since_ >= budget) {
      back_off();
    } else if (now - offered_at_ >= LH_KNOB("LH_OFFER", 5) * 1us) {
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
    spinning_ = LH_KNOB("LH_GO_ON", 0) != 0;
    crowding_ = std::min(crowding_ + kWeightOfTaken, 2 * kCrowded);
    if (crowding_ < kCrowded) return;
    if (LH_KNOB("LH_LOAD", 0) != 0 && cores_to_spare()) {
      crowding_ = 0;
      return;
    }
    spinning_ = false;
    const bool soon_again = now - resumes_at_ < 4 * pause_;
    pause_ = std::min(std::max(soon_again ? 2 * pause_ : 0s, kPauseFactor * away), Duration(LH_KNOB("LH_PAUSE", 250) * 1ms));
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

  Time checked_at_{0};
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
