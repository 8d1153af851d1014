// Finds the pending operations of one shard by key, and by the id of the message in flight.
//
// Invariant: it has exactly the entries of its partitions' lists, and at most one for each key.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "replication/operation.h"

namespace leasehold::replication {

class PendingIndex {
 public:
  using Entry = std::list<Pending>::iterator;

  void add(Entry entry) { LH_CHECK(by_key_.emplace(entry->key(), entry).second); }

  void remove(Entry entry) {
    LH_CHECK(by_key_.erase(entry->key()) == 1);
    forget_attempt(entry);
  }

  // Call these when an attempt has been given an id, and before that id changes.
  void note_attempt(Entry entry) {
    if (entry->attempt.id != 0) by_attempt_[entry->attempt.id] = entry;
  }
  void forget_attempt(Entry entry) { by_attempt_.erase(entry->attempt.id); }

  size_t size() const { return by_key_.size(); }

  Pending* find(const Key& key) const {
    const auto found = by_key_.find(key);
    return found == by_key_.end() ? nullptr : &*found->second;
  }

  std::optional<Entry> awaiting(uint32_t attempt) const {
    const auto found = by_attempt_.find(attempt);
    return found == by_attempt_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  struct Hash {
    size_t operator()(const Key& key) const { return absl::Hash<uint64_t>()(key.hash); }
  };
  struct Equal {
    bool operator()(const Key& a, const Key& b) const { return a.text == b.text; }
  };

  absl::flat_hash_map<Key, Entry, Hash, Equal> by_key_;
  absl::flat_hash_map<uint32_t, Entry> by_attempt_;
};

}  // namespace leasehold::replication
