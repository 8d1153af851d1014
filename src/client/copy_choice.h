// What a client has learnt that bears on which copy to ask, and for how long. Any thread may use it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/clock.h"
#include "wire/partition_map.h"

namespace leasehold::client {

class CopyChoice {
 public:
  // How long a copy may be silent before another is asked instead. It follows the slowest replies
  // of recent rounds, so a cluster that is busy all over is not sent its requests twice.
  Duration hedge_after() const {
    return std::max(kLeastHedge, kMargin * slowest_.load(std::memory_order_relaxed));
  }
  void note_round(Duration slowest_reply) {
    const Duration usual = slowest_.load(std::memory_order_relaxed);
    const Duration step = slowest_reply - usual;
    slowest_.store(usual + step / (step > 0s ? kRise : kDecay), std::memory_order_relaxed);
  }

  // The copy that has counted a client's read hears of it first, so the key's next read goes there.
  void note_counted(uint64_t hash, NodeId node) {
    counted_[place(hash)].store(hash ^ node, std::memory_order_relaxed);
  }
  bool counted_at(uint64_t hash, NodeId node) const {
    return counted_[place(hash)].load(std::memory_order_relaxed) == (hash ^ node);
  }

 private:
  static constexpr Duration kLeastHedge = 10ms;
  static constexpr int kMargin = 4;
  static constexpr int kRise = 2;
  static constexpr int kDecay = 64;
  static constexpr size_t kRemembered = 4096;

  static size_t place(uint64_t hash) { return position_of(hash) % kRemembered; }

  // A new client has yet to connect.
  std::atomic<Duration> slowest_{25ms};
  std::array<std::atomic<uint64_t>, kRemembered> counted_{};
};

}  // namespace leasehold::client
