#include "replication/fills.h"

#include <absl/container/inlined_vector.h>

#include "base/probe.h"
#include "replication/continuity.h"
#include "replication/messages.h"
#include "replication/owed_counts.h"
#include "replication/range_tombstones.h"
#include "replication/read_counts.h"
#include "replication/read_notes.h"
#include "replication/stuck_merges.h"

namespace leasehold::replication {
namespace {

using store::Object;

constexpr size_t kFetchedTogether = 32;

// Repair never overrides what the chain has written since. In a merge, a value loses to its own
// tombstone, on which a miss may rest.
bool is_superseded(const Locked& at, const Operation& op, Object entry) {
  const Role& role = at.role();
  if (!entry || role.voids(entry.version())) return false;
  if (op.origin == Origin::kFill) return entry.version() > op.version && !at.is_old(entry);
  if (role.merging == 0) return true;
  return op.kind == Kind::kRemove ? entry.version() > op.version : entry.version() >= op.version;
}

// The last layer of a merge may have more tombstones than the head has slots.
bool removes_nothing(const Locked& at, const Pending& remove) {
  return remove.op.kind == Kind::kRemove && at.role().layers.count == 1 &&
         at.role().given_up_in() == 0 && remove.op.term == at.role().term &&
         !at.shard.find(remove.key()) && !is_page_key(remove.op.key) &&
         !is_note_key(remove.op.key) && !is_mark_key(remove.op.key);
}

// Answers come in the order of the fills, by when their values have left the cache.
void prefetch_next_fills(const Locked& at) {
  absl::InlinedVector<Object, kFetchedTogether> values;
  size_t left = kFetchedTogether;
  for (const Pending& each : at.partition.pending) {
    if (left-- == 0) break;
    prefetch_to_write(&each, sizeof each);
    if (each.hold == Hold::kPinned) values.push_back(each.object);
  }
  at.shard.prefetch_for_pins(values);
}

bool holds_already(const Locked& at, const Operation& op, const Key& key) {
  const Object entry = at.shard.find(key);
  return at.shard.readable(entry) && entry.version() == op.version;
}

}  // namespace

// Sends the key's present state, whatever that is by now.
Verdict begin_fill(const Locked& at, Pending& pending) {
  const Object entry = at.shard.find(pending.key());
  if (!entry || at.role().voids(entry.version())) return Status::kOk;
  if (entry.state() == store::State::kTombstone && is_note_key(entry.key()) &&
      !ReadNote::in(entry.key()))
    return Status::kOk;
  Operation& op = pending.op;
  op.version = entry.version();
  if (!at.shard.readable(entry) || at.is_void(entry)) {
    op.kind = Kind::kRemove;
    return std::nullopt;
  }
  op.sending = entry.confirmed() ? Sending::kFirst : Sending::kResent;
  if (op.kind == Kind::kPut) {
    at.pin(pending, entry);
    op.size = entry.size();
  } else {
    pending.result = Status::kAbsent;  // So that the joiner's answer stands.
    op.tally = entry.tally();
    op.may_be_declined = predates_old_copies(at, entry);
    op.retention.reads = entry.counted() ? entry.terms().reads : 0;
  }
  return std::nullopt;
}

void finish_fill(const Locked& at, Pending& pending, Status status) {
  const Operation& op = pending.op;
  RepairJob& job = at.partition.repair;
  LH_CHECK(job.outstanding-- > 0);
  if (job.outstanding % kFetchedTogether == 0) prefetch_next_fills(at);
  if (pending.object) {
    at.unpin(pending);
    if (op.damaged && is_evictable(op.retention)) {
      at.shard.report_eviction(op.key, op.version);
      at.shard.remove(pending.key(), op.version, 0);
    }
  }
  if (op.term != at.role().term) return;
  job.answers.note(pending.attempt, at.shard.now());
  report_restore(at, pending.key(), op.version, status);
  if (!took_effect(status)) {
    job.keys.emplace_back(op.key);
    if (!refused(status)) return;
    LH_PROBE("repair.no_room");
    job.wait_for_room(at.shard.now());
  } else if (op.kind != Kind::kOffer) {
    if (at.shard.now() >= job.paused_until) job.probing = false;
    ++at.shard.counters()[store::kRepairObjects];
    at.shard.counters()[store::kRepairBytes] += op.size;
  } else if (status == Status::kAbsent) {
    job.wanted.emplace_back(op.key);
  }
}

// A joiner that holds the value already needs only the reads that it has missed.
Status answer_offer(const Locked& at, const Operation& offer, const Key& key) {
  if (offer.may_be_declined && !at.shard.readable(at.shard.find(key)) &&
      has_evicted_before(at, offer.version)) {
    LH_PROBE("repair.evicted_value_declined");
    at.shard.report_eviction(key.text, offer.version);
    return Status::kOk;
  }
  if (!holds_already(at, offer, key)) {
    if (offer.retention.reads > 0) recover_last_read(at, key.text, offer.version);
    return Status::kAbsent;
  }
  const Object entry = at.shard.find(key);
  LH_PROBE("chain.old_value_kept");
  if (entry.counted() && !adopt_tally(at, entry, offer.tally)) return Status::kFull;
  if (!offer.resent()) entry.confirm();
  return Status::kOk;
}

Verdict screen_fill(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  if (pending.origin == Origin::kRestore) {
    // A late frame must bring nothing that a listing has since done without.
    if (at.role().stranded()) return Status::kBusy;
    if (removes_nothing(at, pending)) return Status::kOk;
    if (const Verdict verdict = apply_range_tombstones(at, pending)) return verdict;
  }
  if (op.kind == Kind::kPut && op.retention.reads > 0) add_noted_reads(at, pending);
  if (is_superseded(at, op, at.shard.find(pending.key()))) {
    LH_PROBE("chain.repair_superseded");
    return merge_tally(at, pending);
  }
  if (needs_no_tombstone(at, pending) && op.kind == Kind::kRemove) return Status::kOk;
  if (op.origin == Origin::kFill && op.kind == Kind::kPut && !is_evictable(op.retention) &&
      !at.replica.has_room_for_fill(at, op) && !holds_already(at, op, pending.key())) {
    LH_PROBE("repair.headroom_kept");
    return Status::kFull;
  }
  pending.confirmed = !op.resent();
  op.note_resent();
  return std::nullopt;
}

bool needs_no_tombstone(const Locked& at, const Pending& pending) {
  const Operation& op = pending.op;
  const Role& role = at.role();
  return pending.origin == Origin::kRestore && role.layers.count == 1 && role.merging == 0 &&
         role.absent_before == 0 && op.term == role.term &&
         (op.kind == Kind::kRemove || is_evictable(op.retention));
}

}  // namespace leasehold::replication
