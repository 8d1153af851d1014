// Issues token sequence numbers, and keeps one bit for each, so that a release counts only once.
// A block in which any token is claimed has two more bits for each.
//
// Bits are kept in blocks, oldest first. A block is forgotten when all its leases have expired, or
// when the set is at its limit. A forgotten token releases nothing, and expiry takes over.
#pragma once

#include <algorithm>
#include <bitset>
#include <deque>
#include <memory>
#include <utility>

#include "base/claim.h"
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

  // These four need remembers(token). spend() is false if the token was spent already.
  bool spent(uint64_t token) { return bit(token); }
  bool spend(uint64_t token) {
    auto spent = bit(token);
    if (spent) return false;
    spent = true;
    return true;
  }

  Claim claim(uint64_t token) {
    const Block& block = block_of(token);
    if (!block.claims) return Claim::kNone;
    const size_t at = 2 * place_of(token);
    return static_cast<Claim>((block.claims->test(at) ? 1 : 0) +
                              (block.claims->test(at + 1) ? 2 : 0));
  }
  void set_claim(uint64_t token, Claim claim) {
    Block& block = block_of(token);
    if (!block.claims) block.claims = std::make_unique<Claims>();
    const auto bits = static_cast<unsigned>(claim);
    block.claims->set(2 * place_of(token), (bits & 1) != 0);
    block.claims->set(2 * place_of(token) + 1, (bits & 2) != 0);
  }

  void trim(Time now) {
    while (blocks_.size() > 1 && blocks_.front().expiry <= now) forget_oldest();
  }

 private:
  using Claims = std::bitset<2 * kBlockTokens>;
  struct Block {
    std::bitset<kBlockTokens> spent;
    std::unique_ptr<Claims> claims;
    Time expiry{0};  // Set once the block is full.
  };

  Block& block_of(uint64_t token) { return blocks_[(token - first_) / kBlockTokens]; }
  size_t place_of(uint64_t token) const { return (token - first_) % kBlockTokens; }
  std::bitset<kBlockTokens>::reference bit(uint64_t token) {
    return block_of(token).spent[place_of(token)];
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
