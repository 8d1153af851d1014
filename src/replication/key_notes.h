// A set of keys and prefixes for each partition of one shard, in memory.
//
// Invariant: a partition's set covers each key that was added, and each under a prefix that was. It
// keeps 64 bits of a strong hash for each, and so covers no other.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <bitset>
#include <map>

#include "store/store.h"
#include "wire/prefix_mark.h"

namespace leasehold::replication {

class KeyNotes {
 public:
  static uint64_t hash_of(const Key& key) { return strong_hash(key.text, 0); }

  // These say whether it is new.
  bool add(PartitionId id, uint64_t hash);
  bool add(PartitionId id, const wire::PrefixMark& prefix);
  void clear(PartitionId id);

  bool has(PartitionId id, uint64_t hash) const;
  bool covers(PartitionId id, const Key& key) const;
  bool covers_all_under(PartitionId id, std::string_view prefix) const;
  uint64_t bytes() const { return bytes_; }

 private:
  using Partitions = std::bitset<kAllPartitions / store::kShards>;

  absl::flat_hash_map<PartitionId, absl::flat_hash_set<uint64_t>> keys_;
  // By how they are hashed, and then by hash. Most prefixes are added for many partitions.
  std::map<std::tuple<uint32_t, Term, bool>, absl::flat_hash_map<uint64_t, Partitions>> prefixes_;
  uint64_t bytes_ = 0;
};

}  // namespace leasehold::replication
