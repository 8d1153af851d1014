// A poller offers its core to others, since the thread that it waits for may be queued behind it.
// Another poller hands the core back at once, but a program that computes keeps it for a whole time
// slice. Beside such programs the offers stop, for longer each time.
#pragma once

#include <algorithm>
#include <bit>
#include <thread>

#include "base/clock.h"

namespace leasehold::wire {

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

}  // namespace leasehold::wire
