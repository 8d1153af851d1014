// How long a node may be silent before a second one is tried as well. Any thread may use it.
//
// Invariant: under steady conditions, about one round in 60 has a second try, however busy the
// cluster is. The time grows by a quarter with each round that has one, and shrinks by a 256th with
// each that has none.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"

namespace leasehold::client {

class Hedging {
 public:
  static constexpr Duration kLeast = 10ms;
  static constexpr Duration kLongest = 1s;

  Duration after(Time now) const {
    const int64_t halvings = std::chrono::abs(now - raised_at_.load(kRelaxed)) / kHalfLife;
    return std::max(kLeast, unfaded_.load(kRelaxed) / (1 << std::min<int64_t>(halvings, 16)));
  }

  void note_prompt_round() {
    const Duration time = unfaded_.load(kRelaxed);
    if (time > kLeast) unfaded_.store(time - time / kShrink, kRelaxed);
  }

  // `used` is what after() gave that round, so that rounds which meet one fault together count
  // once. If the second node was slow too, the whole cluster is, and the time grows faster.
  void note_second_try(Duration used, Duration second_wait, Time now) {
    const Duration raised = std::clamp(2 * second_wait, used + used / 4, 4 * used);
    unfaded_.store(std::clamp(raised, after(now), kLongest), kRelaxed);
    raised_at_.store(now, kRelaxed);
  }

 private:
  static constexpr int kShrink = 256;
  // For a process that reads too seldom to unlearn an overload by its rounds.
  static constexpr Duration kHalfLife = 8s;
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  std::atomic<Duration> unfaded_{kLeast};
  std::atomic<Time> raised_at_{Time(0)};
};

}  // namespace leasehold::client
