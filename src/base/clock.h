// All time comes from one injected clock. Readings of different machines are never compared.
#pragma once

#include <algorithm>
#include <atomic>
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
  // How far this clock is ahead of the machine's: by its time namespace, and by steps taken out.
  virtual Duration lead() const { return 0s; }
};

// The process's one clock: CLOCK_BOOTTIME, which keeps counting while the machine is suspended,
// with its backward steps taken out.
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

// Makes one time of the kernel's two running clocks. They differ only by the time spent suspended,
// which never falls. So the boot clock's largest lead so far is the true one, and neither a step
// back nor its later correction shows. If both step back, time carries on from where it was.
class SteadyTime {
 public:
  // `boot` must be read before `monotonic`, so that a delay between them cannot add to the lead.
  template <typename Boot, typename Monotonic>
  Time now(Boot boot, Monotonic monotonic) {
    const int64_t recent = recent_.load(std::memory_order_acquire);
    const int64_t since_boot = Time(boot()).count();
    const int64_t running = Time(monotonic()).count();
    const int64_t least = std::max(since_boot, recent) - running;
    int64_t lead = lead_.load(std::memory_order_relaxed);
    while (lead < least && !lead_.compare_exchange_weak(lead, least, std::memory_order_relaxed)) {
    }
    const int64_t time = running + std::max(lead, least);
    if (time - recent > kNoteEvery.count()) recent_.store(time, std::memory_order_release);
    return Time(time);
  }

 private:
  static constexpr Duration kNoteEvery = 1ms;  // So that threads seldom write what they share.

  std::atomic<int64_t> lead_ = INT64_MIN;
  std::atomic<int64_t> recent_ = 0;  // A time that has been given out.
};

// Takes backward steps out of an injected clock. Clamping to the highest reading would stop time,
// and with it expiry, for the length of the step; this carries on from where it was. Not
// thread-safe.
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
