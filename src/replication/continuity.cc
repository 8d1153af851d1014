#include "replication/continuity.h"

namespace leasehold::replication {
namespace {

using store::Object;

constexpr double kNearlyFull = 15.0 / 16;

bool is_intact(const Role& role) {
  return role.in_chain() && !role.joining() && !role.has_past_holders;
}

// Without a margin, the chain keeps no tombstones. A plain restore brings none.
bool may_continue(const Role& role) {
  const bool is_whole = role.holding == Holding::kLayer || role.holding >= Holding::kWholeCopy;
  const bool is_restored = role.duty != Duty::kNone && role.incomplete() && role.merging == 0;
  return is_whole && !is_restored && (role.may_fall_back || !role.has_past_holders);
}

// Other copies' tombstones stand for the misses that they have been asked about. See misses.h.
Version needs_no_tombstone_below(const Partition& partition) {
  const Continuity& continuity = partition.continuity;
  const Role& role = partition.role;
  return continuity.unbroken && continuity.was_intact && role.is_head() && !role.incomplete()
             ? continuity.missed_from
             : 0;
}

void save(store::Shard& shard, store::NodeState& state, PartitionId id,
          const Partition& partition) {
  state.set_unbroken(id, partition.continuity.unbroken && partition.pending.empty());
  shard.evict_without_trace(id, needs_no_tombstone_below(partition));
}

void save(const Locked& at) { save(at.shard, at.replica.store().state(), at.id, at.partition); }

// A remove shows at once, whatever the next copy then says.
bool may_have_written(const Operation& op, Status status) {
  if (op.kind == Kind::kCheck || op.kind == Kind::kOffer) return false;
  return op.kind == Kind::kRemove ? status != Status::kStale
                                  : took_effect(status) || status == Status::kUnsure;
}

bool has_left_an_entry(const Locked& at, const Key& key) {
  return at.role().missed_writes() && at.shard.find(key) && !is_page_key(key.text) &&
         !wire::PrefixMark::in(key.text);
}

}  // namespace

void review_continuity(store::Shard& shard, store::NodeState& state, PartitionId id,
                       Partition& partition) {
  Continuity& continuity = partition.continuity;
  if (is_intact(partition.role)) {
    continuity = {.unbroken = true, .was_intact = true};
  } else if (!may_continue(partition.role) && std::exchange(continuity.unbroken, false)) {
    continuity.had_up_to = state.partitions[id].last_version;
  }
  if (partition.role.since == 0) continuity = {};
  save(shard, state, id, partition);
}

void break_continuity(const Locked& at) {
  if (is_intact(at.role())) return;
  at.partition.continuity.unbroken = false;
  save(at);
}

void begin_operation(const Locked& at) {
  if (at.partition.continuity.unbroken) at.replica.store().state().set_unbroken(at.id, false);
}

void end_operation(const Locked& at, const Pending& operation, Status status) {
  Continuity& continuity = at.partition.continuity;
  if (!is_intact(at.role()) && !operation.repair && may_have_written(operation.op, status)) {
    if (operation.op.kind == Kind::kPut)
      continuity.missed_from = std::min(continuity.missed_from, operation.op.version);
    if (!has_left_an_entry(at, operation.key())) return break_continuity(at);
  }
  if (continuity.unbroken) save(at);
}

bool was_only_evicted(const Locked& at, const Key& key) {
  return at.partition.continuity.unbroken && !at.shard.find(key);
}

bool may_outlast_the_heads(const Locked& at, Object value) {
  return value.is_plain() && value.confirmed() && !at.is_void(value);
}

bool predates_old_copies(const Locked& at, Object value) {
  return value.is_plain() && value.confirmed() &&
         value.version() < at.partition.continuity.missed_from;
}

// A node with room to spare takes it, since it costs nothing.
bool has_evicted_before(const Locked& at, Version version) {
  if (version > at.partition.continuity.had_up_to) return false;
  const store::Store& store = at.replica.store();
  const uint64_t taken = store.capacity() - store.usage().free;
  return static_cast<double>(taken) > kNearlyFull * static_cast<double>(store.capacity()) ||
         at.shard.table().share_of(at.shard.counters()[store::kObjects]) > kNearlyFull;
}

}  // namespace leasehold::replication
