// Finds one shard's live objects by a prefix of their keys. The keys are cut into ranges, and each
// range has a bucket of up to 64 slots in no order. So a put compares its key with a few bounds and
// with no stored key, and a search reads stored keys only in the two buckets at its ends.
//
// New objects gather in a bucket that has no range, and go to their own once it is full. So the
// tree is brought into the cache once for many puts, and an object that soon leaves never enters
// it.
//
// So that a restart need not wait for it, it takes in the recovered slots a few at a time. Until it
// has them all, it rules nothing out.
//
// Invariant: the ranges cover every key, and an object that is not new is in its range's bucket.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <bit>
#include <bitset>
#include <vector>

#include "store/mender.h"

namespace leasehold::store {

inline constexpr size_t kOwnPartitions = kAllPartitions / kShards;  // Of one shard.

// Partitions are numbered within the shard here.
class PrefixIndex {
 public:
  using Partitions = std::bitset<kOwnPartitions>;

  PrefixIndex(const Table& table, Mender& mender);

  // No two objects may have the same key.
  void insert(Object object, size_t partition);
  void erase(Object object);

  // These start fetching what those two will write. The last reads what the first fetches.
  void prefetch_entry(uint32_t id) const {
    prefetch_to_write(offset_by(entry_of_.data(), id * sizeof(uint32_t)));
  }
  void prefetch_for_insert() const { prefetch_to_write(&buckets_[kNew], sizeof(Bucket)); }
  void prefetch_for_erase(uint32_t id) const {
    if (id < entry_of_.size()) prefetch_to_write(&buckets_[entry_of_[id] / kEntries]);
  }

  // Leaves out every slot that has been used, until next_skipped() has given it.
  void skip_all() { skipped_ = table_.slots_used(); }
  // The caller must insert that slot's object, if it has one that belongs here.
  std::optional<uint32_t> next_skipped() {
    return skipped_ > 0 ? std::optional(--skipped_) : std::nullopt;
  }

  Partitions partitions_with(std::string_view prefix) const;
  // The slots of a partition's matches, unless there may be more than `most`.
  std::optional<std::vector<uint32_t>> find(std::string_view prefix, size_t partition,
                                            size_t most) const;
  uint64_t bytes() const;

 private:
  static constexpr uint32_t kEntries = 64;
  static constexpr uint32_t kNew = 0;  // The bucket that has no range.

  struct Bucket {
    int size() const { return std::popcount(used); }
    bool is_full() const { return used == UINT64_MAX; }

    uint64_t used = 0;  // A bit for each entry.
    std::array<uint8_t, kEntries> partitions;
    std::array<uint32_t, kEntries> ids;
  };
  static_assert(kOwnPartitions <= UINT8_MAX + 1);

  // The least key of a range. Most fit in the tree's own nodes.
  struct Bound : absl::InlinedVector<char, 24> {
    explicit Bound(std::string_view key) : InlinedVector(key.begin(), key.end()) {}
    operator std::string_view() const { return {data(), size()}; }  // NOLINT(*-explicit-*)
  };
  struct InOrder {
    using is_transparent = void;
    bool operator()(std::string_view a, std::string_view b) const { return a < b; }
  };
  using Ranges = absl::btree_map<Bound, uint32_t, InOrder>;  // To the number of a bucket.

  // Shows `visit` each bucket that may have matches until it gives false, and whether all match.
  void walk(std::string_view prefix, absl::FunctionRef<bool(const Bucket&, bool)> visit) const;
  Ranges::const_iterator range_of(std::string_view key) const {
    return std::prev(ranges_.upper_bound(key));
  }
  std::string_view key_of(uint32_t id) const { return mender_.check(table_.at(id)); }
  void add(uint32_t bucket, uint32_t id, uint8_t partition);
  void move(uint32_t from, int entry, uint32_t to);
  void prefetch_keys(const Bucket& bucket) const;
  void prefetch_for_moves(const Bucket& full) const;
  void sort_new();
  void split(uint32_t bucket);
  bool merge_with_previous(Ranges::const_iterator range);

  const Table& table_;
  Mender& mender_;
  uint32_t skipped_ = 0;  // Slots below this are left out.
  Ranges ranges_;
  std::vector<Bucket> buckets_;
  std::vector<uint32_t> spare_buckets_;
  std::vector<uint32_t> entry_of_;  // For each slot: its bucket times kEntries, plus its entry.
  uint64_t bound_bytes_ = 0;
};

}  // namespace leasehold::store
