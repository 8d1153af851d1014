#include "client/seat.h"

#include <sched.h>

namespace leasehold::client {
namespace {

// A summons may be lost, and a station sends idle connections back.
constexpr Duration kSummonAgain = 100ms;
constexpr Duration kLongestRefusal = 64s;

// A real-time thread would keep the station off its core, perhaps while that holds a lock.
bool takes_turns(Time now) {
  thread_local int policy = 0;
  thread_local Time asked_at = now - kSummonAgain;
  if (std::chrono::abs(now - asked_at) >= kSummonAgain) {
    policy = sched_getscheduler(0) & ~SCHED_RESET_ON_FORK;
    asked_at = now;
  }
  return policy == SCHED_OTHER || policy == SCHED_BATCH;
}

}  // namespace

bool Seat::take(Time now, bool wants_station) {
  const Duration since = std::chrono::abs(now - summoned_at_);
  const bool wanted = wants_station && !refused(now) && takes_turns(now);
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

}  // namespace leasehold::client
