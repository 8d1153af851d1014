// The bytes of the copies that a node has taken while it was full, less those that clients have put
// since. It has evicted for them, and a put would have done so anyway. Replica sets regroup only
// while there is no debt, so that tidiness alone evicts for one round of moves at most.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace leasehold::replication {

// Any thread may use it. An update that is lost in a race only shifts a move.
class FillDebt {
 public:
  // A repair may bring far more than a round does, and need not be paid off.
  explicit FillDebt(uint64_t capacity) : most_(capacity / 32) {}

  void add(uint64_t size) { bytes_ = std::min(bytes_ + size, most_); }
  void pay(uint64_t size) {
    if (const uint64_t owed = bytes_; owed > 0) bytes_ = owed - std::min(owed, size);
  }
  bool any() const { return bytes_ > 0; }

 private:
  uint64_t most_;
  std::atomic<uint64_t> bytes_{0};
};

}  // namespace leasehold::replication
