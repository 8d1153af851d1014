// Decides whether to poll a little longer before sleeping. Waking a thread costs tens of
// microseconds, and often moves it away from its cache, so polling pays while the other side runs.
// When it stops paying, it is tried ever more rarely.
//
// A thread with few peers holds them up whenever it sleeps, so it polls through their turns. With
// many, something always comes in the end, and yet the peers have other work meanwhile, which needs
// the core. Such a thread polls only for as long as a wake-up would take.
#pragma once

#include <sched.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <thread>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/xp.h"

namespace leasehold::wire {

class Spinner {
 public:
  static constexpr Duration kBudget = 300us;
  static constexpr size_t kFewPeers = 8;

  static Spinner never() {
    Spinner spinner;
    spinner.skips_ = INT_MAX;
    return spinner;
  }

  // Call when there was nothing to do. False means sleep.
  bool spin(Time now, size_t peers, Duration budget = kBudget) {
    const bool paused = now < resumes_at_ && resumes_at_ - now <= kLongestPause;
    if (!spinning_ && paused && (peers > kFewPeers || !XP(B))) return false;
    if (!begin(now)) return false;
    if (peers > kFewPeers) budget = kWakeUp;
    else if (paused && XP(B)) budget = 25us;
    if (XP(O) && now - last_offer_ > 1us * XP(O)) offered_at_ = Time(0);
    if (now < since_ || now - since_ >= budget) {
      back_off();
    } else if (now - offered_at_ >= kOfferEvery && !(paused && XP(B) && peers <= kFewPeers)) {
      offer(now, peers);
    } else {
      for (int i = 0; i < 4; ++i) relax();
    }
    return spinning_;
  }

  // The core was away that long after an offer. A program that computes keeps it for a whole time
  // slice, so polling pauses once such losses take more than their share of the time. Among few
  // peers it takes a habit of them, since the turns of other pollers can add up to as long.
  void note_offer(Time now, Duration away, size_t peers) {
    const bool habit = is_habit(away);
    if (away < kSlice || (peers <= kFewPeers && !habit && !XP(NG))) return;
    if (XP(X) && peers <= kFewPeers) {
      pause_ = now - resumes_at_ < pause_ ? std::clamp<Duration>(4 * pause_, 20ms, 1s) : 20ms;
      resumes_at_ = now + pause_;
      return;
    }
    resumes_at_ = std::min(std::max(resumes_at_, now - kShare * kTolerated) + kShare * away,
                           now + kLongestPause);
  }

  // Call when there was something to do.
  void worked() {
    if (spinning_) penalty_ -= (penalty_ + 7) / 8;
    spinning_ = false;
  }

 private:
  static constexpr Duration kWakeUp = 50us;
  static constexpr Duration kOfferEvery = 5us;
  static constexpr Duration kSlice = 500us;    // Under Linux's shortest.
  static constexpr Duration kTolerated = 4ms;  // Lost at once, as to a passing task.
  static constexpr int kShare = 128;
  static constexpr Duration kLongestPause = 1s;
  static constexpr int kMaxSkips = 63;
  // A little under Linux's time slice, which grows with the number of cores.
  inline static const Duration kUsualSlice =
      680us * std::bit_width(std::clamp(std::thread::hardware_concurrency(), 1U, 8U));

  // Each absence is weighted by its length. Otherwise many short turns of the other side would hide
  // the few slices that take most of the time. One long absence cannot tip the mean.
  bool is_habit(Duration away) {
    away = std::clamp(away, Duration(0), 2 * kUsualSlice);
    usual_ = std::min(usual_ + (away - usual_) * away.count() / (6 * kUsualSlice.count()),
                      kUsualSlice);
    return usual_ == kUsualSlice;
  }

  bool begin(Time now) {
    if (spinning_) return true;
    if (skips_ > 0) {
      --skips_;
      return false;
    }
    since_ = offered_at_ = now;
    return spinning_ = true;
  }

  // The thread that this one waits for may be queued behind it. Among many peers, one that takes
  // the core is more likely to be some other, and then cores are short.
  void offer(Time now, size_t peers) {
    sched_yield();
    last_offer_ = offered_at_ = boot_time();
    note_offer(offered_at_, offered_at_ - now, peers);
    if (peers > kFewPeers && offered_at_ - now >= kWakeUp) back_off();
  }

  void back_off() {
    spinning_ = false;
    skips_ = penalty_;
    penalty_ = std::min(2 * penalty_ + 1, kMaxSkips);
  }

  Time last_offer_{0};
  Duration pause_{0};
  Time since_{0};
  Time offered_at_{0};
  Time resumes_at_{0};
  Duration usual_{0};  // A moving mean of the absences.
  int skips_ = 0;
  int penalty_ = 0;
  bool spinning_ = false;
};

}  // namespace leasehold::wire
