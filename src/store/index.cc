#include "store/index.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/key.h"
#include "base/mutex.h"

namespace leasehold::store {
namespace {

constexpr size_t kLongestGuess = 32;

alignas(kCacheLine) std::atomic<uint32_t> guessers{0};

}  // namespace

// Tables that new guesses cannot reach.
struct Index::Retired {
  static Retired& all() {
    static auto* retired = new Retired;  // A thread may still tick while the process exits.
    return *retired;
  }

  void add(std::vector<Entry> table) {
    const Lock lock(mutex);
    tables.push_back(std::move(table));
  }

  Mutex mutex;
  std::vector<std::vector<Entry>> tables ABSL_GUARDED_BY(mutex);
};

void Index::free_retired() {
  Retired& retired = Retired::all();
  const Lock lock(retired.mutex);
  if (guessers == 0) retired.tables.clear();
}

size_t Index::retired_tables() {
  Retired& retired = Retired::all();
  const Lock lock(retired.mutex);
  return retired.tables.size();
}

Index::Guessing::Guessing() { ++guessers; }
Index::Guessing::~Guessing() { --guessers; }

std::optional<uint32_t> Index::guess(uint32_t position, const Guessing& /*guessing*/) const {
  const uint32_t resizes = resizes_;
  const Entry* entries = hinted_entries_;
  const size_t size = hinted_size_;
  if (resizes % 2 != 0 || resizes != resizes_) return std::nullopt;
  const size_t first = position * size >> 32;
  for (size_t i = first; i < std::min(size, first + kLongestGuess); ++i) {
    const Entry entry{racy(entries[i].position), racy(entries[i].id_plus_one)};
    if (!entry.used()) break;
    if (entry.position == position) return entry.id();
  }
  return std::nullopt;
}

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
  std::vector<Entry> old = std::exchange(entries_, std::vector<Entry>(capacity));
  for (const Entry& entry : old) {
    if (entry.used()) place(entry);
  }
  ++resizes_;
  hinted_entries_ = entries_.data();
  hinted_size_ = capacity;
  ++resizes_;
  Retired::all().add(std::move(old));
  free_retired();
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
