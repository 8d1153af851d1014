// Counts times by their size. Any thread may add to it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/clock.h"

namespace leasehold::cluster {

template <const auto& Bounds>
struct Histogram {
  static constexpr const auto& kBounds = Bounds;
  std::array<std::atomic<uint64_t>, Bounds.size() + 1> counts{};
  std::atomic<double> total_seconds{0};  // Thousands of waiters would soon overflow nanoseconds.

  void add(Duration time, uint64_t count = 1) {
    time = std::max<Duration>(time, 0s);
    counts[std::ranges::lower_bound(kBounds, time) - kBounds.begin()] += count;
    total_seconds += std::chrono::duration<double>(time).count() * static_cast<double>(count);
  }
};

}  // namespace leasehold::cluster
