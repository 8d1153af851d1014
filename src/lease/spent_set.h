// Issues token sequence numbers, and keeps one bit for each, so that a release counts only once.
//
// Bits are kept in blocks, oldest first. A block is forgotten when all its leases have expired, or
// when the set is at its limit. A forgotten token releases nothing, and expiry takes over.
#pragma once

#include <algorithm>
#include <bitset>
#include <deque>
#include <utility>

#include "base/clock.h"

namespace leasehold::lease {

class SpentSet {
 public:
  static constexpr uint64_t kBlockTokens = 8192;

  explicit SpentSet(uint64_t limit) : max_blocks_(limit / kBlockTokens + 1) {}

  uint64_t last_issued() const { return last_; }

  // Issues `count` tokens in a row, and gives the last.
  uint64_t issue(Time expiry, uint32_t count = 1) {
    newest_expiry_ = std::max(newest_expiry_, expiry);
    for (last_ += count; last_ >= first_ + blocks_.size() * kBlockTokens;) {
      if (!blocks_.empty()) blocks_.back().expiry = std::exchange(newest_expiry_, expiry);
      blocks_.emplace_back();
      if (blocks_.size() > max_blocks_) forget_oldest();
    }
    return last_;
  }

  bool remembers(uint64_t token) const { return token >= first_ && token <= last_; }

  // These two need remembers(token). spend() is false if the token was spent already.
  bool spent(uint64_t token) { return bit(token); }
  bool spend(uint64_t token) {
    auto spent = bit(token);
    if (spent) return false;
    spent = true;
    return true;
  }

  void trim(Time now) {
    while (blocks_.size() > 1 && blocks_.front().expiry <= now) forget_oldest();
  }

 private:
  struct Block {
    std::bitset<kBlockTokens> spent;
    Time expiry{0};  // Set once the block is full.
  };

  std::bitset<kBlockTokens>::reference bit(uint64_t token) {
    return blocks_[(token - first_) / kBlockTokens].spent[(token - first_) % kBlockTokens];
  }

  void forget_oldest() {
    blocks_.pop_front();
    first_ += kBlockTokens;
  }

  uint64_t max_blocks_;
  std::deque<Block> blocks_;
  uint64_t first_ = 1;
  uint64_t last_ = 0;
  Time newest_expiry_{0};
};

}  // namespace leasehold::lease
