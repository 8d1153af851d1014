// How long a copy may be silent before another is asked instead. It follows the slowest replies of
// recent rounds, so a cluster that is busy all over is not sent its requests twice. Any thread may
// use it.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/clock.h"

namespace leasehold::client {

class Hedging {
 public:
  Duration after() const {
    return std::max(kLeastHedge, kMargin * slowest_.load(std::memory_order_relaxed));
  }
  void note_round(Duration slowest_reply) {
    const Duration usual = slowest_.load(std::memory_order_relaxed);
    const Duration step = slowest_reply - usual;
    slowest_.store(usual + step / (step > 0s ? kRise : kDecay), std::memory_order_relaxed);
  }

 private:
  static constexpr Duration kLeastHedge = 10ms;
  static constexpr int kMargin = 4;
  static constexpr int kRise = 2;
  static constexpr int kDecay = 64;

  // A new client has yet to connect.
  std::atomic<Duration> slowest_{25ms};
};

}  // namespace leasehold::client
