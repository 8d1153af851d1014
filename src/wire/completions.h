// The requests of one connection that await their replies, by id.
//
// Invariant: ids rise, and skip 0, so a late or repeated reply matches no later request. An entry's
// place is its id modulo the table's size, so nothing is hashed, and only growth allocates.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

namespace leasehold::wire {

template <typename Entry>
class Completions {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  uint32_t submit(Entry entry) {
    if (2 * ++size_ > slots_.size()) grow();
    do {
      ++last_id_;
    } while (last_id_ == 0 || slot_of(last_id_).id != 0);
    slot_of(last_id_) = {last_id_, std::move(entry)};
    return last_id_;
  }

  // Null unless `id` is awaited. It is valid until the next submit().
  Entry* find(uint32_t id) {
    return id != 0 && size_ > 0 && slot_of(id).id == id ? &slot_of(id).entry : nullptr;
  }

  std::optional<Entry> complete(uint32_t id) {
    Entry* const entry = find(id);
    if (entry == nullptr) return std::nullopt;
    slot_of(id).id = 0;
    --size_;
    return std::move(*entry);
  }

  // Calls `found(id, entry)`, newest first, until that gives true. It may complete entries.
  template <typename Found>
  Entry* find_if(Found found) {
    for (uint32_t back = 0; back < slots_.size() && size_ > 0; ++back) {
      Slot& slot = slot_of(last_id_ - back);
      if (slot.id != 0 && found(uint32_t{slot.id}, slot.entry)) return &slot.entry;
    }
    return nullptr;
  }

  template <typename Visit>
  void for_each(Visit visit) {
    find_if([&](uint32_t id, Entry& entry) {
      visit(id, entry);
      return false;
    });
  }

  void trim() {
    if (empty()) slots_ = std::vector<Slot>();
  }

 private:
  struct Slot {
    uint32_t id = 0;
    Entry entry{};
  };

  Slot& slot_of(uint32_t id) { return slots_[id & (slots_.size() - 1)]; }

  // Ids that differ modulo a size also differ modulo twice that.
  void grow() {
    std::vector<Slot> old(std::max<size_t>(2 * slots_.size(), 4));
    old.swap(slots_);
    for (Slot& slot : old) {
      if (slot.id != 0) slot_of(slot.id) = std::move(slot);
    }
  }

  std::vector<Slot> slots_;  // A power of two, at most half full.
  size_t size_ = 0;
  uint32_t last_id_ = 0;
};

}  // namespace leasehold::wire
