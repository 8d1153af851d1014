// How long another node has lately taken over this one's writes. Any thread may use it, and a race
// only blurs the answer.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"
#include "base/units.h"

namespace leasehold::replication {

class PeerPace {
 public:
  // A large value counts by what each MiB of it took.
  void note_answer(Duration took, uint64_t size, Time now) {
    const Duration since = unheard(now);
    if (since < kStep) return;
    const Duration before = wait(now);
    const Duration each = took / static_cast<int64_t>(1 + size / kMiB);
    const int64_t steps = std::min<Duration>(since, kMemory / 2) / kStep;
    wait_.store(before + (each - before) / (kMemory / kStep) * steps, kRelaxed);
    heard_at_.store(now, kRelaxed);
  }

  // It is 0 once no answer has come for long, or a node that writers have left would never be tried
  // again.
  Duration wait(Time now) const {
    const Duration smoothed = wait_.load(kRelaxed);
    return unheard(now) > kMemory + smoothed ? 0s : smoothed;
  }
  Duration unheard(Time now) const {
    const Time heard_at = heard_at_.load(kRelaxed);
    return heard_at == kNever ? kNever : std::chrono::abs(now - heard_at);
  }

 private:
  static constexpr Duration kStep = 1ms;
  static constexpr Duration kMemory = 100ms;
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  std::atomic<Duration> wait_{0s};
  std::atomic<Time> heard_at_{kNever};
};

}  // namespace leasehold::replication
