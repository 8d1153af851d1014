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
#include <climits>

#include "base/clock.h"
#include "base/mutex.h"
#include "wire/courtesy.h"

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

  // Whether the next spin() would say to sleep, so that there is no use in polling first.
  bool rests(Time now) const { return !spinning_ && (skips_ > 0 || is_paused(now)); }

  // Call when there was nothing to do. False means sleep.
  bool spin(Time now, size_t peers, Duration budget = kBudget) {
    if (!begin(now)) return false;
    const bool many_peers = peers > kFewPeers;
    const bool offers = many_peers || courtesy_.in_force(now);
    if (many_peers) budget = kWakeUp;
    if (!offers) budget = kBriefBudget;
    if (now < since_ || now - since_ >= budget) {
      back_off();
    } else if (offers && now - offered_at_ >= kOfferEvery) {
      offer(now, many_peers);
    } else {
      for (int i = 0; i < 4; ++i) relax();
    }
    return spinning_;
  }

  // The core was away that long after an offer. Among many peers, polling pauses once long absences
  // take more than their share of the time. Among few, a pause costs far more, and the turns of
  // other pollers add up to such absences.
  void note_offer(Time now, Duration away, bool many_peers) {
    if (!many_peers) return courtesy_.note(now, away);
    if (away < kSlice) return;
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
  static constexpr Duration kBriefBudget = 25us;  // With no offers.
  static constexpr Duration kOfferEvery = 5us;
  static constexpr Duration kSlice = 500us;    // Under Linux's shortest.
  static constexpr Duration kTolerated = 4ms;  // Lost at once, as to a passing task.
  static constexpr int kShare = 128;
  static constexpr Duration kLongestPause = 1s;
  static constexpr int kMaxSkips = 63;

  bool is_paused(Time now) const { return now < resumes_at_ && resumes_at_ - now <= kLongestPause; }

  bool begin(Time now) {
    if (spinning_) return true;
    if (is_paused(now)) return false;
    if (skips_ > 0) {
      --skips_;
      return false;
    }
    since_ = offered_at_ = now;
    return spinning_ = true;
  }

  // The thread that this one waits for may be queued behind it. Among many peers, one that takes
  // the core is more likely to be some other, and then cores are short.
  void offer(Time now, bool many_peers) {
    sched_yield();
    offered_at_ = boot_time();
    note_offer(offered_at_, offered_at_ - now, many_peers);
    if (many_peers && offered_at_ - now >= kWakeUp) back_off();
  }

  void back_off() {
    spinning_ = false;
    skips_ = penalty_;
    penalty_ = std::min(2 * penalty_ + 1, kMaxSkips);
  }

  Courtesy courtesy_;
  Time since_{0};
  Time offered_at_{0};
  Time resumes_at_{0};
  int skips_ = 0;
  int penalty_ = 0;
  bool spinning_ = false;
};

}  // namespace leasehold::wire
