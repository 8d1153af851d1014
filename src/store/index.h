// Finds one partition's slots by key. Each partition has its own table, so growth never pauses for
// long, and it moves only these 8-byte entries.
//
// Invariant: an entry lies at or after its home, with no empty entry between, and homes rise with
// position. So a range of positions is one run of the table, and a cursor survives any resize.
//
// Repair and sweeps add and drop entries in order of position, so those that are there may all lie
// in one part of the table. It therefore also grows wherever a run gets long.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/prefetch.h"

namespace leasehold::store {

class alignas(32) Index {
 public:
  // Gives the first slot at `position` that `matches`.
  template <typename Matches>
  std::optional<uint32_t> find(uint32_t position, Matches matches) const {
    if (entries_.empty()) return std::nullopt;
    for (size_t i = home(position); entries_[i].used(); i = after(i)) {
      if (entries_[i].position == position && matches(entries_[i].id())) return entries_[i].id();
    }
    return std::nullopt;
  }

  void prefetch(uint32_t position) const {
    prefetch_to_read(offset_by(entries_.data(), home(position) * sizeof(Entry)), kCacheLine + 1);
  }
  void insert(uint32_t position, uint32_t id);
  void erase(uint32_t position, uint32_t id);
  // Adds the slots of about `count` entries, from position `from`, and gives the next position.
  uint64_t scan(uint64_t from, size_t count, std::vector<uint32_t>& ids) const;

  size_t size() const { return size_; }
  size_t bytes() const { return entries_.size() * sizeof(Entry); }

 private:
  struct Entry {
    uint32_t position = 0;
    uint32_t id_plus_one = 0;
    bool used() const { return id_plus_one != 0; }
    uint32_t id() const { return id_plus_one - 1; }
  };

  size_t home(uint32_t position) const { return position * entries_.size() >> 32; }
  size_t after(size_t i) const { return i + 1 == entries_.size() ? 0 : i + 1; }
  bool place(Entry entry);
  void resize(size_t capacity);
  void add_range(uint64_t from, uint64_t end, std::vector<uint32_t>& ids) const;

  std::vector<Entry> entries_;
  uint32_t size_ = 0;
  uint32_t most_since_resize_ = 0;
};

}  // namespace leasehold::store
