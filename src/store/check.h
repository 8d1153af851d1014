// Guards numbers in a segment that change while a node runs, against damage between two processes.
// A kill in the middle of a change leaves them unchecked for one start. Zeros have a sum of zero.
#pragma once

#include <atomic>
#include <cstdint>

namespace leasehold::store {

class Check {
 public:
  static constexpr uint32_t sum(uint64_t first, uint64_t second = 0, uint64_t third = 0) {
    const uint64_t mixed =
        first * 0x9e3779b97f4a7c15 + second * 0xc2b2ae3d27d4eb4f + third * 0x165667b19e3779f9;
    return static_cast<uint32_t>(mixed ^ mixed >> 32);
  }

  bool accepts(uint32_t sum) const { return value_ == sum || is_suspended(); }
  bool is_suspended() const { return value_ == kChanging; }

  // `change` gives the new sum.
  template <typename Change>
  void during(Change change) {
    suspend();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    value_.store(change(), std::memory_order_release);
  }
  void suspend() { value_.store(kChanging, std::memory_order_relaxed); }
  void set(uint32_t sum) { value_ = sum; }

 private:
  static constexpr uint32_t kChanging = 0x5aa5003c;

  std::atomic<uint32_t> value_;
};

}  // namespace leasehold::store
