#include "replication/writes.h"

#include "base/probe.h"
#include "replication/admission.h"
#include "replication/checkpoints.h"
#include "replication/checks.h"
#include "replication/crowding.h"
#include "replication/fills.h"
#include "replication/gone_values.h"
#include "replication/item_terms.h"
#include "replication/misses.h"
#include "replication/range_tombstones.h"
#include "replication/read_counts.h"
#include "replication/read_notes.h"
#include "replication/removal_record.h"
#include "replication/retries.h"
#include "replication/rival_reads.h"
#include "wire/item_key.h"

namespace leasehold::replication {
namespace {

using store::Object;

bool is_item(const Operation& put) { return put.retention.keep && wire::ItemKey::parse(put.key); }

store::Terms terms_of(const Operation& put, Time now, const lease::Timing& timing) {
  store::Terms terms{.reads = put.retention.reads,
                     .deadline = put.retention.ttl > 0s ? (now + put.retention.ttl).count() : 0};
  if (put.tally.ended > put.tally.verified) terms.set_hold_until(now + timing.span());
  if (put.retention.reads > 0) return terms;
  set_counts(terms, put.deliveries);
  if (put.deliveries.waited_ms > 0 || is_item(put))
    set_waited(terms, put.deliveries.waited_ms, now);
  return terms;
}

store::Description describe(const Operation& put, const Chunker& chunker, Time now,
                            const lease::Timing& timing) {
  const Retention& retention = put.retention;
  // A queue's item keeps its count of deliveries in them.
  const bool has_terms = retention.reads > 0 || retention.ttl > 0s ||
                         put.deliveries != wire::Deliveries{} || is_item(put);
  return {.key = put.key,
          .version = put.version,
          .flags = static_cast<uint8_t>(
              (retention.keep ? store::kKeep : 0) | (has_terms ? store::kHasTerms : 0) |
              (put.if_absent || put.was_if_absent ? store::kIfAbsent : 0)),
          .heat = put.heat,
          .terms = terms_of(put, now, timing),
          .checksums = chunker.checksums(),
          .tally = retention.reads > 0 ? &put.tally : nullptr};
}

// What a copy knows of a put that is sent again, and that it does not hold.
enum class Past : uint8_t {
  kUnseen,  // No reader can have had it.
  kLapsed,  // It was stored here, and has been evicted or consumed, or has expired.
  kUnknown,
};

Past past_of(const Locked& at, const Operation& put, Object entry) {
  const Role& role = at.role();
  if (entry && !at.is_old(entry))
    return entry.version() < put.version ? Past::kUnseen : Past::kLapsed;
  if (role.joining() && put.exposed()) return Past::kUnknown;
  // A value that cannot lapse would be here.
  if (put.retention.keep && put.retention.ttl == 0s && put.retention.reads == 0)
    return Past::kUnseen;
  if (put.version <= at.state().last_version && at.replica.logged(at, put.id) == put.version)
    return Past::kLapsed;
  // A joiner has served no one, and giving up a value that must be kept needs better grounds.
  if (role.joining() && put.version < first_version(role.since) && !is_evictable(put.retention))
    return Past::kUnseen;
  return put.version <= at.horizon() ? Past::kUnknown : Past::kUnseen;
}

// An old copy that has joined a merge must not hold it up. It is filled afterwards.
bool may_pass_over(const Locked& at, const Pending& write) {
  return at.role().returned() && at.role().merging != 0 && write.origin == Origin::kChain &&
         write.op.id == 0;
}

// A refusal takes the put back, which is wrong if a reader may have seen it, and it holds up
// repair. Instead, an evictable value counts as stored and evicted. Any other waits for room: a
// joiner is sent it again before it is in sync, and an in-sync copy keeps the sender waiting.
Verdict without_room(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const bool repairs = op.resent() && op.id == 0;
  if (!is_evictable(op.retention) || !(op.exposed() || repairs)) {
    if (!op.exposed() && !may_pass_over(at, pending)) return Status::kFull;
    LH_PROBE("chain.copy_owed");
    return at.role().joining() ? Status::kNoCopy : Status::kBusy;
  }
  LH_PROBE("chain.no_room_for_copy");
  at.shard.report_eviction(op.key, op.version);
  if (needs_no_tombstone(at, pending)) return Status::kOk;
  if (!at.shard.remove(pending.key(), op.version, op.id))
    return op.exposed() ? Status::kBusy : Status::kFull;
  op.kind = Kind::kRemove;
  pending.result = Status::kNoCopy;
  return std::nullopt;
}

Verdict check_absence(const Locked& at, const Key& key) {
  const Role& role = at.role();
  const Object entry = at.find(key);
  if (!entry && role.incomplete() && role.is_head()) return Status::kUnknown;
  if (!at.shard.readable(entry)) return std::nullopt;
  if (!role.is_head()) return Status::kExists;
  if (!at.in_doubt(entry)) return Status::kExists;
  confirm(at, key);
  return Status::kBusy;
}

Verdict apply_put(const Locked& at, Upload& upload, Pending& pending) {
  Operation& op = pending.op;
  if (op.resent()) {
    const Object entry = at.shard.find(pending.key());
    const bool present = at.shard.readable(entry);
    if (present && entry.version() == op.version) {
      LH_PROBE("chain.put_held_already");
      // An earlier fill may have landed, though its sender gave up on it, and missed some reads.
      // So may an old copy.
      const bool may_lag = pending.origin == Origin::kFill ||
                           (pending.origin == Origin::kChain && at.role().unchecked());
      if (may_lag && entry.counted() && !adopt_tally(at, entry, op.tally)) return Status::kFull;
      at.pin(pending, entry);
      return std::nullopt;
    }
    if (pending.origin == Origin::kChain) {
      const Past past = past_of(at, op, entry);
      if (past == Past::kLapsed) {
        LH_PROBE("chain.put_came_and_went");
        return at.role().may_fall_back && !present ? pass_on_absence(at, pending) : Status::kOk;
      }
      op.sending = past == Past::kUnknown ? Sending::kExposed : Sending::kResent;
    }
  }
  if (op.if_absent && !at.role().joining()) {
    if (const Verdict verdict = check_absence(at, pending.key())) return verdict;
  }
  if (const Verdict verdict = admit_key(at, pending)) return verdict;
  if (upload.must_reserve) return Status::kReserveFirst;
  if (!upload.room) {
    if (may_have_been_stored(op) && !is_evictable(op.retention))
      at.replica.repair_room().ask(op.size,
                                   op.origin == Origin::kFill ? at.replica.headroom(at.role()) : 0);
    return without_room(at, pending);
  }
  if (op.damaged) upload.chunker.spoil();
  const lease::Timing& timing = at.replica.store().options().timing;
  // No checkpoint passes a value that is in doubt, and some copy may lack.
  const bool in_doubt = op.resent() && pending.origin == Origin::kChain &&
                        at.role().missed_writes() && !at.role().incomplete() &&
                        !is_evictable(op.retention);
  // A seal follows a part that has found a slot. Without it, no taker could free that.
  const bool urgent =
      in_doubt || (!may_have_been_stored(op) && op.retention.reads == 0 && op.size == 0 &&
                   (wire::is_seal(op.key) || wire::is_end_mark(op.key)));
  if (!record_name(at, pending)) return Status::kBusy;
  pending.object =
      at.shard.stage(pending.key(), describe(op, upload.chunker, at.shard.now(), timing),
                     *upload.room, op.id, urgent);
  if (!pending.object) {
    const Verdict wait = wait_for_slot(at, pending);
    return wait ? wait : without_room(at, pending);
  }
  pending.hold = Hold::kStaged;
  return std::nullopt;
}

bool has_found_it_before(const Locked& at, const Operation& remove) {
  return (remove.resent() || remove.finding == Finding::kUnfoundAgain) &&
         at.replica.logged(at, remove.id) != 0;
}

// A copy logs a remove under its id once it knows that some copy has found the key, since a retry
// that finds the id says so. One that found nothing anywhere has done nothing, and may run again.
Verdict apply_remove(const Locked& at, Pending& pending) {
  if (!record_name(at, pending)) return Status::kBusy;
  Operation& op = pending.op;
  const Object entry = at.find(pending.key());
  const bool existed = at.shard.readable(entry) && !at.is_old(entry);
  pending.result = existed ? Status::kOk : Status::kAbsent;
  pending.miss_was_recorded = records_miss(at, entry);
  if (pending.origin == Origin::kClient && !existed) {
    const bool blind = !entry && at.role().incomplete() && !is_mark_key(op.key);
    op.finding = blind || op.id == 0   ? Finding::kSettled
                 : op.first_floor == 0 ? Finding::kUnfound
                                       : Finding::kUnfoundAgain;
    if (blind) {
      LH_PROBE("chain.blind_remove");
      op.id = blind_id(op.id);
      pending.result = Status::kTooOld;
    }
  } else if (op.unfound() && (existed || has_found_it_before(at, op))) {
    op.finding = Finding::kSettled;
    pending.result = Status::kOk;
  }
  if (op.consumes) log_reads(at, op);
  add_late_read(at, pending);
  if (!op.consumes && at.role().merging != 0) {
    if (const Object value = at.shard.find(pending.key());
        at.shard.readable(value) && value.counted())
      overrule_consumption(at, value.version(), value.terms().reads, value.tally());
  }
  const bool is_stored = at.shard.remove(pending.key(), op.version, op.unfound() ? 0 : op.id);
  review_record(at);
  if (!is_stored) {
    if (!entry && may_pass_over(at, pending)) return Status::kNoCopy;
    // A merge moves to another node only if its restorer hears that this one is full.
    return ask_for_slots(at) || pending.origin != Origin::kRestore ? Status::kBusy : Status::kFull;
  }
  if (existed && op.consumes) take_hidden_read(entry);
  if (existed) ++at.shard.counters()[op.consumes ? store::kConsumed : store::kRemoves];
  return std::nullopt;
}

// Whether the write is now known to be on `copies` nodes, or to have been evicted from them.
bool reached_all(const Locked& at, const Pending& pending, Status status) {
  const bool stored =
      status == Status::kNoCopy ? is_evictable(pending.op.retention) : took_effect(status);
  return pending.confirmed || (stored && pending.origin != Origin::kFill && at.partition.ready &&
                               at.role().in_chain() && at.role().enough_copies);
}

void publish(const Locked& at, const Pending& pending) {
  const Key key = pending.key();
  ++at.shard.counters()[store::kPuts];
  at.shard.counters()[store::kPutBytes] += pending.op.size;
  const bool is_void = at.is_void(pending.object);
  const uint64_t size = pending.op.size + key.text.size();
  if (pending.origin == Origin::kFill) {
    at.replica.store().newcomers().note_copy(pending.object);
    if (at.replica.is_nearly_full(at)) at.replica.fill_debt().add(size);
  } else {
    at.replica.fill_debt().pay(size);
  }
  at.shard.publish(key, pending.object);
  at.shard.backdate(pending.object, pending.op.idle);
  at.extras.watchers.wake(pending.hash);
  if (is_void) at.shard.remove(key, pending.op.version, 0);
}

bool cannot_lapse(Object value) {
  return value.has(store::kKeep) && !value.counted() &&
         (!value.has(store::kHasTerms) || value.terms().deadline == 0);
}

// Whether no earlier attempt at an if-absent put can still take effect. No head has staged one
// beside a value that it could not have evicted, and a merge prefers a value of this term.
bool shuts_out_earlier_attempts(const Locked& at, const Key& key) {
  const Object entry = at.find(key);
  if (at.shard.readable(entry) && !at.in_doubt(entry) &&
      (cannot_lapse(entry) || entry.version() >= first_version(at.role().term)))
    return true;
  return voids_earlier_attempts(at, key);
}

Status answer_for_client(const Locked& at, const Pending& pending, Status status) {
  const Role& role = at.role();
  // If the head is still a member now, no other chain has taken over this partition.
  if (took_effect(status) &&
      (status == Status::kNoCopy || !role.is_head() || !role.enough_copies || !at.is_member())) {
    LH_PROBE("chain.write_unconfirmed");
    return Status::kUnsure;
  }
  if (status == Status::kExists && !at.fresh()) return Status::kBusy;
  // An attempt of an earlier term may be staged on an old copy, and take effect if that is merged.
  const Version first = pending.op.first_floor;
  if (refused(status) && role.guarded() &&
      (pending.began < role.term || (first != 0 && first < first_version(role.term)))) {
    if (status == Status::kExists && shuts_out_earlier_attempts(at, pending.key())) return status;
    LH_PROBE("chain.refusal_in_doubt");
    return Status::kUnsure;
  }
  return status == Status::kCrowded ? Status::kBusy : status;
}

}  // namespace

Verdict apply_write(const Locked& at, Upload& upload, Pending& pending) {
  if (pending.op.kind == Kind::kCount) {
    if (const Verdict verdict = apply_count(at, pending)) return verdict;
  } else if (pending.origin == Origin::kClient) {
    const Verdict verdict = give_version(at, pending);
    if (verdict || pending.op.resent()) return verdict;
  } else if (pending.origin != Origin::kChain) {
    if (const Verdict verdict = screen_fill(at, pending)) return verdict;
  }
  if (pending.op.highest_floor != 0)
    at.partition.floors.note(pending.op.highest_floor, pending.op.version);
  if (pending.op.kind == Kind::kCount) return std::nullopt;
  if (pending.op.kind == Kind::kPut) return apply_put(at, upload, pending);
  if (is_for_the_list(at, pending)) {
    pending.result = Status::kAbsent;
    if (add_to_list(at, pending)) return std::nullopt;
    return pending.origin == Origin::kClient || !is_single(at.id) ? Status::kFull : Status::kBusy;
  }
  return admit_mark(at, pending) ? apply_remove(at, pending) : Status::kFull;
}

Status finish_write(const Locked& at, Pending& pending, Status status) {
  const Operation& op = pending.op;
  // A later copy has found the key.
  if (op.unfound() && status == Status::kOk) at.shard.log().add(at.id, op.id, op.version);
  if (pending.hold != Hold::kNothing && reached_all(at, pending, status)) pending.object.confirm();
  if (pending.hold == Hold::kPinned) {
    at.unpin(pending);
    // It is published here already, so it cannot be taken back.
    if (refused(status)) status = Status::kNoCopy;
  } else if (pending.hold == Hold::kStaged && refused(status)) {
    LH_PROBE("chain.put_taken_back");
    at.shard.abandon(pending.key(), pending.object, op.id);
    if (needs_no_tombstone(at, pending)) {
      at.shard.report_eviction(op.key, op.version);
      status = Status::kOk;
    }
  } else if (pending.hold == Hold::kStaged) {
    publish(at, pending);
  } else if (op.kind == Kind::kRemove && pending.origin == Origin::kClient &&
             reached_all(at, pending, status)) {
    note_removed_everywhere(at, pending);
  }
  return pending.origin == Origin::kClient ? answer_for_client(at, pending, status) : status;
}

}  // namespace leasehold::replication
