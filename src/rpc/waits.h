// How long one node has lately taken to answer this process's reads. The record fades, so that a
// node which is avoided for it is tried again. Any thread may use it.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"

namespace leasehold::rpc {

class Waits {
 public:
  void note(Duration wait, Time now) {
    const Duration before = expected(now);
    smoothed_.store(before + (wait - before) / kSmoothing, kRelaxed);
    noted_at_.store(now, kRelaxed);
  }

  // It is 0 for a node that has not been asked of late.
  Duration expected(Time now) const {
    const int64_t halvings = std::chrono::abs(now - noted_at()) / kHalfLife;
    return Duration(smoothed_.load(kRelaxed).count() >> std::min<int64_t>(halvings, 63));
  }
  Time noted_at() const { return noted_at_.load(kRelaxed); }

 private:
  static constexpr int kSmoothing = 4;
  static constexpr Duration kHalfLife = 1s;
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  std::atomic<Duration> smoothed_{0s};
  std::atomic<Time> noted_at_{Time(0)};
};

}  // namespace leasehold::rpc
