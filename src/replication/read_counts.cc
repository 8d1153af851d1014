#include "replication/read_counts.h"

#include "base/probe.h"
#include "replication/claims.h"
#include "replication/gone_values.h"
#include "replication/owed_counts.h"
#include "replication/read_notes.h"
#include "replication/rival_reads.h"
#include "replication/tallies.h"

namespace leasehold::replication {
namespace {

using store::Object;

Object counted_version(const Locked& at, Object entry, Version version) {
  return at.shard.readable(entry) && entry.version() == version && entry.counted() ? entry
                                                                                   : Object{};
}

void pass_on_tally(const Locked& at, Operation& count, Object object) {
  count.tally = tally_of(at, object);
  count.counting.hold = object.terms().hold_until() - at.shard.now();
}

// For another copy's tally, which may list more than this one has room for. To refuse it would keep
// those readers from hearing their answers.
bool store_what_fits(const Locked& at, Object object, const Tally& tally, Duration hold) {
  if (store_tally(at, object, tally, hold)) return true;
  std::vector<Version> unheard;
  for (const AddedCount count : tally.latest) {
    if (count.must_stay()) unheard.push_back(Version{count.version});
  }
  std::ranges::sort(unheard, std::greater());
  const size_t kept = std::max(object.ledger_capacity(), 2U) - 2;
  Tally shorter = tally;
  if (kept < unheard.size()) shorter.give_up_to(unheard[kept]);
  return store_tally(at, object, shorter, hold);
}

// Whether the counts that wait for their turn will use it up. A new reader could only be too late,
// or be left in doubt with them if the chain has failed.
bool has_its_counts(const Locked& at, const Key& key, Object object) {
  const Pending* pending = at.pending_for(key);
  if (pending == nullptr || pending->behind.size() < reads_left(object))
    return reads_left(object) == 0;
  const auto is_its_read = [&](const Upload& each) {
    const Counting& count = each.op.counting;
    return count.of == object.version() && count.verified > 0 && !count.heard;
  };
  return std::cmp_greater_equal(std::ranges::count_if(pending->behind, is_its_read),
                                reads_left(object));
}

// A lease that was spent has been given back. It adds neither a read nor a caller.
bool takes_back(const Operation& count) {
  return count.id != 0 && count.counting.verified == 0 && count.counting.callers == 0;
}

enum class Standing : uint8_t {
  kNew,
  kSettled,     // It has been added, or there is nothing to add.
  kNeedsFloor,  // A later attempt may have been added, and dropped from the list.
  kUnknown,     // An earlier one may have been, and to add it twice would free the object early.
};

Standing standing_of(const Operation& count, const Tally& tally, uint32_t reads) {
  const Counting& counting = count.counting;
  const bool is_read = counting.verified > 0;
  const bool changes_nothing =
      count.id != 0 && !is_read && tally.ended >= reads && !takes_back(count);
  if (counting.was_last_caller || counting.heard || changes_nothing) return Standing::kSettled;
  if (counting.is_first) return Standing::kNew;
  const std::optional<bool> was_added = tally.has(count.id, count.floor);
  if (was_added.value_or(false)) {
    LH_PROBE("counts.added_before");
    return Standing::kSettled;
  }
  if (count.first_floor == 0) return was_added ? Standing::kNew : Standing::kNeedsFloor;
  if (!is_read) return count.first_floor >= tally.horizon ? Standing::kNew : Standing::kSettled;
  if (count.first_floor < tally.given_up_to() || tally.known > tally.verified)
    return Standing::kUnknown;
  return was_added ? Standing::kNew : Standing::kNeedsFloor;
}

// Another node's word of ended leases has no id, and is never sent again.
void add(const Operation& count, Tally& tally) {
  const Counting& counting = count.counting;
  tally.ended += counting.ended;
  if (count.id == 0) return;
  ++(counting.verified > 0 ? tally.verified : tally.spent);
  tally.callers += counting.callers;
  tally.known += counting.verified;
  const uint64_t id = count.id & ~AddedCount::kUnheard;
  tally.latest.push_back({counting.verified > 0 ? id | AddedCount::kUnheard : id, count.version});
}

// Those have been silent since before this count's grant. It takes two steps, so that a kill in
// either leaves every read added.
bool store_over_dead_readers(const Locked& at, Object object, Tally tally, const Operation& count) {
  Tally stored = tally_of(at, object);
  stored.give_up_to(count.floor);
  tally.give_up_to(count.floor);
  return store_tally(at, object, stored, {}) && store_tally(at, object, tally, count.counting.hold);
}

Version& newest_in_doubt(const Locked& at) {
  return at.extras.counts.newest_in_doubt.try_emplace(at.id, at.state().last_version).first->second;
}

// Whether it was added in this term, and every copy has said that it has the count.
bool was_acknowledged(const Locked& at, const Operation& count, const Tally& tally) {
  const Version sure_above = std::max(newest_in_doubt(at), first_version(at.role().term));
  const auto listed =
      std::ranges::find_if(tally.latest, [&](AddedCount each) { return each.is(count.id); });
  if (count.id == 0 || count.counting.heard || listed == tally.latest.end()) return false;
  return listed->version > sure_above;
}

Verdict count_at_head(const Locked& at, Pending& pending, Object object) {
  Operation& op = pending.op;
  const Counting& counting = op.counting;
  const uint32_t reads = object.terms().reads;
  Tally tally = tally_of(at, object);
  tally.known = std::max(tally.known, reads - std::min(reads, counting.most_left));
  if (was_acknowledged(at, op, tally)) return Status::kOk;
  const Standing standing = standing_of(op, tally, reads);
  if (standing == Standing::kUnknown) return Status::kTooOld;
  if (standing == Standing::kNeedsFloor) {
    op.version = floor_for_counts(at);
    return Status::kStale;
  }
  if (standing == Standing::kNew && counting.verified > 0 && tally.known >= reads)
    return Status::kTooLate;
  op.version = at.replica.next_version(at);
  if (standing == Standing::kNew) add(op, tally);
  if (standing == Standing::kNew && takes_back(op)) {
    tally.ended = std::clamp(tally.ended, 1U, reads) - 1;
    tally.callers = std::max(tally.callers, 1U) - 1;
  }
  if (counting.heard) tally.note_heard(op.id);
  if (counting.was_last_caller || tally.callers >= reads) tally.ended = reads;
  if (tally.known >= reads) {
    consume(op, std::move(tally.latest));
    return std::nullopt;
  }
  if (op.id == 0 && tally == tally_of(at, object)) return Status::kOk;
  if (!store_tally(at, object, tally, counting.hold) &&
      !(counting.has_waited && store_over_dead_readers(at, object, tally, op)))
    return Status::kBusy;
  pass_on_tally(at, op, object);
  return std::nullopt;
}

// Were the copies before it lost, a joiner's lack of the value would leave an old copy's tally.
Verdict count_at_follower(const Locked& at, Pending& pending) {
  const Operation& op = pending.op;
  at.state().raise_last_version(op.version);
  if (const Object object = counted_version(at, at.shard.find(pending.key()), op.counting.of)) {
    at.shard.note_remote_lease(object);
    return adopt_tally(at, object, op.tally, op.counting.hold) ? Verdict{} : Status::kFull;
  }
  if (at.role().joining() && at.role().may_fall_back && !note_reads(at, pending))
    pending.result = Status::kNoCopy;
  return std::nullopt;
}

}  // namespace

// The head is the copy that can judge a count even after the value has been replaced.
Verdict refuse_grant(const Locked& at, const Key& key, Object object, const wire::Search& search) {
  const Role& role = at.role();
  if (!role.is_head() && !search.head_is_damaged) return Status::kAskHead;
  if (role.is_head() ? !takes_counts(at) : !role.enough_copies) return Status::kBusy;
  if (reads_left(object) == 0)
    owe_reads(at, key.text, object.version(), 0);  // An earlier release noted its last read.
  return has_its_counts(at, key, object) ? Verdict(Status::kBusy) : std::nullopt;
}

Version floor_for_counts(const Locked& at) {
  return std::max({at.state().last_version, at.horizon(), first_version(at.role().term)});
}

bool takes_counts(const Locked& at) {
  return at.partition.ready && at.role().duty == Duty::kHead && at.role().enough_copies &&
         at.fresh() && !at.replica.stopping;
}

Verdict apply_count(const Locked& at, Pending& pending) {
  if (pending.origin != Origin::kClient) return count_at_follower(at, pending);
  const Counting counting = pending.op.counting;
  const Object entry = at.find(pending.key());
  const Object object = counted_version(at, entry, counting.of);
  const Verdict verdict =
      object ? count_at_head(at, pending, object) : count_on_gone_value(at, pending, entry);
  release_after_count(at, counting);
  return verdict;
}

void note_answer_to_count(const Locked& at, const Pending& pending, Status status) {
  if (pending.origin == Origin::kClient && pending.op.counting.of != 0 && pending.op.version != 0 &&
      status != Status::kOk && status != Status::kAbsent)
    newest_in_doubt(at) = at.state().last_version;
}

bool bring_value_along(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const Object object = counted_version(at, at.find(pending.key()), op.counting.of);
  if (!object || pending.origin != Origin::kClient || !at.role().next) return false;
  LH_PROBE("counts.value_brought_along");
  op.kind = Kind::kPut;
  op.id = 0;
  op.version = object.version();
  op.note_resent();
  at.pin(pending, object);
  return true;
}

// A read that is listed here alone was never acknowledged, and its reader sends it again. One that
// an earlier release left unlisted has no reader to do so.
bool adopt_tally(const Locked& at, Object object, const Tally& tally, Duration hold) {
  const uint32_t known = object.terms().known();
  const bool lists_all = object.has_ledger() && known == object.terms().verified;
  if (known <= tally.known || lists_all) return store_what_fits(at, object, tally, hold);
  owe_reads(at, object.key(), object.version(), reads_left(object));
  Tally raised = tally;
  raised.known = known;
  return store_what_fits(at, object, raised, hold);
}

// Every acknowledged count is in the longer of the two lists, and any other is sent again.
Verdict merge_tally(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const Object object = counted_version(at, at.shard.find(pending.key()), op.version);
  if (!object && op.origin == Origin::kRestore)
    overrule_consumption(at, op.version, op.retention.reads, op.tally);
  if (!object || op.kind != Kind::kPut) return Status::kOk;
  const Tally own = tally_of(at, object);
  Tally higher = std::pair(own.verified, own.spent) < std::pair(op.tally.verified, op.tally.spent)
                     ? op.tally
                     : own;
  higher.ended = std::max(own.ended, op.tally.ended);
  higher.known = std::max(own.known, op.tally.known);
  if (higher == own) return Status::kOk;
  LH_PROBE("counts.merged");
  if (!store_what_fits(at, object, higher, at.replica.store().options().timing.span()))
    return Status::kFull;
  op.kind = Kind::kCount;
  op.counting.of = object.version();
  op.id = op.size = 0;
  op.version = at.replica.next_version(at);
  pass_on_tally(at, op, object);
  return std::nullopt;
}

}  // namespace leasehold::replication
