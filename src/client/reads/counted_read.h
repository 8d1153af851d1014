// What a lease on a `reads` object owes its node: see base/claim.h and wire::Count. It does no I/O,
// and has no lock.
//
// Invariant: a lease is claimed once a caller has it. It is spent at most once and read at most
// once, in that order, and only after ranges that cover the value have reached the caller.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <utility>

#include "base/claim.h"

namespace leasehold::client {

class CountedRead {
 public:
  // Says whether that range has completed a value of `size` bytes.
  bool add_range(uint64_t from, uint64_t to, uint64_t size) {
    uint64_t& end = from <= read_to_ ? read_to_ : ahead_[from];
    end = std::max(end, to);
    for (auto next = ahead_.begin(); next != ahead_.end() && next->first <= read_to_;
         next = ahead_.erase(next))
      read_to_ = std::max(read_to_, next->second);
    return read_to_ >= size && std::exchange(value_, Value::kWhole) != Value::kWhole;
  }
  void forget() {
    read_to_ = 0;
    ahead_.clear();
    value_ = Value::kGivenBack;
  }
  uint64_t read_to() const { return read_to_; }
  bool is_whole() const { return value_ == Value::kWhole; }

  // False if it has been already.
  bool hand_over() { return !std::exchange(handed_over_, true); }
  bool is_with_caller() const { return handed_over_; }
  // False if its node has been told more than that.
  bool open_claim() { return raise(Told::kClaimed).has_value(); }
  bool is_claimed() const { return told_ == Told::kClaimed; }
  bool must_withdraw_claim() const { return is_claimed() && value_ == Value::kGivenBack; }
  bool has_counted() const { return told_ == Told::kRead; }
  // If a count is due, gives its Count::claim.
  std::optional<Claim> count(bool verified) {
    return is_whole() ? raise(verified ? Told::kRead : Told::kSpent) : std::nullopt;
  }

 private:
  enum class Value : uint8_t { kUnread, kWhole, kGivenBack };
  enum class Told : uint8_t { kNothing, kClaimed, kSpent, kRead };

  std::optional<Claim> raise(Told next) {
    if (told_ >= next) return std::nullopt;
    const Told last = std::exchange(told_, next);
    return last == Told::kNothing   ? Claim::kNone
           : last == Told::kClaimed ? Claim::kOpen
                                    : Claim::kSpent;
  }

  uint64_t read_to_ = 0;
  absl::btree_map<uint64_t, uint64_t> ahead_;  // From and to.
  Value value_ = Value::kUnread;
  Told told_ = Told::kNothing;
  bool handed_over_ = false;
};

}  // namespace leasehold::client
