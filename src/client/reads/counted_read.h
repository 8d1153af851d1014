// What a lease on a `reads` object owes its node: see base/claim.h and wire::Count. It does no I/O,
// and has no lock.
//
// Invariant: a lease is claimed once a caller has it. It is spent at most once and read at most
// once, in that order, and only while ranges that cover the value stand: each was verified, and
// has not been dropped, forgotten or put in doubt since. A spent lease that is taken back begins
// anew.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <utility>

#include "base/claim.h"
#include "client/reads/coverage.h"

namespace leasehold::client {

class CountedRead {
 public:
  using Offer = uint64_t;  // None is 0.

  explicit CountedRead(uint64_t size) : size_(size) {}

  // For verified bytes that have reached the caller.
  void add(const Runs& runs) {
    delivered_.add(runs);
    if (since_doubt_) since_doubt_->add(runs);
    if (with_offers_) with_offers_->add(runs);
  }
  // For those that are on their way. They stand meanwhile.
  Offer offer(const Runs& runs) {
    offers_.emplace(++last_offer_, runs);
    if (with_offers_) with_offers_->add(runs);
    return last_offer_;
  }
  bool has_offers() const { return !offers_.empty(); }
  void deliver(Offer offer) {
    if (const auto made = offers_.extract(offer)) add(made.mapped());
  }
  void drop(Offer offer) {
    offers_.erase(offer);
    with_offers_.reset();
    given_back_ = true;
  }
  void forget() {
    delivered_ = {};
    offers_.clear();
    with_offers_.reset();
    since_doubt_.reset();
    copied_first_ = false;
    given_back_ = true;
  }
  void note_first_view() { copied_first_ = is_whole(); }
  // A caller discards what it has read since then if a check fails, unless a later one passes.
  void note_check(bool passed) {
    passed || copied_first_ ? since_doubt_.reset() : void(since_doubt_.emplace());
    given_back_ |= !passed;
  }
  bool is_whole() const {
    if (since_doubt_) return since_doubt_->covers(size_);
    return (offers_.empty() ? delivered_ : with_offers()).covers(size_);
  }

  // False if it has been already.
  bool hand_over() { return !std::exchange(handed_over_, true); }
  bool is_with_caller() const { return handed_over_; }
  // False if its node has been told more than that.
  bool open_claim() { return raise(Told::kClaimed).has_value(); }
  bool is_claimed() const { return told_ == Told::kClaimed; }
  bool must_withdraw_claim() const { return is_claimed() && given_back_ && !is_whole(); }
  bool has_counted() const { return told_ == Told::kRead; }
  // If a count is due, gives its Count::claim.
  std::optional<Claim> count(bool verified) {
    return is_whole() ? raise(verified ? Told::kRead : Told::kSpent) : std::nullopt;
  }
  // Whether it was spent on a read that no longer stands. Its node must then be told.
  bool take_back() {
    if (told_ != Told::kSpent || is_whole()) return false;
    told_ = Told::kNothing;
    return true;
  }

 private:
  enum class Told : uint8_t { kNothing, kClaimed, kSpent, kRead };

  std::optional<Claim> raise(Told next) {
    if (told_ >= next) return std::nullopt;
    const Told last = std::exchange(told_, next);
    return last == Told::kNothing   ? Claim::kNone
           : last == Told::kClaimed ? Claim::kOpen
                                    : Claim::kSpent;
  }

  const Coverage& with_offers() const {
    if (with_offers_) return *with_offers_;
    Coverage& all = with_offers_.emplace(delivered_);
    for (const auto& [offer, runs] : offers_) all.add(runs);
    return all;
  }

  uint64_t size_;
  Coverage delivered_;
  absl::btree_map<Offer, Runs> offers_;
  mutable std::optional<Coverage> with_offers_;  // A cache.
  Offer last_offer_ = 0;
  std::optional<Coverage> since_doubt_;  // If the last check failed.
  bool copied_first_ = false;
  bool given_back_ = false;
  Told told_ = Told::kNothing;
  bool handed_over_ = false;
};

}  // namespace leasehold::client
