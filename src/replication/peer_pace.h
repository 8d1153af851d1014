// How long another node has lately taken over this one's writes, and for what share of the time it
// has owed an answer. Any thread may use it, and a race only blurs the figures.
#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>

#include "base/clock.h"
#include "base/units.h"

namespace leasehold::replication {

class PeerPace {
 public:
  // A large value counts by what each MiB of it took.
  void note_answer(Duration took, uint64_t size, Time now) {
    const Duration since = unheard(now);
    if (since < kStep) return;
    const Duration owed = std::clamp<Duration>(took, 0s, since);
    const Duration before = wait(now);
    const Duration each = took / static_cast<int64_t>(1 + size / kMiB);
    const double weight = 1 - kept_after(std::min(since, kMemory / 2));
    wait_.store(before + std::chrono::duration_cast<Duration>((each - before) * weight), kRelaxed);
    busy_.store(busy_.load(kRelaxed) * kept_after(since) + 1 - kept_after(owed), kRelaxed);
    heard_at_.store(now, kRelaxed);
  }

  Duration wait(Time now) const { return unheard(now) > kForgotten ? 0s : wait_.load(kRelaxed); }
  // An answer that is not yet late may still be owed.
  double busy(Time now) const {
    return busy_.load(kRelaxed) * kept_after(std::max<Duration>(unheard(now) - wait(now), 0s));
  }
  Duration unheard(Time now) const {
    const Time heard_at = heard_at_.load(kRelaxed);
    return heard_at == kNever ? kNever : std::chrono::abs(now - heard_at);
  }

 private:
  static constexpr Duration kStep = 1ms;
  static constexpr Duration kMemory = 500ms;
  static constexpr Duration kForgotten = 10s;
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  static double kept_after(std::chrono::duration<double> time) { return std::exp(-time / kMemory); }

  std::atomic<Duration> wait_{0s};
  std::atomic<double> busy_{0};
  std::atomic<Time> heard_at_{kNever};
};

}  // namespace leasehold::replication
