// Measures how long conditions have held, on the editor's own clock. A timer starts when it is
// first read, and is forgotten after a round in which it is not. A new editor starts with none, so
// a change of editor can only lengthen a wait.
#pragma once

#include <map>
#include <tuple>
#include <utility>

#include "control/timing.h"
#include "wire/jobs.h"

namespace leasehold::control {

class Timers {
 public:
  enum class Kind : uint8_t {
    kArrivals,
    kMembership,
    kMemberState,
    kAwaited,
    kOutOfReach,
    kAbsence,
    kLostByEtcd,
    kSuspicion,
    kSponsorGone,
    kFormerSponsor,
    kComplaint,
    kSlowness,
    kInTheWay,
    kDetour,
    kFull,
    kNoRoom,
    kFilled,
    kMove,
    kHandover,
    kRest
  };

  void begin_round(Time now) {
    const Duration stall = std::max(now - std::exchange(now_, now) - kLongestRound, Duration{0});
    if (stall > kLeaseTtl) in_touch_since_ = now;
    previous_ = std::exchange(current_, {});
    for (auto& [name, start] : previous_) {
      if (std::get<Kind>(name) == Kind::kAbsence) start += stall;
    }
  }

  // For how long the editor has read etcd with no gap in which a registration could have ended.
  Duration time_in_touch() const { return now_ - in_touch_since_; }

  bool is_running(Kind kind) const {
    const auto first = current_.lower_bound({kind, 0, 0});
    return first != current_.end() && std::get<Kind>(first->first) == kind;
  }

  // One that starts now begins at the age `first`.
  Duration age(Kind kind, uint64_t subject, uint64_t detail = 0, Duration first = {}) {
    const Name name{kind, subject, detail};
    const auto earlier = previous_.find(name);
    const Time start = earlier == previous_.end() ? now_ - first : earlier->second;
    current_[name] = start;
    return now_ - start;
  }

  // Whether the condition holds, or has held since the last round in which this was not read.
  bool latch(Kind kind, uint64_t subject, bool condition) {
    if (!condition && !previous_.contains({kind, subject, 0})) return false;
    age(kind, subject);
    return true;
  }

  JobEditor jobs;  // A new editor's is the stricter too.

 private:
  using Name = std::tuple<Kind, uint64_t, uint64_t>;

  Time now_{0};
  Time in_touch_since_{0};
  std::map<Name, Time> previous_;
  std::map<Name, Time> current_;
};

}  // namespace leasehold::control
