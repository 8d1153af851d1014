// How many bytes of the arena are free. Threads add to stripes of their own, which join the total a
// step at a time, so that they seldom write the same cache line.
//
// Invariant: take() fails only if too few bytes were free at some instant during the call, and
// all() gives at least as many as were free at some instant.
#pragma once

#include <atomic>
#include <vector>

#include "base/mutex.h"
#include "base/prefetch.h"

namespace leasehold::store {

class FreeCount {
 public:
  // With a `step` of 0 there are no stripes.
  explicit FreeCount(uint64_t step) : step_(step), stripes_(step == 0 ? 0 : kStripes) {}

  void add(uint64_t bytes) {
    if (bytes >= step_) {
      total_ += bytes;
    } else if (Stripe& own = stripes_[own_stripe()]; (own.bytes += bytes) >= step_) {
      const Lock lock(joining_);
      join(own);
    }
  }

  // Takes all of them, or none.
  bool take(uint64_t bytes) {
    while (!take_from_total(bytes)) {
      if (stripes_.empty()) return false;
      const Lock lock(joining_);
      if (sum() < bytes) return false;
      for (Stripe& stripe : stripes_) join(stripe);
    }
    return true;
  }

  // Quick, but it may be short by a step for each thread.
  uint64_t most() const { return total_; }

  uint64_t all() const {
    if (stripes_.empty()) return total_;
    const Lock lock(joining_);
    return sum();
  }

 private:
  static constexpr size_t kStripes = 64;

  struct alignas(kCacheLine) Stripe {
    std::atomic<uint64_t> bytes{0};
  };

  static size_t own_stripe() {
    static std::atomic<size_t> threads{0};
    thread_local const size_t own = threads++ % kStripes;
    return own;
  }

  // Under the lock stripes only grow, so this is at least what was free when the total was read.
  uint64_t sum() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(joining_) {
    uint64_t bytes = total_;
    for (const Stripe& stripe : stripes_) bytes += stripe.bytes;
    return bytes;
  }

  void join(Stripe& stripe) ABSL_EXCLUSIVE_LOCKS_REQUIRED(joining_) {
    const uint64_t bytes = stripe.bytes;
    if (bytes == 0) return;
    total_ += bytes;
    stripe.bytes -= bytes;
  }

  bool take_from_total(uint64_t bytes) {
    uint64_t total = total_;
    do {
      if (total < bytes) return false;
    } while (!total_.compare_exchange_weak(total, total - bytes));
    return true;
  }

  uint64_t step_;
  std::vector<Stripe> stripes_;
  alignas(kCacheLine) std::atomic<uint64_t> total_{0};
  mutable Mutex joining_;
};

}  // namespace leasehold::store
