// Finds one partition's slots by key. Each partition has its own table, so growth never pauses for
// long, and it moves only these 8-byte entries.
//
// Invariant: an entry lies at or after its home, with no empty entry between, and homes rise with
// position. So a range of positions is one run of the table, and a cursor survives any resize.
//
// Repair and sweeps add and drop entries in order of position, so those that are there may all lie
// in one part of the table. It therefore also grows wherever a run gets long.
//
// Keys can be made to have any position. So no entry lies far from its home, and few cells have the
// same position. The rest overflow into a tree, in which a strong hash tells them apart.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/prefetch.h"

#include "base/key.h"

namespace leasehold::store {

class alignas(64) Index {
 public:
  // Gives the first slot that may be the key's and `matches`. It tries only a few.
  template <typename Matches>
  std::optional<uint32_t> find(const Key& key, Matches matches) const {
    if (entries_.empty()) return std::nullopt;
    const uint32_t position = position_of(key.hash);
    size_t i = home(position);
    for (size_t probes = 0; probes < kLongestProbe && entries_[i].used(); ++probes, i = after(i)) {
      if (entries_[i].position == position && matches(entries_[i].id())) return entries_[i].id();
    }
    if (!overflow_) return std::nullopt;
    for (const Spilled& each : spilled_like(key)) {
      if (matches(each.id)) return each.id;
    }
    return std::nullopt;
  }

  void prefetch(uint32_t position) const {
    prefetch_to_read(offset_by(entries_.data(), home(position) * sizeof(Entry)), kCacheLine + 1);
  }
  void insert(const Key& key, uint32_t id);
  void erase(const Key& key, uint32_t id);
  // Adds the slots of about `count` entries, from position `from`, and gives the next position.
  uint64_t scan(uint64_t from, size_t count, std::vector<uint32_t>& ids) const;

  size_t size() const { return size_; }
  size_t bytes() const {
    return entries_.size() * sizeof(Entry) + (overflow_ ? overflow_->size() * sizeof(Spilled) : 0);
  }

 private:
  static constexpr size_t kLongestProbe = 1024;

  struct Spilled {
    auto operator<=>(const Spilled&) const = default;

    uint64_t position = 0;
    uint64_t strong_hash = 0;  // It is 0 for the few that a resize has put here.
    uint32_t id = 0;
  };

  struct Entry {
    uint32_t position = 0;
    uint32_t id_plus_one = 0;
    bool used() const { return id_plus_one != 0; }
    uint32_t id() const { return id_plus_one - 1; }
  };

  size_t home(uint32_t position) const { return position * entries_.size() >> 32; }
  size_t after(size_t i) const { return i + 1 == entries_.size() ? 0 : i + 1; }
  bool is_crowded(uint32_t position) const;
  bool place(Entry entry);
  void spill(Spilled entry);
  std::vector<Spilled> spilled_like(const Key& key) const;
  void erase_cell(uint32_t position, uint32_t id);
  void resize(size_t capacity);
  void add_range(uint64_t from, uint64_t end, std::vector<uint32_t>& ids) const;

  std::vector<Entry> entries_;
  std::unique_ptr<absl::btree_set<Spilled>> overflow_;  // Null while it is empty.
  uint32_t size_ = 0;
  uint32_t most_since_resize_ = 0;
};

}  // namespace leasehold::store
