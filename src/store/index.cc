#include "store/index.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/key.h"

namespace leasehold::store {

namespace {

constexpr size_t kMostAtAPosition = 4;
constexpr size_t kMostCellsPerEntry = 256;

size_t capacity_for(size_t size) { return size * 100 / 68 + 8; }

}  // namespace

void Index::insert(const Key& key, uint32_t id) {
  const uint32_t position = position_of(key.hash);
  if (++size_ * size_t{100} > entries_.size() * 85) resize(capacity_for(size_));
  if (is_crowded(position)) {
    spill({position, strong_hash(key.text, position), id});
  } else {
    while (!place({position, id + 1})) resize(2 * entries_.size());
  }
  most_since_resize_ = std::max(most_since_resize_, size_);
}

bool Index::is_crowded(uint32_t position) const {
  if (overflow_ &&
      overflow_->lower_bound({position}) != overflow_->lower_bound({uint64_t{position} + 1}))
    return true;
  size_t alike = 0;
  size_t i = home(position);
  for (size_t probes = 0; probes < kLongestProbe && entries_[i].used(); ++probes, i = after(i))
    alike += entries_[i].position == position ? 1 : 0;
  return alike >= kMostAtAPosition;
}

// False if the entry's part of the table is overfull, and a larger table would help.
bool Index::place(Entry entry) {
  size_t i = home(entry.position);
  for (size_t probes = 0; probes < kLongestProbe; ++probes, i = after(i)) {
    if (entries_[i].used()) continue;
    entries_[i] = entry;
    return true;
  }
  if (entries_.size() < size_ * kMostCellsPerEntry) return false;
  spill({entry.position, 0, entry.id()});
  return true;
}

void Index::spill(Spilled entry) {
  if (!overflow_) overflow_ = std::make_unique<absl::btree_set<Spilled>>();
  overflow_->insert(entry);
}

auto Index::spilled_like(const Key& key) const -> std::vector<Spilled> {
  std::vector<Spilled> alike;
  if (!overflow_) return alike;
  const uint64_t position = position_of(key.hash);
  for (const uint64_t hash : {strong_hash(key.text, position), uint64_t{0}})
    alike.insert(alike.end(), overflow_->lower_bound({position, hash}),
                 overflow_->upper_bound({position, hash, UINT32_MAX}));
  return alike;
}

void Index::resize(size_t capacity) {
  const std::vector<Entry> old = std::move(entries_);
  do {
    entries_ = std::vector<Entry>(std::exchange(capacity, 2 * capacity));
  } while (!std::ranges::all_of(old, [&](Entry entry) { return !entry.used() || place(entry); }));
  most_since_resize_ = size_;
}

void Index::erase(const Key& key, uint32_t id) {
  const std::vector<Spilled> alike = spilled_like(key);
  if (const auto own = std::ranges::find(alike, id, &Spilled::id); own != alike.end()) {
    overflow_->erase(*own);
    if (overflow_->empty()) overflow_.reset();
  } else {
    erase_cell(position_of(key.hash), id);
  }
  if (--size_ * size_t{8} + 64 < entries_.size() && size_ * 2 < most_since_resize_)
    resize(capacity_for(size_));
}

void Index::erase_cell(uint32_t position, uint32_t id) {
  size_t gap = home(position);
  for (; entries_[gap].id() != id; gap = after(gap)) LH_CHECK(entries_[gap].used());
  for (size_t i = after(gap), away = 1; entries_[i].used() && away < kLongestProbe;
       i = after(i), ++away) {
    const size_t wanted = home(entries_[i].position);
    const bool home_is_past_gap =
        gap < i ? gap < wanted && wanted <= i : gap < wanted || wanted <= i;
    if (home_is_past_gap) continue;
    entries_[gap] = entries_[i];
    gap = i;
    away = 0;
  }
  entries_[gap] = {};
}

// It goes by cells, since the entries may all lie in one part of the table.
uint64_t Index::scan(uint64_t from, size_t count, std::vector<uint32_t>& ids) const {
  if (size_ == 0) return kEndPosition;
  const size_t wanted = ids.size() + count;
  while (from < kEndPosition && ids.size() < wanted - count / 8) {
    const size_t cells = std::max(wanted - ids.size(), count / 4);
    uint64_t end = std::min(kEndPosition, from + kEndPosition / entries_.size() * cells + 1);
    if (overflow_) {
      auto last = overflow_->lower_bound({from});
      for (size_t n = 1; n < cells && last != overflow_->end() && last->position < end; ++n) ++last;
      if (last != overflow_->end()) end = std::min(end, last->position + 1);
    }
    add_range(std::exchange(from, end), end, ids);
  }
  return std::min(from, kEndPosition);
}

void Index::add_range(uint64_t from, uint64_t end, std::vector<uint32_t>& ids) const {
  const size_t first = home(static_cast<uint32_t>(from));
  const size_t homes = home(static_cast<uint32_t>(end - 1)) - first;
  size_t i = first;
  const size_t most = std::min(entries_.size(), homes + kLongestProbe);
  for (size_t seen = 0; seen < most && (seen <= homes || entries_[i].used()); ++seen) {
    const Entry& entry = entries_[i];
    if (entry.used() && entry.position >= from && entry.position < end) ids.push_back(entry.id());
    i = after(i);
  }
  if (!overflow_) return;
  for (auto each = overflow_->lower_bound({from}); each != overflow_->end() && each->position < end;
       ++each)
    ids.push_back(each->id);
}

}  // namespace leasehold::store
