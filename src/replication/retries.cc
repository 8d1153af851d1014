#include "replication/retries.h"

#include "base/probe.h"
#include "replication/admission.h"
#include "replication/checks.h"

namespace leasehold::replication {
namespace {

using store::Object;

// The clock passes a smaller lead within a tenth of a second.
constexpr Version kLeadOfABusyPartition = 4096;

Version version_by_clock(const Locked& at) {
  return first_version(at.role().term) + at.replica.ticks();
}

// Clients take it for their floor, so it keeps to the clock however far ahead the versions are.
void raise_fence(const Locked& at, uint64_t id) {
  at.replica.next_version(at);
  Version& height = at.partition.highest_floor;
  height = std::max(height, version_by_clock(at)) + 1;
  at.partition.fence.raise(id, height, at.shard.now());
}

// Whether a write with that floor may have taken effect, and have left the log since.
bool is_beyond_the_log(const Locked& at, Version floor) {
  return at.partition.floors.version_at(floor) < at.horizon();
}

// Whether the partition has been without a complete copy since that version. Only this raises the
// horizon to the start of a term on a copy whose log still counts.
bool is_from_before_a_merge(const Locked& at, Version version) {
  const Version horizon = at.horizon();
  return !at.replica.alone() && version < horizon && horizon % first_version(1) == 0;
}

// The chain may have changed since a write was done here, and none is acknowledged on too few
// nodes. So the write, or what has replaced it, goes down the chain again.
Verdict repeat(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const Object held = at.shard.find(pending.key());
  if (op.kind == Kind::kPut && at.shard.readable(held) && held.version() == op.version) {
    op.if_absent = false;
    at.pin(pending, held);
    return std::nullopt;
  }
  // It may never have left this copy. Another chain may then have recorded a miss of a put's key,
  // or have told another remove that it had found the value.
  const Object merged = at.find(pending.key());
  if (is_from_before_a_merge(at, op.version) &&
      !(op.kind == Kind::kRemove && merged && merged.version() == op.version)) {
    LH_PROBE("chain.retry_outlived_by_a_merge");
    return Status::kTooOld;
  }
  if (!at.role().may_fall_back) return Status::kOk;
  const Object entry = at.find(pending.key());
  if (!entry && at.role().incomplete()) return Status::kTooOld;
  if (!at.shard.readable(entry)) return pass_on_absence(at, pending);
  if (!at.in_doubt(entry)) return Status::kOk;
  confirm(at, pending.key());
  return Status::kBusy;
}

// A write that has its version already comes before any that follows.
Status fence_off(const Locked& at, const wire::Recall& write) {
  if (at.role().term != write.term || !at.role().is_head()) return Status::kWrongNode;
  if (at.replica.logged(at, write.id) != 0) return Status::kOk;
  // A client whose clock has stepped gives floors from this node's future, which no fence stops
  // yet.
  if (write.last_floor > at.replica.newest_version(at)) return Status::kBusy;
  at.partition.highest_floor = std::max(at.partition.highest_floor, write.last_floor);
  raise_fence(at, write.id);
  return Status::kOk;
}

}  // namespace

Verdict give_version(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  Replica& replica = at.replica;
  op.sending = Sending::kFirst;
  // A floor from this node's future came from an earlier process, and would pass any fence.
  const Version fence = at.partition.fence.height_for(op.id, at.shard.now());
  if (op.floor < fence || op.floor > replica.newest_version(at)) {
    op.version = fence;
    return Status::kStale;
  }
  at.partition.highest_floor = std::max(at.partition.highest_floor, op.floor);
  if (op.first_floor != 0) {
    raise_fence(at, op.id);
    op.version = replica.logged(at, op.id);
    if (op.version != 0) {
      LH_PROBE("chain.retry_found_done");
      op.note_resent();
      return repeat(at, pending);
    }
    const bool blind = op.kind == Kind::kRemove && replica.logged(at, blind_id(op.id)) != 0;
    if (blind || is_beyond_the_log(at, op.first_floor)) {
      LH_PROBE("chain.retry_too_old");
      return Status::kTooOld;
    }
  }
  if (op.up_to != 0) {
    const Object entry = at.find(pending.key());
    if (!entry && at.role().incomplete()) return Status::kUnknown;
    if (at.shard.readable(entry) && entry.version() > op.up_to) return Status::kExists;
  }
  op.version = replica.next_version(at);
  if (op.version > version_by_clock(at) + kLeadOfABusyPartition)
    op.highest_floor = at.partition.highest_floor;
  return std::nullopt;
}

// A floor below the horizon would make a retry too old. Pieces went to the chain of their own term.
void carry_forward(const Locked& at, Upload& write) {
  Operation& op = write.op;
  if (op.term >= at.role().term || op.term < at.partition.head_since || op.first_floor != 0 ||
      op.origin != Origin::kClient || is_beyond_the_log(at, op.floor))
    return;
  LH_PROBE("chain.write_carried_forward");
  op.term = at.role().term;
  write.in_pieces = false;
  op.deposited = wire::Deposited::kNo;
}

// In a whole partition, what is settled here is on every copy, and nothing is staged elsewhere.
std::pair<Status, Version> recall(const Locked& at, const wire::Recall& write) {
  const Role& role = at.role();
  if (write.first_floor == 0) return {fence_off(at, write), 0};
  if (role.term != write.term || !at.answers_reads()) return {Status::kWrongNode, 0};
  if (at.pending_for(Key(write.key)) != nullptr) return {Status::kBusy, 0};
  if (role.incomplete() || at.replica.logged(at, blind_id(write.id)) != 0)
    return {Status::kTooOld, 0};
  const Version version = at.replica.logged(at, write.id);
  if (version == 0 && is_beyond_the_log(at, write.first_floor))
    return {Status::kTooOld, recent_writes(at).encode()};
  if (!role.enough_copies || role.filled_others != role.others.size() || role.may_fall_back)
    return {Status::kBusy, 0};  // It will be able to tell.
  if (version != 0 && is_from_before_a_merge(at, version)) return {Status::kTooOld, 0};
  if (version != 0) {
    LH_PROBE("chain.recalled_as_done");
    return {Status::kOk, version};
  }
  LH_PROBE("chain.recalled_as_undone");
  return {Status::kAbsent, 0};
}

Verdict pass_on_absence(const Locked& at, Pending& pending) {
  LH_PROBE("chain.absence_passed_on");
  if (!at.shard.remove(pending.key(), pending.op.version, 0)) return Status::kBusy;
  pending.op.kind = Kind::kRemove;
  return std::nullopt;
}

}  // namespace leasehold::replication
