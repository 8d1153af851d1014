// What one job holds of a node.
//
// Invariant: `used` is the cost of every object that the shards count as the job's, plus that of
// every Charge that is not a promise. The parts say where the objects are, and each is written
// under its shard's lock.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/prefetch.h"
#include "segment/layout.h"

namespace leasehold::store {

inline constexpr int64_t kNoFront = INT64_MAX;  // The time of an empty queue's oldest object.

struct Account {
  struct alignas(kCacheLine) Part {
    std::atomic<uint64_t> evictable{0};
    std::atomic<uint64_t> unread{0};  // Of those.
    std::atomic<uint64_t> leased{0};
    std::atomic<uint64_t> kept{0};
    std::atomic<uint64_t> objects{0};
    std::atomic<int64_t> oldest{kNoFront};
    std::atomic<bool> oldest_is_unread{false};
  };

  uint64_t sum(std::atomic<uint64_t> Part::*field) const {
    uint64_t total = 0;
    for (const Part& part : parts) total += (part.*field).load(std::memory_order_relaxed);
    return total;
  }
  // How much of the share a put could have, by evicting.
  uint64_t open() const {
    const uint64_t room = share + (unsaved > 0 ? 0 : sum(&Part::evictable));
    return room - std::min<uint64_t>(room, used + promised);
  }
  uint64_t excess() const {
    const uint64_t allowed = share;
    return std::max<uint64_t>(used, allowed) - allowed;
  }
  void note_room() const {
    if (waiting.load(std::memory_order_relaxed) > 0) stirred = true;
  }
  void give_back(uint64_t bytes) {
    used -= bytes;
    note_room();
  }

  const uint16_t number;           // From 1.
  std::atomic<bool>& stirred;      // Some put that waits for its job may now fit.
  std::atomic<uint32_t> since{0};  // The first edition of the owners that had it.
  std::atomic<uint64_t> share{0};
  std::atomic<uint64_t> waiting{0};   // Puts.
  std::atomic<uint64_t> claimed{0};   // What later puts must leave for the first of those.
  std::atomic<uint64_t> promised{0};  // Other puts must leave this too. Nothing is evicted for it.
  std::atomic<uint64_t> unsaved{0};   // Objects that only a save needs. Nor is anything for them.
  std::atomic<bool> overcommitted{false};
  alignas(kCacheLine) std::atomic<uint64_t> used{0};
  std::atomic<uint64_t> refusals{0};
  std::array<Part, segment::kShards> parts;
};

// Bytes that count against a job, for a value that is not stored yet.
class Charge {
 public:
  Charge() = default;
  // They must have been added to `used`.
  Charge(Account& account, uint64_t bytes) : account_(&account), bytes_(bytes) {}
  Charge(Charge&& other) noexcept
      : account_(std::exchange(other.account_, nullptr)),
        bytes_(other.bytes_),
        is_promise_(other.is_promise_) {}
  Charge& operator=(Charge&& other) noexcept {
    std::swap(account_, other.account_);
    std::swap(bytes_, other.bytes_);
    std::swap(is_promise_, other.is_promise_);
    return *this;
  }
  ~Charge() {
    if (account_ == nullptr) return;
    (is_promise_ ? account_->promised : account_->used) -= bytes_;
    account_->note_room();
  }

  static Charge promise(Account& account, uint64_t bytes) {
    account.promised += bytes;
    Charge made(account, bytes);
    made.is_promise_ = true;
    return made;
  }

  explicit operator bool() const { return account_ != nullptr; }
  uint64_t bytes() const { return bytes_; }
  bool is_promise() const { return is_promise_; }
  // Adds to an account for good, out of this charge if it was made for that.
  void pay(Account& account, uint64_t bytes) {
    if (account_ != &account || bytes_ != bytes || is_promise_) {
      account.used += bytes;
    } else {
      account_ = nullptr;
    }
  }

 private:
  Account* account_ = nullptr;
  uint64_t bytes_ = 0;
  bool is_promise_ = false;
};

}  // namespace leasehold::store
