// Serves a batch one shard at a time. Each lock is taken once, and a shard that another thread has
// is left for later, so that one slow holder does not stop every thread in turn.
//
// Invariant: the items of one shard are served in the order in which they were added.
#pragma once

#include "store/store.h"

namespace leasehold::store {

template <size_t kMostItems>
class Turns {
 public:
  // Items are numbered from 0.
  void add(uint32_t shard) {
    if (first_[shard] == 0) queue_[back_++ % kShards] = shard;
    (first_[shard] == 0 ? first_[shard] : next_[last_[shard] - 1]) = ++count_;
    last_[shard] = count_;
  }

  // `early` and then `late` are shown each shard shortly before its turn, to prefetch by.
  template <typename Early, typename Late, typename Serve>
  void take(Guard& guard, Early early, Late late, Serve serve) {
    const auto at = [&](size_t i) -> const Shard& {
      return guard.store().unlocked(queue_[i % kShards]);
    };
    for (size_t front = 0, fetched = 0, busy = 0; front < back_; ++front) {
      for (; fetched < back_ && fetched <= front + kLead; ++fetched) {
        at(fetched).prefetch();
        early(at(fetched));
      }
      if (front + 1 < back_) late(at(front + 1));
      const uint32_t shard = queue_[front % kShards];
      if (++busy < back_ - front && !guard.try_lock(shard)) {
        queue_[back_++ % kShards] = shard;
        continue;
      }
      busy = 0;
      for (size_t item = first_[shard]; item != 0; item = next_[item - 1]) serve(item - 1);
      guard.unlock();
    }
  }

 private:
  static constexpr size_t kLead = 2;
  static_assert(kMostItems <= UINT8_MAX && kShards <= UINT8_MAX);

  // Each is one more than an item's number, or 0.
  std::array<uint8_t, kShards> first_{};
  std::array<uint8_t, kShards> last_{};
  std::array<uint8_t, kMostItems> next_{};
  std::array<uint8_t, kShards> queue_{};
  uint8_t count_ = 0;
  size_t back_ = 0;
};

}  // namespace leasehold::store
