// What a segment remembers besides its objects. All zeros is the state of a new segment.
#pragma once

#include <array>
#include <atomic>

#include "base/key.h"
#include "leasehold/result.h"
#include "segment/memory.h"
#include "store/check.h"
#include "store/damage.h"
#include "store/object.h"

namespace leasehold::store {

using segment::kShards;

constexpr uint32_t shard_of(PartitionId partition) { return partition % kShards; }

struct alignas(64) ShardState {
  std::atomic<uint64_t> slots_used;  // High-water marks. Pages below them are reserved.
  std::atomic<uint64_t> heap_used;
  std::atomic<uint64_t> log_next;
  // While this is set, a restart erases log entry `intent_entry` if slot `intent - 1` is in state
  // `intent_undone`. That makes a write and its log entry one step.
  std::atomic<uint64_t> intent;
  uint64_t intent_entry;
  State intent_undone;
  std::atomic<uint32_t> table_format;  // 0 while any slot may still be in format 1.
  std::atomic<uint32_t> terms_format;  // 0 while any Terms::ended may still be a count of grants.
  Check log_check;
};
static_assert(sizeof(ShardState) == 64);

struct PartitionState {
  // The horizon of a state that says nothing. Zeros would pass their check, so they are damage.
  static constexpr Version kBlank = 1;
  static constexpr uint32_t kTermLimit = 1 << 20;
  static constexpr uint32_t kLongestOffset = UINT32_MAX / kTermLimit - 1;

  // Every change goes through this.
  template <typename Change>
  void change(Change make) {
    verify();
    check.during([&] {
      if (is_blank()) horizon = 0;
      make();
      if (is_zeros()) horizon = kBlank;
      return sum();
    });
  }
  void raise_last_version(Version version) {
    if (version > last_version) change([&] { last_version = version; });
  }
  void raise_horizon(Version version) {
    if (version > horizon) change([&] { horizon = version; });
  }
  // The term in which this copy began, or 0 while it is void.
  uint32_t since() const { return terms.load(std::memory_order_relaxed) % kTermLimit; }
  // The log lacks other copies' writes of the terms before this one.
  uint32_t whole_from() const {
    const uint32_t offset = terms.load(std::memory_order_relaxed) / kTermLimit;
    return offset == 0 ? 0 : since() + offset - 1;
  }
  // `whole_from` is 0, or up to kLongestOffset terms after `term`.
  void set_since(uint32_t term, uint32_t whole_from = 0) {
    const uint32_t offset = whole_from == 0 ? 0 : whole_from - term + 1;
    change([&] { terms.store(term + offset * kTermLimit, std::memory_order_relaxed); });
  }
  void verify() const {
    if (is_zeros() || !check.accepts(sum()))
      exit_for_damage("the state of a partition, last at version", last_version);
  }
  bool is_blank() const { return last_version == 0 && horizon == kBlank && terms == 0; }
  bool is_zeros() const { return last_version == 0 && horizon == 0 && terms == 0; }
  uint32_t sum() const {
    return Check::sum(last_version, horizon, terms.load(std::memory_order_relaxed));
  }

  Version last_version;
  Version horizon;              // The write log may have forgotten writes up to this version.
  std::atomic<uint32_t> terms;  // 20 bits of since(), and above them an offset for whole_from().
  Check check;
};
static_assert(sizeof(PartitionState) == 24);

// It is replaced in one store, once the entry that it adds is whole.
struct alignas(8) LogEnd {
  uint32_t entries;
  uint32_t check;  // Their CRC-32C.
};

// Which record of replication/continuity.h a partition has. Any other value is none, and no flipped
// bit makes one of another.
enum class RecordKind : uint8_t {
  kNone = 0,
  kWhole = 0xa5,
  kWholeWithNotes = 0x3c,
  kStandIn = 0x5a,
  kStandInWithNotes = 0xc3,
};

struct NodeState {
  // Checks what the last process left, and gives checks to a segment from before there were any.
  Result<> verify();
  bool zeros_pass_its_checks() const { return has_checks.accepts(Check::sum(1)); }  // Until that.
  void set_keys_of(uint64_t new_cluster, Hashing new_hashing);
  void set_clock_offset(int64_t offset);
  // A single partition has none: no other copy could have what it lacks.
  RecordKind record_of(PartitionId id) const {
    return is_single(id) ? RecordKind::kNone : records[shard_of(id)][id / kShards].load();
  }
  void set_record(PartitionId id, RecordKind kind);
  // It may have lost an entry, and neither the map nor an operator has taken note of that.
  bool is_damaged(uint32_t shard) const { return damaged[shard] != 0; }
  void set_damaged(uint32_t shard, bool is);

  uint64_t cluster;      // The cluster that the objects belong to, or 0.
  int64_t longest_span;  // The longest that any process has let a lease run, in nanoseconds.
  std::array<ShardState, kShards> shards;
  std::array<PartitionState, kPartitions> partitions;
  std::atomic<Hashing> hashing;  // By which its keys are in their partitions.
  int64_t clock_offset;  // See SegmentClock. In nanoseconds and odd, or 0 until it is known.
  Check keys_check;      // Of `cluster` and `hashing`.
  Check clock_check;
  Check has_checks;  // Its sum is 0 until all the others are right.
  // By shard, and then by partition.
  using Records = std::array<std::atomic<RecordKind>, kPartitions / kShards>;
  alignas(64) std::array<Records, kShards> records;
  std::array<std::atomic<uint8_t>, kPartitions> unbriefed;  // See queue/briefings.h.
  std::array<std::atomic<uint8_t>, kShards> damaged;
  // See queue/saved_counts.h for these two.
  std::array<std::atomic<uint8_t>, kPartitions> highest_deliveries;
  std::array<std::atomic<uint64_t>, 1024> named_deliveries;
  // See SegmentClock. Both are 0 until they are known.
  int64_t last_time;
  int64_t lead_over_running;
  Check last_time_check;
  std::atomic<LogEnd> note_log;           // See replication/note_log.h.
  std::atomic<uint64_t> accepted_losses;  // Of partitions, by `recover` on a node with no etcd.
  // While it is 0, the place of the single partitions' state may hold an earlier release's notes.
  std::atomic<uint64_t> has_single_state;
};
static_assert(sizeof(NodeState) <= segment::kStateSize);

// One of a NodeState's arrays, for every partition. The single ones have a second NodeState, in
// which only these arrays count.
template <typename T>
class ByPartition {
 public:
  using Part = std::array<T, kPartitions>;

  ByPartition(Part& ordinary, Part& singles) : parts_{&ordinary, &singles} {}
  T& operator[](PartitionId id) const { return (*parts_[id / kPartitions])[id % kPartitions]; }

 private:
  std::array<Part*, 2> parts_;
};

inline NodeState& single_state_in(segment::Memory& memory) {
  return *memory.at<NodeState>(memory.geometry().single_state_offset());
}
inline ByPartition<PartitionState> partition_states_in(segment::Memory& memory) {
  return {memory.at<NodeState>(segment::kStateOffset)->partitions,
          single_state_in(memory).partitions};
}
// Makes that state, or checks it. Its damage is noted in the first.
Result<> open_single_state(segment::Memory& memory);

}  // namespace leasehold::store
