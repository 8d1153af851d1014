#include "client/seat.h"

#include <sched.h>

namespace leasehold::client {
namespace {

constexpr Duration kShortCall = 50us;
constexpr Duration kShortPause = 100us;
constexpr int kSlowCallCosts = 8;
constexpr int kMostCredit = 64;  // While polling.
constexpr int kMostPatience = 1 << 16;
constexpr int kWorthwhileRun = 1024;

// A summons may be lost, and a station sends idle connections back.
constexpr Duration kSummonAgain = 100ms;
constexpr Duration kLongestRefusal = 64s;

// A real-time thread would keep the station off its core, perhaps while that holds a lock.
bool takes_turns() {
  thread_local const int policy = sched_getscheduler(0) & ~SCHED_RESET_ON_FORK;
  return policy == SCHED_OTHER || policy == SCHED_BATCH;
}

}  // namespace

void Pace::note(Duration pause_before, Duration call) {
  credit_ += call < kShortCall && pause_before < kShortPause ? 1 : -kSlowCallCosts;
  if (!polling_) {
    polling_ = credit_ >= patience_;
    polled_calls_ = 0;
  } else if (credit_ >= 0) {
    polled_calls_ = std::min(polled_calls_ + 1, kWorthwhileRun);
  } else {
    polling_ = false;
    patience_ =
        polled_calls_ == kWorthwhileRun ? kFirstPatience : std::min(4 * patience_, kMostPatience);
  }
  credit_ = std::clamp(credit_, 0, polling_ ? kMostCredit : patience_);
}

bool Seat::take(Time now) {
  const Duration since = std::chrono::abs(now - summoned_at_);
  const bool wanted = since >= refused_for_ && !pace_.wants_polling() && takes_turns();
  const int core = wanted ? sched_getcpu() : kNowhere;
  if (core == core_ && (core == kNowhere || since < kSummonAgain)) return false;
  if (core != kNowhere) {
    summoned_at_ = now;
    if (wire::summon(local_socket_, role_, core, {ticket_})) {
      core_ = core;
      refused_for_ = 0s;
      return true;
    }
    refused_for_ = std::clamp<Duration>(4 * refused_for_, kSummonAgain, kLongestRefusal);
  }
  return at_station() &&
         wire::summon(local_socket_, role_, std::exchange(core_, kNowhere), {ticket_, false});
}

void Seat::leave(Time began, Time now) {
  pace_.note(began - std::exchange(left_at_, now), now - began);
}

}  // namespace leasehold::client
