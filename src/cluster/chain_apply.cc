// What an operation does on one node, when no other is pending on its key.
#include "base/probe.h"
#include "cluster/chain.h"

namespace leasehold::cluster {
namespace {

using store::Object;
using wire::Origin;
using wire::WriteKind;

store::Description describe(const wire::Write& write, const Chunker& chunker, Time now,
                            const lease::Timing& timing) {
  const Retention& retention = write.retention;
  const bool has_terms = retention.reads > 0 || retention.ttl > 0s;
  return {.key = write.key,
          .version = write.relayed.version,
          .flags = static_cast<uint8_t>((retention.keep ? store::kKeep : 0) |
                                        (has_terms ? store::kHasTerms : 0)),
          .heat = write.relayed.heat,
          .terms = {.reads = retention.reads,
                    .verified = write.relayed.verified,
                    .granted = write.relayed.granted,
                    .deadline = retention.ttl > 0s ? (now + retention.ttl).count() : 0,
                    .hold_until = write.relayed.granted > 0 ? (now + timing.span()).count() : 0},
          .checksums = chunker.checksums()};
}

constexpr Duration kStarvedTime = 1s;

// An entry of an old copy says nothing of what the chain has done.
bool is_old(const Role& role, Object entry) {
  return role.returned() && entry.version() < first_version(role.since);
}

void raise_verified(Object entry, const wire::Write& write) {
  entry.change_terms([&](store::Terms& terms) {
    terms.verified = std::max(uint32_t{terms.verified}, write.relayed.verified);
  });
}

// Repair never overrides what the chain has written since. In a merge, a value loses to its own
// tombstone, on which a miss may rest.
bool is_superseded(const Role& role, const wire::Write& write, Object entry) {
  if (!entry || role.voids(entry.version())) return false;
  if (write.origin == Origin::kFill)
    return entry.version() > write.relayed.version && !is_old(role, entry);
  if (role.merging == 0) return true;
  return write.kind == WriteKind::kRemove ? entry.version() > write.relayed.version
                                          : entry.version() >= write.relayed.version;
}

// What a copy knows of a put that is sent again, and that it does not hold.
enum class Past : uint8_t {
  kUnseen,  // No reader can have had it.
  kLapsed,  // It was stored here, and has been evicted or has expired.
  kUnknown,
};

Past past_of(const Replica& replica, const Locked& at, const wire::Write& write, Object entry) {
  const Version version = write.relayed.version;
  const Role& role = at.partition.role;
  if (entry && !is_old(role, entry))
    return entry.version() < version ? Past::kUnseen : Past::kLapsed;
  if (role.joining && write.relayed.exposed) return Past::kUnknown;
  // A value that cannot lapse would be here.
  if (write.retention.keep && write.retention.ttl == 0s) return Past::kUnseen;
  const store::PartitionState& state = replica.store().state().partitions[at.id];
  if (version <= state.last_version && replica.logged(at, write.id) == version)
    return Past::kLapsed;
  // A joiner has served no one, and giving up a value that must be kept needs better grounds.
  if (role.joining && version < first_version(role.since) && !is_evictable(write.retention))
    return Past::kUnseen;
  return version <= state.horizon ? Past::kUnknown : Past::kUnseen;
}

// A ttl counts from a value's arrival. That is right while its put is under way, but one that has
// been stored before must not gain the time that it took to come. Its sender tries again with what
// is left.
bool came_late(const Replica& replica, const wire::Write& write) {
  const bool stored_before =
      write.origin == Origin::kChain ? write.relayed.resent : write.origin != Origin::kClient;
  return stored_before && write.kind == WriteKind::kPut && write.retention.ttl > 0s &&
         replica.time_since(write.floor) > replica.store().options().timing.skew / 2;
}

// A remove above a dormant layer takes effect, but cannot tell whether the key was there. It is
// logged under this id.
uint64_t blind_id(uint64_t id) { return id == 0 ? 0 : ~id; }

void pin(const Locked& at, Pending& pending, Object object) {
  at.shard.pin(object, true);
  pending.object = object;
  pending.hold = Hold::kPinned;
}

}  // namespace

// A table that is full of tombstones empties only when the restore ends, so the restore of the last
// layer must not need more of them. Until it ends, a key with no entry is unknown, never a miss.
bool Chain::needs_no_tombstone(const Locked& at, const Pending& pending) {
  const wire::Write& write = pending.write;
  return pending.origin == Origin::kRestore && at.partition.role.layers == 1 &&
         at.partition.role.merging == 0 && write.term == at.partition.role.term &&
         (write.kind == WriteKind::kRemove || is_evictable(write.retention));
}

Chain::Verdict Chain::admit(const Locked& at, const Upload& upload) {
  const wire::Write& write = upload.write;
  const Role& role = at.partition.role;
  const bool own_count = upload.local && write.kind == WriteKind::kCount;
  if (!at.partition.ready || (write.term != role.term && !own_count)) return Status::kWrongNode;
  if (upload.local && !own_count)
    return role.repairs == write.origin ? Verdict() : Status::kWrongNode;
  if (came_late(replica_, write)) {
    LH_PROBE("chain.ttl_came_late");
    return Status::kStale;
  }
  const bool for_head = write.origin != Origin::kChain && write.origin != Origin::kFill;
  if (!role.in_chain || role.is_head != for_head) return Status::kWrongNode;
  // These come from one node in each term: the copy before, or the restorer.
  if (!for_head || (write.origin == Origin::kRestore && write.kind != WriteKind::kCheck)) {
    if (write.relayed.link < at.partition.newest_link) {
      LH_PROBE("chain.write_from_old_link");
      return Status::kBusy;
    }
    at.partition.newest_link = write.relayed.link;
    return std::nullopt;
  }
  if (role.handing_over) return Status::kBusy;
  const bool from_client = write.origin == Origin::kClient && write.kind != WriteKind::kCount;
  // A short chain may be waiting for a layer's holders, and they for room that only a remove can
  // make. So that goes ahead, though it is not acknowledged.
  const bool makes_room = write.kind == WriteKind::kRemove && role.incomplete();
  if (from_client && (!at.fresh() || !(role.enough_copies || makes_room))) return Status::kBusy;
  return std::nullopt;
}

Chain::Verdict Chain::apply(const Locked& at, Upload& upload, Pending& pending) {
  wire::Write& write = pending.write;
  if (pending.repair) return offer(at, pending);
  if (pending.is_miss()) return std::nullopt;
  if (write.kind == WriteKind::kCheck)
    return pending.origin == Origin::kFill ? compare(at, pending) : answer_check(at, pending);
  if (pending.origin == Origin::kClient) {
    bool repeated = false;
    if (upload.local) write.floor = at.partition.fence;
    const Verdict verdict = check_retry(at, pending, repeated);
    if (verdict || repeated) return verdict;
    write.relayed = {.version = replica_.next_version(at)};
  } else if (pending.origin != Origin::kChain) {
    if (pending.origin == Origin::kRestore && at.partition.role.merging != 0) {
      if (const Verdict verdict = screen(at, write)) return verdict;
    }
    if (is_superseded(at.partition.role, write, at.shard.find(pending.key()))) {
      LH_PROBE("chain.repair_superseded");
      return Status::kOk;
    }
    if (needs_no_tombstone(at, pending) && write.kind == WriteKind::kRemove) return Status::kOk;
    pending.confirmed = !std::exchange(write.relayed.resent, true);
  }
  switch (write.kind) {
    case WriteKind::kPut:
      return apply_put(at, upload, pending);
    case WriteKind::kRemove:
      return admit_mark(at, pending) ? apply_remove(at, pending) : Status::kFull;
    case WriteKind::kCount:
      return apply_count(at, pending);
    case WriteKind::kCheck:
    case WriteKind::kPutOfPieces:
      break;
  }
  return Status::kInvalid;
}

// A retry raises the fence, so that no attempt before it can land afterwards. Then the log says
// whether one has landed already.
Chain::Verdict Chain::check_retry(const Locked& at, Pending& pending, bool& repeated) {
  wire::Write& write = pending.write;
  // A floor from this node's future came from an earlier process, and would pass any fence.
  if (write.floor < at.partition.fence || write.floor > replica_.newest_version(at)) {
    write.relayed.version = at.partition.fence;
    return Status::kStale;
  }
  if (write.first_floor == 0) return std::nullopt;
  at.partition.fence = replica_.next_version(at);
  const Version version = replica_.logged(at, write.id);
  if (version == 0) {
    const bool blind =
        write.kind == WriteKind::kRemove && replica_.logged(at, blind_id(write.id)) != 0;
    if (!blind && write.first_floor >= replica_.store().state().partitions[at.id].horizon)
      return std::nullopt;
    LH_PROBE("chain.retry_too_old");
    return Status::kTooOld;
  }
  LH_PROBE("chain.retry_found_done");
  repeated = true;
  write.relayed = {.version = version, .resent = true};
  return repeat(at, pending);
}

// The chain may have changed since a write was done here, and none is acknowledged on too few
// nodes. So the write, or what has replaced it, goes down the chain again.
Chain::Verdict Chain::repeat(const Locked& at, Pending& pending) {
  wire::Write& write = pending.write;
  const Object held = at.shard.find(pending.key());
  if (write.kind == WriteKind::kPut && at.shard.readable(held) &&
      held.version() == write.relayed.version) {
    write.if_absent = false;
    pin(at, pending, held);
    return std::nullopt;
  }
  if (!at.partition.role.guarded) return Status::kOk;
  const Object entry = at.find(pending.key());
  if (!entry && at.partition.role.incomplete()) return Status::kTooOld;
  if (!at.shard.readable(entry)) return pass_on_absence(at, pending);
  if (!at.in_doubt(entry)) return Status::kOk;
  confirm(at, pending.key());
  return Status::kBusy;
}

// For a write whose key has no value here any more. An old copy may have an earlier one.
Chain::Verdict Chain::pass_on_absence(const Locked& at, Pending& pending) {
  LH_PROBE("chain.absence_passed_on");
  if (!at.shard.remove(pending.key(), pending.write.relayed.version, 0)) return Status::kBusy;
  pending.write.kind = WriteKind::kRemove;
  return std::nullopt;
}

Chain::Verdict Chain::apply_put(const Locked& at, Upload& upload, Pending& pending) {
  wire::Write& write = pending.write;
  const Role& role = at.partition.role;
  if (write.relayed.resent) {
    const Object entry = at.shard.find(pending.key());
    const bool present = at.shard.readable(entry);
    if (present && entry.version() == write.relayed.version) {
      LH_PROBE("chain.put_held_already");
      pin(at, pending, entry);
      return std::nullopt;
    }
    if (pending.origin == Origin::kChain) {
      const Past past = past_of(replica_, at, write, entry);
      if (past == Past::kLapsed) {
        LH_PROBE("chain.put_came_and_went");
        return role.guarded && !present ? pass_on_absence(at, pending) : Status::kOk;
      }
      write.relayed.exposed = past == Past::kUnknown;
    }
  }
  if (write.if_absent && !role.joining) {
    const Object entry = at.find(pending.key());
    if (!entry && role.incomplete() && role.is_head) return Status::kUnknown;
    if (at.shard.readable(entry) && role.is_head && at.in_doubt(entry)) {
      confirm(at, pending.key());
      return Status::kBusy;
    }
    if (at.shard.readable(entry)) return Status::kExists;
  }
  if (upload.room) {
    pending.object = at.shard.stage(
        pending.key(),
        describe(write, upload.chunker, at.shard.now(), replica_.store().options().timing),
        *upload.room, write.id);
  }
  if (!pending.object) {
    if (upload.room) at.extras.starved_until = at.shard.now() + kStarvedTime;
    return without_room(at, pending);
  }
  pending.hold = Hold::kStaged;
  return std::nullopt;
}

// A refusal takes the put back, which is wrong if a reader may have seen it, and it holds up
// repair. Instead, an evictable value counts as stored and evicted. Any other waits for room: a
// joiner is sent it again before it is in sync, and an in-sync copy keeps the sender waiting.
Chain::Verdict Chain::without_room(const Locked& at, Pending& pending) {
  wire::Write& write = pending.write;
  const bool repairs = write.relayed.resent && write.id == 0;
  if (!is_evictable(write.retention) || !(write.relayed.exposed || repairs)) {
    if (!write.relayed.exposed) return Status::kFull;
    LH_PROBE("chain.copy_owed");
    return at.partition.role.joining ? Status::kNoCopy : Status::kBusy;
  }
  LH_PROBE("chain.no_room_for_copy");
  at.shard.report_eviction(write.key, write.relayed.version);
  if (needs_no_tombstone(at, pending)) return Status::kOk;
  if (!at.shard.remove(pending.key(), write.relayed.version, write.id))
    return write.relayed.exposed ? Status::kBusy : Status::kFull;
  write.kind = WriteKind::kRemove;
  pending.result = Status::kNoCopy;
  return std::nullopt;
}

// Only a remove that found its key is logged under its id, since a retry that finds the id says so.
// One that found nothing has done nothing, and may run again.
Chain::Verdict Chain::apply_remove(const Locked& at, Pending& pending) {
  wire::Write& write = pending.write;
  const Object entry = at.find(pending.key());
  const bool existed = at.shard.readable(entry) && !is_old(at.partition.role, entry);
  pending.result = existed ? Status::kOk : Status::kAbsent;
  if (pending.origin == Origin::kClient && !existed) {
    const bool blind = !entry && at.partition.role.incomplete();
    write.id = blind ? blind_id(write.id) : 0;
    if (blind) {
      LH_PROBE("chain.blind_remove");
      pending.result = Status::kTooOld;
    }
  }
  if (!at.shard.remove(pending.key(), write.relayed.version, write.id)) {
    at.extras.starved_until = at.shard.now() + kStarvedTime;
    return Status::kBusy;
  }
  if (existed) ++at.shard.counters()[write.target == 0 ? store::kRemoves : store::kConsumed];
  return std::nullopt;
}

// The head adds one, and the others take its total, so that sending it again does no harm.
Chain::Verdict Chain::apply_count(const Locked& at, Pending& pending) {
  wire::Write& write = pending.write;
  const Object entry = at.find(pending.key());
  const bool held = at.shard.readable(entry) && entry.version() == write.target && entry.counted();
  if (pending.origin == Origin::kClient) {
    if (!held) return Status::kOk;
    write.relayed.verified = entry.terms().verified + 1;
    if (write.relayed.verified >= entry.terms().reads) {
      write.kind = WriteKind::kRemove;
      return apply_remove(at, pending);
    }
  }
  at.shard.log().add(at.id, write.id, write.relayed.version);
  if (held) raise_verified(entry, write);
  return std::nullopt;
}

// The head answers with its version of the key, or 0. An old copy with a newer one, which was never
// acknowledged, has lost the value that was. So that is sent to it, as is a value that is in doubt.
Chain::Verdict Chain::answer_check(const Locked& at, Pending& pending) {
  wire::Write& write = pending.write;
  const Object entry = at.find(pending.key());
  if (!entry && at.partition.role.incomplete()) return Status::kUnknown;
  const bool held = at.shard.readable(entry);
  const Version theirs = write.relayed.version;
  if (!held && theirs == 0) return begin_miss(at, pending);
  write.relayed = {.version = held ? entry.version() : 0, .resent = true};
  if (!held || (entry.version() >= theirs && !at.in_doubt(entry))) return Status::kOk;
  LH_PROBE("chain.value_confirmed");
  write.kind = WriteKind::kPut;
  pin(at, pending, entry);
  return std::nullopt;
}

// A joiner that holds the value already needs only the reads that it has missed.
Chain::Verdict Chain::compare(const Locked& at, const Pending& pending) {
  const wire::Relayed& theirs = pending.write.relayed;
  const Object entry = at.shard.find(pending.key());
  if (!at.shard.readable(entry) || entry.version() != theirs.version) return Status::kAbsent;
  LH_PROBE("chain.old_value_kept");
  if (!theirs.resent) entry.slot().unconfirmed = 0;
  if (!entry.counted()) return Status::kOk;
  raise_verified(entry, pending.write);
  if (const int missed = theirs.granted - entry.terms().granted; missed > 0)
    at.shard.note_remote_lease(entry, missed);
  return Status::kOk;
}

// Sends the key's present state, whatever that is by now.
Chain::Verdict Chain::offer(const Locked& at, Pending& pending) {
  const Object entry = at.shard.find(pending.key());
  if (!entry || at.partition.role.voids(entry.version())) return Status::kOk;
  wire::Write& write = pending.write;
  write.relayed.version = entry.version();
  if (!at.shard.readable(entry)) {
    write.kind = WriteKind::kRemove;
    return std::nullopt;
  }
  write.relayed.resent = entry.slot().unconfirmed != 0;
  if (write.kind == WriteKind::kPut) {
    pin(at, pending, entry);
    write.size = entry.size();
    return std::nullopt;
  }
  pending.result = Status::kAbsent;  // So that the joiner's answer stands.
  if (entry.counted()) {
    write.relayed.verified = entry.terms().verified;
    write.relayed.granted = entry.terms().granted;
  }
  return std::nullopt;
}

}  // namespace leasehold::cluster
