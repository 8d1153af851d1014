// A duration that halves as time passes, for a client that calls too seldom to unlearn an
// overload from its answers. Any thread may use it.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"

namespace leasehold::rpc {

class Fading {
 public:
  // It does not fade until it has been set.
  explicit Fading(Duration half_life, Duration first = 0s) : half_life_(half_life), time_(first) {}

  Duration at(Time now) const {
    if (time_.load(kRelaxed) == 0s) return 0s;
    const Time set_at = set_at_.load(kRelaxed);
    const int64_t halvings = set_at == kNever ? 0 : std::chrono::abs(now - set_at) / half_life_;
    return Duration(time_.load(kRelaxed).count() >> std::min<int64_t>(halvings, 63));
  }
  void set(Duration time, Time now) {
    time_.store(time, kRelaxed);
    set_at_.store(now, kRelaxed);
  }
  // Takes one of so many parts off, unless it is down to `least`.
  void shrink(int parts, Duration least) {
    if (const Duration time = time_.load(kRelaxed); time > least)
      time_.store(time - time / parts, kRelaxed);
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  const Duration half_life_;
  std::atomic<Duration> time_;
  std::atomic<Time> set_at_{kNever};
};

}  // namespace leasehold::rpc
