#include "store/record_gaps.h"

namespace leasehold::store {

void RecordGaps::stays(uint64_t start, uint64_t length) {
  if (start >= end_) return;
  const auto [record, is_new] =
      staying_.emplace(static_cast<uint32_t>(start / 4), static_cast<uint32_t>(length / 4));
  if (is_new) split_at(record, 1);
}

void RecordGaps::may_go(uint64_t start) {
  const auto record = staying_.find(static_cast<uint32_t>(start / 4));
  if (record == staying_.end()) return;
  split_at(record, -1);
  staying_.erase(record);
}

void RecordGaps::split_at(Records::const_iterator record, int sign) {
  const auto start_of = [](auto each) { return uint64_t{each->first} * 4; };
  const auto end_of = [](auto each) { return (uint64_t{each->first} + each->second) * 4; };
  const uint64_t from = record == staying_.begin() ? 0 : end_of(std::prev(record));
  const uint64_t to = std::next(record) == staying_.end() ? end_ : start_of(std::next(record));
  count(from, to, -sign);
  count(from, start_of(record), sign);
  count(end_of(record), to, sign);
}

void RecordGaps::count(uint64_t from, uint64_t to, int sign) {
  if (from < to && (gaps_[to - from] += sign) == 0) gaps_.erase(to - from);
}

}  // namespace leasehold::store
