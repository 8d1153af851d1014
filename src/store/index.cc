#include "store/index.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/key.h"

namespace leasehold::store {

namespace {

constexpr size_t kLongestProbe = 1024;
constexpr size_t kMostCellsPerEntry = 256;  // More would not part entries that share a position.

size_t capacity_for(size_t size) { return size * 100 / 68 + 8; }

}  // namespace

void Index::insert(uint32_t position, uint32_t id) {
  if (++size_ * size_t{100} > entries_.size() * 85) resize(capacity_for(size_));
  while (!place({position, id + 1})) resize(2 * entries_.size());
  most_since_resize_ = std::max(most_since_resize_, size_);
}

// False if the entry's part of the table is overfull, and a larger table would help.
bool Index::place(Entry entry) {
  size_t i = home(entry.position);
  for (size_t probes = 0; entries_[i].used(); i = after(i)) {
    if (++probes == kLongestProbe && entries_.size() < size_ * kMostCellsPerEntry) return false;
  }
  entries_[i] = entry;
  return true;
}

void Index::resize(size_t capacity) {
  const std::vector<Entry> old = std::move(entries_);
  do {
    entries_ = std::vector<Entry>(std::exchange(capacity, 2 * capacity));
  } while (!std::ranges::all_of(old, [&](Entry entry) { return !entry.used() || place(entry); }));
  most_since_resize_ = size_;
}

void Index::erase(uint32_t position, uint32_t id) {
  size_t gap = home(position);
  for (; entries_[gap].id() != id; gap = after(gap)) LH_CHECK(entries_[gap].used());
  for (size_t i = after(gap); entries_[i].used(); i = after(i)) {
    const size_t wanted = home(entries_[i].position);
    const bool home_is_past_gap =
        gap < i ? gap < wanted && wanted <= i : gap < wanted || wanted <= i;
    if (home_is_past_gap) continue;
    entries_[gap] = entries_[i];
    gap = i;
  }
  entries_[gap] = {};
  if (--size_ * size_t{8} + 64 < entries_.size() && size_ * 2 < most_since_resize_)
    resize(capacity_for(size_));
}

// It goes by cells, since the entries may all lie in one part of the table.
uint64_t Index::scan(uint64_t from, size_t count, std::vector<uint32_t>& ids) const {
  if (size_ == 0) return kEndPosition;
  const size_t wanted = ids.size() + count;
  while (from < kEndPosition && ids.size() < wanted - count / 8) {
    const size_t cells = std::max(wanted - ids.size(), count / 4);
    const uint64_t end = std::min(kEndPosition, from + kEndPosition / entries_.size() * cells + 1);
    add_range(std::exchange(from, end), end, ids);
  }
  return std::min(from, kEndPosition);
}

void Index::add_range(uint64_t from, uint64_t end, std::vector<uint32_t>& ids) const {
  const size_t first = home(static_cast<uint32_t>(from));
  const size_t homes = home(static_cast<uint32_t>(end - 1)) - first;
  size_t i = first;
  for (size_t seen = 0; seen < entries_.size() && (seen <= homes || entries_[i].used()); ++seen) {
    const Entry& entry = entries_[i];
    if (entry.used() && entry.position >= from && entry.position < end) ids.push_back(entry.id());
    i = after(i);
  }
}

}  // namespace leasehold::store
