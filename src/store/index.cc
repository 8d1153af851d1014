#include "store/index.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/key.h"

namespace leasehold::store {

void Index::insert(uint32_t position, uint32_t id) {
  if (++size_ * 100 > entries_.size() * 85) resize();
  place({position, id + 1});
}

void Index::place(Entry entry) {
  size_t i = home(entry.position);
  while (entries_[i].used()) i = after(i);
  entries_[i] = entry;
}

void Index::resize() {
  const size_t capacity = size_ * 100 / 68 + 8;
  const std::vector<Entry> old = std::exchange(entries_, std::vector<Entry>(capacity));
  for (const Entry& entry : old) {
    if (entry.used()) place(entry);
  }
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
  if (--size_ * 8 + 64 < entries_.size()) resize();
}

uint64_t Index::scan(uint64_t from, size_t count, std::vector<uint32_t>& ids) const {
  if (size_ == 0 || from >= kEndPosition) return kEndPosition;
  const uint64_t end = std::min(kEndPosition, from + kEndPosition / size_ * count + 1);
  const size_t first = home(static_cast<uint32_t>(from));
  const size_t homes = home(static_cast<uint32_t>(end - 1)) - first;
  size_t i = first;
  for (size_t seen = 0; seen < entries_.size() && (seen <= homes || entries_[i].used()); ++seen) {
    const Entry& entry = entries_[i];
    if (entry.used() && entry.position >= from && entry.position < end) ids.push_back(entry.id());
    i = after(i);
  }
  return end;
}

}  // namespace leasehold::store
