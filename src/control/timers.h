// Measures how long conditions have held, on the editor's own clock. A timer starts when it is
// first read, and is forgotten after a round in which it is not. A new editor starts with none, so
// a change of editor can only lengthen a wait.
#pragma once

#include <map>
#include <tuple>

#include "base/clock.h"

namespace leasehold::control {

class Timers {
 public:
  enum class Kind : uint8_t {
    kArrivals,
    kMembership,
    kMemberState,
    kAbsence,
    kComplaint,
    kFull,
    kHandover,
    kRest
  };

  void begin_round(Time now) {
    now_ = now;
    previous_ = std::move(current_);
    current_.clear();
  }

  Duration age(Kind kind, uint64_t subject, uint64_t detail = 0) {
    const Name name{kind, subject, detail};
    const auto earlier = previous_.find(name);
    const Time start = earlier == previous_.end() ? now_ : earlier->second;
    current_[name] = start;
    return now_ - start;
  }

 private:
  using Name = std::tuple<Kind, uint64_t, uint64_t>;

  Time now_{0};
  std::map<Name, Time> previous_;
  std::map<Name, Time> current_;
};

}  // namespace leasehold::control
