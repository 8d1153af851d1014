#include "store/free_space.h"

#include "base/check.h"

namespace leasehold::store {

void FreeSpace::add(Extent range) {
  uint64_t start = range.offset;
  uint64_t end = range.offset + range.length;
  auto next = by_end_.lower_bound(start);
  if (next != by_end_.end() && next->first == start) {
    start = next->second;
    by_length_.erase({next->first - start, start});
    next = by_end_.erase(next);
  }
  LH_CHECK(next == by_end_.end() || next->second >= end);  // Or the range is free already.
  if (next != by_end_.end() && next->second == end) {
    by_length_.erase({next->first - end, end});
    end = next->first;
    next->second = start;
  } else {
    by_end_.insert(next, {end, start});
  }
  by_length_.insert({end - start, start});
}

void FreeSpace::remove(Extent part) {
  const uint64_t part_end = part.offset + part.length;
  const auto hole = by_end_.lower_bound(part_end);
  LH_CHECK(hole != by_end_.end() && hole->second <= part.offset);
  const uint64_t start = hole->second;
  const uint64_t end = hole->first;
  by_length_.erase({end - start, start});
  if (part_end < end) {
    hole->second = part_end;
    by_length_.insert({end - part_end, part_end});
  } else {
    by_end_.erase(hole);
  }
  if (start < part.offset) {
    by_end_.insert({part.offset, start});
    by_length_.insert({part.offset - start, start});
  }
}

std::optional<Extent> FreeSpace::best_fit(uint64_t length) const {
  const auto hole = by_length_.lower_bound({length, 0});
  if (hole == by_length_.end()) return std::nullopt;
  return Extent{hole->second, hole->first};
}

Extent FreeSpace::first_in(Extent range) const {
  const auto hole = by_end_.upper_bound(range.offset);
  if (hole == by_end_.end() || hole->second >= range.offset + range.length) return {};
  const uint64_t start = std::max(hole->second, range.offset);
  return {start, std::min(hole->first, range.offset + range.length) - start};
}

Extent FreeSpace::largest() const {
  if (by_length_.empty()) return {};
  return {by_length_.rbegin()->second, by_length_.rbegin()->first};
}

}  // namespace leasehold::store
