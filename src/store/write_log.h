// The identities of a shard's recent writes, in a ring in the segment, so that a retry takes effect
// once even across a restart. Only retries search it, so they build its index.
//
// Invariant: every write to a partition with a version above its horizon is in the ring.
#pragma once

#include <vector>

#include "segment/memory.h"
#include "store/table.h"

namespace leasehold::store {

// It is logged just before the ids of that value's reads, and under the same version. So while the
// log has it, it has them.
uint64_t id_of_consumption(Version value);

class WriteLog {
 public:
  WriteLog(segment::Memory& memory, uint32_t shard);

  // Undoes the entry of a write that the last process did not finish. A log that fails its check
  // is forgotten, so that no retry of an earlier write is judged by it.
  void recover(const Table& table);

  // Logs a write. If it changes the state of `object`, call end() once it has: a restart in between
  // keeps the entry only if the state had changed. An `id` of 0 is not logged.
  void add(PartitionId partition, uint64_t id, Version version, Object object = {});
  // The same for one that another copy has taken. It is no sign of this copy's progress.
  void add_foreign(PartitionId partition, uint64_t id, Version version, Object object = {});
  // Starts fetching what add() will write.
  void prefetch(PartitionId partition) const {
    prefetch_to_write(&state_);
    prefetch_to_write(&partitions_[partition]);
    prefetch_to_write(likely_next_);
  }
  void end() { state_.intent.store(0, std::memory_order_release); }
  // Takes back the write that staged `object`, and marks its slot free, as one step.
  void take_back(PartitionId partition, uint64_t id, Object object);

  // Forgets every write, and leaves the horizons to the caller.
  void clear();
  // Forgets those of the first `count` entries that are below `version`, but for own_ids().
  void drop_older(PartitionId partition, Version version, uint64_t count);

  uint64_t added() const { return state_.log_next.load(std::memory_order_relaxed); }
  uint64_t capacity() const { return entries_.size(); }
  // The version of that write, or 0.
  Version find(PartitionId partition, uint64_t id) const;
  // The versions that were logged with themselves as the id, in rising order.
  std::vector<Version> own_ids(PartitionId partition) const;
  // The writes with that version, each as the part of its id that is kept.
  std::vector<uint64_t> ids_with(PartitionId partition, Version version) const;
  // Finds the next run of the partition's entries that share a version. It looks at those after the
  // first `cursor`, which it advances, and gives 0 if none begins among the first `end`.
  Version next_run(PartitionId partition, uint64_t& cursor, uint64_t end,
                   std::vector<uint64_t>& ids) const;
  static uint64_t kept_of(uint64_t id) { return id * kPartitions / kPartitions; }

 private:
  // The partition takes the place of the identity's low bits.
  struct Entry {
    std::atomic<uint64_t> tag;
    Version version;
  };
  static_assert(sizeof(Entry) == segment::kLogEntrySize);

  // A single partition is written as an ordinary one of the next shard, which this log never has.
  static uint64_t tag_of(PartitionId partition, uint64_t id) {
    return id * kPartitions + (partition + partition / kPartitions) % kPartitions;
  }
  PartitionId partition_in(uint64_t tag) const {
    return shard_of(tag % kPartitions) == shard_ ? tag % kPartitions
                                                 : kPartitions + (tag - 1) % kPartitions;
  }
  // Chains of the entries whose tags hash alike, newest first. Entries are numbered from 1 as they
  // are added, so one that the ring has passed ends its chain, and nothing is ever unlinked.
  struct Chains {
    uint64_t& newest_like(uint64_t tag) {
      return newest[(tag * 0x9e3779b97f4a7c15 >> 32) * newest.size() >> 32];
    }

    uint64_t linked = 0;  // Up to this entry.
    std::vector<uint64_t> newest;
    std::vector<uint32_t> steps;  // For each place in the ring, how far back the next entry is.
  };

  Entry* search(uint64_t tag) const;
  void link_entries(uint64_t after, uint64_t last) const;
  static uint32_t sum_of(uint64_t tag, Version version) {
    return tag == 0 ? 0 : Check::sum(0, tag, version);
  }
  template <typename Change>
  void change(Change make) {
    state_.log_check.during([&] {
      make();
      return sum_ ^ Check::sum(state_.log_next.load(std::memory_order_relaxed));
    });
  }
  std::span<Entry> used() const {
    return entries_.first(std::min<uint64_t>(state_.log_next, entries_.size()));
  }
  void erase(Entry& entry);
  void intend(const Entry& entry, Object object, State undone);

  uint32_t shard_;
  ByPartition<PartitionState> partitions_;
  ShardState& state_;
  std::span<Entry> entries_;
  const Entry* likely_next_ = nullptr;
  uint32_t sum_ = 0;  // The exclusive or of those of the entries that are in use.
  mutable Chains chains_;
};

}  // namespace leasehold::store
