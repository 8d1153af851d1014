// What a client may send one node beyond its callers' first attempts: retries, second tries, pings,
// fetches of the map and chores, with the dials that they need. Any thread may use it.
//
// Invariant: a node that answers nothing gets only a few such requests, and then one in each gap,
// however many calls wait for it. One that answers late earns one for each answer. One that answers
// promptly is never held back.
#pragma once

#include <atomic>

#include "base/mutex.h"
#include "leasehold/result.h"
#include "rpc/lateness.h"

namespace leasehold::rpc {

class Budget {
 public:
  static constexpr int kTokens = 8;
  static constexpr Duration kLeastGap = 250ms;

  // Fails as the last wasted request did, if this one is not to be sent. The gap grows by the
  // node's `allowance`, and varies by `random`, so that a crowd does not return all at once.
  Result<> admit(Duration allowance, uint64_t random, Time now) {
    if (tokens_.load(std::memory_order_relaxed) > 0) return {};
    const Lock lock(mutex_);
    if (now >= admitted_at_ && now < admitted_at_ + gap_) return last_waste_;
    const Duration usual = kLeastGap + allowance;
    admitted_at_ = now;
    gap_ = usual / 2 + usual / 1024 * static_cast<int64_t>(random % 1024);
    return {};
  }

  // A request was given up, or lost with its connection.
  void note_waste(const Error& why) {
    const Lock lock(mutex_);
    last_waste_ = why;
    tokens_ = std::max(tokens_ - 1, 0);
  }
  void note_answer(Duration wait) {
    if (tokens_.load(std::memory_order_relaxed) == kTokens) return;
    const Lock lock(mutex_);
    tokens_ = wait <= Lateness::kPrompt ? kTokens : std::min(tokens_ + 1, kTokens);
  }

 private:
  std::atomic<int> tokens_{kTokens};  // It changes under the lock.
  Mutex mutex_;
  Error last_waste_ ABSL_GUARDED_BY(mutex_);
  Time admitted_at_ ABSL_GUARDED_BY(mutex_){0};
  Duration gap_ ABSL_GUARDED_BY(mutex_){0};
};

}  // namespace leasehold::rpc
