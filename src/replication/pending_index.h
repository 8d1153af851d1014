// Finds the pending operations of one shard by key, and by the id of the message in flight.
//
// Invariant: a key has at most one. The tables have every entry of the partitions' lists, except
// one that came to an empty list, and is therefore its first. That is the usual case.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "replication/operation.h"

namespace leasehold::replication {

class PendingIndex {
 public:
  using List = PendingList;
  using Entry = List::iterator;

  // It has just been added to the end of `list`.
  void add(const List& list, Entry entry) {
    ++size_;
    entry->indexed = list.size() > 1;
    if (entry->indexed)
      LH_CHECK(!has_key(list.front(), entry->key()) && by_key_.emplace(entry->key(), entry).second);
  }

  void remove(Entry entry) {
    --size_;
    if (entry->indexed) LH_CHECK(by_key_.erase(entry->key()) == 1);
    forget_attempt(entry);
  }

  // Call these when an attempt has been given an id, and before that id changes.
  void note_attempt(Entry entry) {
    if (entry->indexed && entry->attempt.id != 0) by_attempt_[entry->attempt.id] = entry;
  }
  void forget_attempt(Entry entry) {
    if (entry->indexed) by_attempt_.erase(entry->attempt.id);
  }

  size_t size() const { return size_; }

  Pending* find(List& list, const Key& key) const {
    if (list.empty()) return nullptr;
    if (has_key(list.front(), key)) return &list.front();
    if (list.size() == 1) return nullptr;
    const auto found = by_key_.find(key);
    return found == by_key_.end() ? nullptr : &*found->second;
  }

  std::optional<Entry> awaiting(List& list, uint32_t attempt) const {
    if (list.empty() || attempt == 0) return std::nullopt;
    if (list.front().attempt.id == attempt) return list.begin();
    const auto found = by_attempt_.find(attempt);
    return found == by_attempt_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  // Keys can be made to share their own hash.
  struct Hash {
    size_t operator()(const Key& key) const { return absl::Hash<std::string_view>()(key.text); }
  };
  struct Equal {
    bool operator()(const Key& a, const Key& b) const { return a.text == b.text; }
  };

  static bool has_key(const Pending& pending, const Key& key) {
    return pending.hash == key.hash && pending.key().text == key.text;
  }

  size_t size_ = 0;
  absl::flat_hash_map<Key, Entry, Hash, Equal> by_key_;
  absl::flat_hash_map<uint32_t, Entry> by_attempt_;
};

}  // namespace leasehold::replication
