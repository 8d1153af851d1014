// Tells an object's age in bytes evicted, from the time at which it was queued. It takes no lock,
// and a race only blurs the answer.
#pragma once

#include "store/places.h"
#include "store/policy.h"

namespace leasehold::store {

class Turnover {
 public:
  explicit Turnover(uint64_t memory) : step_(memory / kStepsPerMemory) {}

  void add(uint64_t evicted, QueueTime now) {
    const uint64_t before = evicted_.fetch_add(evicted, std::memory_order_relaxed);
    for (uint64_t step = before / step_; step < (before + evicted) / step_; ++step)
      ended_[step % kSteps] = now;
  }

  // Whether less than kYoungTurnovers times the memory has been evicted since, to within a step.
  bool is_young(QueueTime queued) const {
    const uint64_t step = evicted_.load(std::memory_order_relaxed) / step_;
    return step < kSteps || ended_[step % kSteps] < queued;
  }

  // Whether a step has ended since that queue_time, which is a recent one.
  bool has_stepped_since(uint32_t queued) const {
    const uint64_t step = evicted_.load(std::memory_order_relaxed) / step_;
    return step > 0 && static_cast<int32_t>(ended_[(step - 1) % kSteps] - queued) >= 0;
  }

 private:
  static constexpr uint64_t kStepsPerMemory = 32;
  static constexpr uint64_t kSteps = kStepsPerMemory * kYoungTurnovers;

  uint64_t step_;
  alignas(kCacheLine) std::atomic<uint64_t> evicted_{0};
  std::array<std::atomic<QueueTime>, kSteps> ended_{};  // When each of the last steps did.
};

}  // namespace leasehold::store
