// All time comes from one injected clock. Readings of different machines are never compared.
#pragma once

#include <chrono>

#include "leasehold/types.h"

namespace leasehold {

using namespace std::chrono_literals;

// A clock reading: the time since that clock's own origin.
using Time = Duration;
inline constexpr Time kNever = Time::max();

class Clock {
 public:
  virtual ~Clock() = default;
  virtual Time now() const = 0;
  // How far the process's time namespace sets this clock ahead of the machine's.
  virtual Duration namespace_offset() const { return 0s; }
};

// CLOCK_BOOTTIME, which keeps counting while the machine is suspended.
Time boot_time();
const Clock& boot_clock();

// A clock that moves only when told to.
class ManualClock final : public Clock {
 public:
  Time now() const override { return now_; }
  void advance(Duration step) { now_ += step; }

 private:
  Time now_ = 1h;
};

// Takes backward steps out of a clock. Clamping to the highest reading would stop time, and with it
// expiry, for the length of the step; this carries on from where it was. Not thread-safe.
class ForwardTime {
 public:
  explicit ForwardTime(const Clock& clock) : clock_(&clock) {}

  Time now() {
    const Time reading = clock_->now() + offset_;
    if (reading < last_) {
      offset_ += last_ - reading;
    } else {
      last_ = reading;
    }
    return last_;
  }

 private:
  const Clock* clock_;
  Duration offset_{0};
  Time last_{0};
};

}  // namespace leasehold
