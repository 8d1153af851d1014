// The arena's last regions, where large values gather. A full node frees its objects in the order
// of their age and not of their place, so a large value would get one piece for each small victim,
// and the next small values would fill the hole that it left. So those stay out of the zone, and
// evict instead, while little is free there. A node has no zone until a large value has been cut
// up.
//
// Its size is only a hint, so threads may race to change it.
#pragma once

#include "store/arena.h"

namespace leasehold::store {

class LargeZone {
 public:
  // `slack` is the most that small values leave free.
  LargeZone(const Arena& arena, uint64_t slack) : arena_(arena), slack_(slack) {}

  struct Spared {
    size_t regions = 0;
    uint64_t bytes = 0;
  };

  // What a value of that length must leave alone, if it can evict instead.
  Spared spared_by(uint64_t length) const {
    const size_t regions = length < kLargeValue ? size() : 0;
    const uint64_t free = arena_.free_in_last(regions);
    return free < slack_ + length ? Spared{regions, free} : Spared{0, slack_};
  }

  // Where it should look first.
  uint64_t place_for(uint64_t length, uint64_t near) const {
    const size_t regions = size();
    if (regions == 0) return near;
    const uint64_t start = arena_.start_of_last(regions);
    return length >= kLargeValue ? std::max(near, start) : near < start ? near : start - 1;
  }

  // It grows by what large values failed to find in it, and shrinks by what small ones took of it.
  void note_stored(uint64_t length, const Extents& extents) {
    if (length >= kLargeValue) {
      if (extents.size() > kFewPieces) add(static_cast<int64_t>(length));
    } else if (const size_t regions = size();
               regions > 1 && length > 0 && extents[0].offset >= arena_.start_of_last(regions)) {
      add(-static_cast<int64_t>(length));
    }
  }

 private:
  static constexpr uint64_t kLargeValue =
      16 * kMiB;  // Shards of weights are, and rollouts are not.
  static constexpr size_t kFewPieces = 32;

  size_t size() const { return regions_.load(std::memory_order_relaxed); }

  void add(int64_t bytes) {
    const auto most = static_cast<int64_t>((arena_.regions() - 1) * arena_.region_size());
    const int64_t wanted = std::clamp<int64_t>(wanted_ + bytes, 0, most);
    wanted_ = wanted;
    if (const size_t regions = divide_up(wanted, arena_.region_size()); regions != size())
      regions_ = regions;
  }

  const Arena& arena_;
  uint64_t slack_;
  std::atomic<size_t> regions_{0};
  alignas(kCacheLine) std::atomic<int64_t> wanted_{0};
};

}  // namespace leasehold::store
