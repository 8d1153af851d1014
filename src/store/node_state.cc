#include "store/node_state.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"

namespace leasehold::store {
namespace {

// Its sum was of 1 while a partition's state could be zeros.
constexpr uint32_t kHasChecks = Check::sum(2);
constexpr uint32_t kCheckedTableFormat = 3;  // A segment had its checks before any such table.
constexpr uint8_t kSet = 0xa5;               // No flipped bit makes it of 0.

uint32_t keys_sum(const NodeState& state) {
  return Check::sum(state.cluster, static_cast<uint64_t>(state.hashing.load()));
}

void blank(PartitionState& partition) {
  partition.check.during([&] {
    partition.horizon = PartitionState::kBlank;
    partition.last_version = partition.terms = 0;
    return partition.sum();
  });
}

}  // namespace

// Each check is set afresh, since a kill may have left it open.
Result<> NodeState::verify() {
  const bool checked = !has_checks.accepts(0);
  const bool zeros_are_damage = checked && !zeros_pass_its_checks();
  const auto came_after_checks = [](const ShardState& shard) {
    return shard.table_format == kCheckedTableFormat;
  };
  if (!checked && std::ranges::any_of(shards, came_after_checks))
    return fail(Errc::kInvalidArgument, "the checks of its state are gone");
  const auto holds = [checked](Check& check, uint32_t sum) {
    if (checked && !check.accepts(sum)) return false;
    check.set(sum);
    return true;
  };
  if (!holds(keys_check, keys_sum(*this)) || !holds(clock_check, Check::sum(clock_offset)))
    return fail(Errc::kInvalidArgument, "its cluster, hashing or clock offset fails its check");
  for (PartitionId id = 0; id < kPartitions; ++id) {
    PartitionState& partition = partitions[id];
    // A kill in the middle of a change may leave zeros too.
    if (partition.is_zeros() && (!zeros_are_damage || partition.check.is_suspended()) &&
        holds(partition.check, 0))
      blank(partition);
    if (!partition.is_zeros() && holds(partition.check, partition.sum())) continue;
    set_damaged(shard_of(id), true);
    blank(partition);
  }
  if (!checked) {
    for (ShardState& shard : shards) shard.log_check.suspend();
  }
  has_checks.set(kHasChecks);
  return {};
}

void NodeState::set_keys_of(uint64_t new_cluster, Hashing new_hashing) {
  keys_check.during([&] {
    cluster = new_cluster;
    hashing = new_hashing;
    return keys_sum(*this);
  });
}

void NodeState::set_clock_offset(int64_t offset) {
  clock_check.during([&] { return Check::sum(clock_offset = offset); });
}

// A kill falls between instructions, so only the compiler has to be kept in order.
void NodeState::set_record(PartitionId id, RecordKind kind) {
  if (is_single(id)) return;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  records[shard_of(id)][id / kShards].store(kind, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void NodeState::set_damaged(uint32_t shard, bool is) {
  for (uint32_t id = shard; is && id < kPartitions; id += kShards)
    set_record(id, RecordKind::kNone);
  damaged[shard] = is ? kSet : 0;
}

Result<> open_single_state(segment::Memory& memory) {
  NodeState& first = *memory.at<NodeState>(segment::kStateOffset);
  if (!memory.reserve(memory.geometry().single_state_offset(), segment::kStateSize))
    return fail(Errc::kFull, "its file system has no room for the node's state");
  NodeState& second = single_state_in(memory);
  const bool is_new = first.has_single_state == 0;
  if (is_new) std::memset(static_cast<void*>(&second), 0, sizeof second);
  const bool is_wiped = !is_new && second.zeros_pass_its_checks();
  LH_TRY(second.verify());
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    if (is_wiped || second.is_damaged(shard)) first.set_damaged(shard, true);
    second.damaged[shard] = 0;
  }
  first.has_single_state = UINT64_MAX;
  return {};
}

}  // namespace leasehold::store
