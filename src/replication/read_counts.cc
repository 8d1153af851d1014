#include "replication/read_counts.h"

#include "base/probe.h"
#include "replication/checks.h"
#include "replication/messages.h"
#include "replication/owed_counts.h"

namespace leasehold::replication {
namespace {

using store::Object;
using wire::Tally;

constexpr Duration kTimeToResend = 500ms;  // A reader tries several times in so long.

Object counted_version(const Locked& at, Object entry, Version version) {
  return at.shard.readable(entry) && entry.version() == version && entry.counted() ? entry
                                                                                   : Object{};
}

void store_tally(const Locked& at, Object object, Tally tally, Duration hold) {
  const uint32_t reads = object.terms().reads;
  const uint32_t verified = std::min(tally.verified, reads);
  at.shard.set_tally(
      object, std::min(tally.ended, reads), verified,
      std::clamp(tally.known, verified, std::min(verified + store::kMostUnadded, reads)),
      at.shard.now() + hold, tally.marks);
}

void pass_on_tally(const Locked& at, Operation& count, Object object) {
  count.version = at.replica.next_version(at);
  count.tally = tally_of(object);
  count.counting.hold = object.terms().hold_until() - at.shard.now();
}

// A holder that has said that it will never release has no read to tell of.
bool may_have_had_its_reads(const Locked& at, const Key& key, Object object, uint32_t own_leases) {
  const store::Terms& terms = object.terms();
  const bool all_spent = terms.ended_leases() >= terms.reads &&
                         object.slot().lease.expiry() <= terms.hold_until() + 1ms;
  const Pending* pending = at.pending_for(key);
  const uint64_t queued = pending != nullptr ? pending->behind.size() : 0;
  return (all_spent ? 0 : at.shard.holders(object)) + queued >=
         uint64_t{reads_left(object)} + own_leases;
}

// The object has gone from the head, and must not come back from an old copy.
Verdict count_on_nothing(const Locked& at, Pending& pending, Object entry) {
  Operation& op = pending.op;
  if (!entry && at.role().incomplete()) {
    expect_counts(at.partition, op.counting.of, at.shard.now());
    return Status::kUnknown;
  }
  if (!at.role().may_fall_back || op.id == 0) return Status::kOk;
  if (!at.shard.readable(entry)) {
    LH_PROBE("counts.absence_passed_on");
    op = {.kind = Kind::kRemove, .key = std::move(op.key), .version = at.replica.next_version(at)};
    return std::nullopt;
  }
  if (!at.in_doubt(entry)) return Status::kOk;
  confirm(at, pending.key());
  return Status::kBusy;
}

uint64_t marks_of(uint64_t id) {
  const uint64_t hash = hash_bytes(wire::encode(id));
  uint64_t marks = 0;
  for (const int part : {0, 16, 32}) marks |= uint64_t{1} << (part + (hash >> part) % 16);
  return marks;
}

// Whether no attempt at it has been added to the tally, if that can be told.
std::optional<bool> is_unadded(const Locked& at, const Operation& count,
                               const store::Terms& terms) {
  if (count.counting.is_first) return true;
  if (at.replica.logged(at, count.id) != 0) {
    LH_PROBE("counts.found_in_the_log");
    return false;
  }
  if (count.floor >= at.state().horizon) return true;
  // The marks stay with the tally through restarts and repair, which the log does not.
  if (count.counting.verified > 0 && terms.has_marks() &&
      (marks_of(count.id) & ~terms.marks()) != 0)
    return true;
  LH_PROBE("counts.older_than_the_log");
  return std::nullopt;
}

// A count that the marks could tell is on the roll too, since the next may have the same marks.
uint32_t most_left_by_roll(const Locked& at, const Operation& count) {
  Roll& roll = at.extras.counts.old_reads;
  const Counting& read = count.counting;
  const CountedId object(at.id, read.of);
  const bool is_read = read.verified > 0 && read.most_left != UINT32_MAX;
  const bool is_older_than_log = !read.is_first && count.floor < at.state().horizon;
  if (!is_read || !(is_older_than_log || roll.has(object))) return read.most_left;
  return roll.add(object, count.id, read.most_left + 1);
}

Verdict count_at_head(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const Counting& counting = op.counting;
  const bool resent = std::exchange(op.resent, false);
  const Object entry = at.find(pending.key());
  const Object object = counted_version(at, entry, counting.of);
  if (!object) return count_on_nothing(at, pending, entry);

  const uint32_t reads = object.terms().reads;
  Tally tally = tally_of(object);
  tally.known = std::max(tally.known, reads - std::min(reads, counting.most_left));
  const std::optional<bool> adds = tally.known < reads ? is_unadded(at, op, object.terms()) : false;
  const uint32_t most_left = most_left_by_roll(at, op);
  tally.known = std::max(tally.known, reads - std::min(reads, most_left));
  if (!adds.has_value() && !resent && tally.known < reads) {
    expect_counts(at.partition, counting.of, at.shard.now());
    op.version = floor_for_counts(at);
    return Status::kStale;
  }
  if (adds.value_or(false)) {
    tally.ended += counting.ended;
    tally.verified += counting.verified;
    if (counting.verified > 0) tally.marks |= marks_of(op.id);
    tally.known = std::max(tally.known, tally.verified);
  }
  if (counting.was_last_caller) tally.ended = reads;
  if (tally.known >= reads) {
    at.extras.counts.old_reads.forget({at.id, counting.of});
    op.kind = Kind::kRemove;
    op.consumes = true;
    op.id = 0;  // It needs no log, since it cannot happen twice.
    op.version = at.replica.next_version(at);
    return std::nullopt;
  }
  if (op.id == 0 && tally == tally_of(object)) return Status::kOk;
  // The log comes first, so that a kill in between leaves the tally too low.
  if (adds.value_or(false)) at.shard.log().add(at.id, op.id, at.replica.next_version(at));
  store_tally(at, object, tally, counting.hold);
  pass_on_tally(at, op, object);
  return std::nullopt;
}

// Were the copies before it lost, a joiner's lack of the value would leave an old copy's tally.
void count_at_follower(const Locked& at, Pending& pending) {
  const Operation& op = pending.op;
  at.shard.log().add(at.id, op.id, op.version);
  if (const Object object = counted_version(at, at.shard.find(pending.key()), op.counting.of)) {
    adopt_tally(at, object, op.tally, op.counting.hold);
  } else if (at.role().joining() && at.role().may_fall_back) {
    pending.result = Status::kNoCopy;
  }
}

}  // namespace

Verdict withhold(const Locked& at, const Key& key, Object object, const wire::Search& search) {
  const Role& role = at.role();
  if (!role.is_head() && !search.head_is_damaged) return Status::kAskHead;
  const AwaitedCounts& awaited = at.partition.awaited_counts;
  if (role.is_head() ? !takes_counts(at) : !role.enough_copies) return Status::kBusy;
  if (reads_left(object) == 0) {  // It heard of the last read while it took no counts.
    owe_reads(at, key.text, object.version(), 0);
    return Status::kBusy;
  }
  const bool is_awaited = object.version() <= awaited.up_to && at.shard.now() < awaited.until;
  if (search.has_waited ||
      !(is_awaited || may_have_had_its_reads(at, key, object, search.own_leases)))
    return std::nullopt;
  LH_PROBE("counts.lookup_waited");
  return Status::kBeingRead;
}

Version floor_for_counts(const Locked& at) {
  return std::max({at.state().last_version, at.state().horizon, first_version(at.role().term)});
}

bool takes_counts(const Locked& at) {
  return at.partition.ready && at.role().duty == Duty::kHead && at.role().enough_copies &&
         at.fresh() && !at.replica.stopping;
}

void expect_counts(Partition& partition, Version up_to, Time now) {
  AwaitedCounts& awaited = partition.awaited_counts;
  awaited = {now < awaited.until ? std::max(awaited.up_to, up_to) : up_to, now + kTimeToResend};
}

Verdict apply_count(const Locked& at, Pending& pending) {
  if (pending.origin == Origin::kClient) return count_at_head(at, pending);
  count_at_follower(at, pending);
  return std::nullopt;
}

bool bring_value_along(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const Object object = counted_version(at, at.find(pending.key()), op.counting.of);
  if (!object || pending.origin != Origin::kClient || !at.role().next) return false;
  LH_PROBE("counts.value_brought_along");
  op.kind = Kind::kPut;
  op.id = 0;
  op.version = object.version();
  op.resent = true;
  at.pin(pending, object);
  return true;
}

// What was added here alone is in no other log, and would be added again.
void adopt_tally(const Locked& at, Object object, Tally tally, Duration hold) {
  const uint32_t known = tally_of(object).known;
  if (known > tally.known) owe_reads(at, object.key(), object.version(), reads_left(object));
  tally.known = std::max(tally.known, known);
  store_tally(at, object, tally, hold);
}

bool keep_for_head(const Locked& at, const Key& key, Version version, uint32_t most_left) {
  const Object object = counted_version(at, at.shard.find(key), version);
  if (!object || most_left >= reads_left(object)) return false;
  Tally tally = tally_of(object);
  tally.known = object.terms().reads - most_left;
  store_tally(at, object, tally, {});
  if (reads_left(object) != most_left) return false;  // It would be news each time.
  owe_reads(at, key.text, version, most_left);
  return true;
}

// A restore raises the horizon, so nothing that the layer has added is added again.
bool merge_tally(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const Object object = counted_version(at, at.shard.find(pending.key()), op.version);
  if (!object || op.kind != Kind::kPut) return false;
  const Tally own = tally_of(object);
  const Tally higher{std::max(own.ended, op.tally.ended), std::max(own.verified, op.tally.verified),
                     std::max(own.known, op.tally.known), own.marks | op.tally.marks};
  if (higher == own) return false;
  LH_PROBE("counts.merged");
  store_tally(at, object, higher, at.replica.store().options().timing.span());
  op.kind = Kind::kCount;
  op.counting.of = object.version();
  op.id = op.size = 0;
  pass_on_tally(at, op, object);
  return true;
}

}  // namespace leasehold::replication
