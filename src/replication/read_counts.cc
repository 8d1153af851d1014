#include "replication/read_counts.h"

#include "base/probe.h"
#include "replication/checks.h"
#include "replication/claims.h"
#include "replication/messages.h"
#include "replication/owed_counts.h"
#include "replication/stuck_merges.h"
#include "replication/tallies.h"

namespace leasehold::replication {
namespace {

using store::Object;

constexpr Duration kTimeToResend = 500ms;  // A reader tries several times in so long.
constexpr uint32_t kGone = UINT32_MAX;     // As a tally's `known`: the head lacks the object.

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

// If an earlier process opened the object's oldest window of leases, how long ago that closed. It
// is negative while the window still takes grants.
std::optional<Duration> since_inherited_window(const Locked& at, Object object) {
  const lease::Timing& timing = at.replica.store().options().timing;
  const Duration age = at.shard.now() + timing.span() - at.shard.first_expiry(object);
  return age > at.replica.uptime() ? std::optional(age - timing.window()) : std::nullopt;
}

// The leases that may yet be read. Once the object has had its callers, a holder that has said that
// it will never release has no read to tell of. Nor can one of an earlier process begin a read, and
// its release would be ignored.
uint64_t leases_to_wait_for(const Locked& at, Object object, const wire::Search& search) {
  const store::Terms& terms = object.terms();
  const bool has_had_callers = terms.ended >= terms.reads;
  uint64_t passed = has_had_callers ? closed_claims(at, object) : 0;
  for (const uint64_t sequence : search.left_leases) {
    const std::optional<Claim> claim = at.shard.claim_of(object, sequence);
    if (claim && !(has_had_callers && claim >= Claim::kWithdrawn)) ++passed;
  }
  const uint64_t holders = at.shard.holders(object);
  if (holders == 0) return 0;
  // The inherited leases count as one. Their holders have had time to take places, which count.
  const std::optional<Duration> inherited = since_inherited_window(at, object);
  if (inherited && ((search.has_waited && inherited > kTimeToResend) ||
                    (has_had_callers && at.shard.first_expiry(object) <= terms.hold_until() + 1ms)))
    ++passed;
  return holders - std::min(holders, passed);
}

bool may_have_had_its_reads(const Locked& at, const Key& key, Object object,
                            const wire::Search& search) {
  const Pending* pending = at.pending_for(key);
  const uint64_t queued = pending != nullptr ? pending->behind.size() : 0;
  return leases_to_wait_for(at, object, search) + queued >=
         uint64_t{reads_left(object)} + search.own_leases;
}

bool is_awaited(const Locked& at, const Key& key, Object object) {
  const AwaitedCounts& counts = at.partition.awaited_counts;
  if (object.version() <= counts.up_to && at.shard.now() < counts.until) return true;
  const auto holder = at.extras.counts.awaited_holders.find(key.hash);
  return holder != at.extras.counts.awaited_holders.end() && at.shard.now() < holder->second;
}

// The object has gone from the head, and must not stay on a later copy, which evicts by itself, or
// come back from an old one.
Verdict count_on_nothing(const Locked& at, Pending& pending, Object entry) {
  Operation& op = pending.op;
  if (!entry && at.role().incomplete()) {
    expect_counts(at.partition, op.counting.of, at.shard.now());
    ask_for_restore(at, pending.key());
    return Status::kUnknown;
  }
  if (op.id == 0) return Status::kOk;
  if (!at.role().may_fall_back) {
    if (at.shard.readable(entry) || op.counting.verified == 0) return Status::kOk;
    op.tally = {.known = kGone};
    op.version = at.replica.next_version(at);
    return std::nullopt;
  }
  if (!at.shard.readable(entry)) {
    LH_PROBE("counts.absence_passed_on");
    op = {.kind = Kind::kRemove, .key = std::move(op.key), .version = at.replica.next_version(at)};
    return std::nullopt;
  }
  if (!at.in_doubt(entry)) return Status::kOk;
  confirm(at, pending.key());
  return Status::kBusy;
}

// A lease that was spent has been given back. It adds neither a read nor a caller.
bool takes_back(const Operation& count) {
  return count.id != 0 && count.counting.verified == 0 && count.counting.callers == 0;
}

// Whether it still has to be added to the tally, if that can be told.
std::optional<bool> is_to_be_added(const Operation& count, const Tally& tally, uint32_t reads) {
  const bool changes_nothing =
      count.id != 0 && count.counting.verified == 0 && tally.ended >= reads && !takes_back(count);
  if (tally.known >= reads || count.counting.was_last_caller || count.counting.heard ||
      changes_nothing)
    return false;
  if (count.counting.is_first) return true;
  // It may be among those, and to add it twice would free the object early.
  if (count.counting.in_doubt && count.floor < tally.given_up_to()) return false;
  const std::optional<bool> was_added = tally.has(count.id, count.floor);
  if (!was_added) return std::nullopt;
  if (*was_added) LH_PROBE("counts.added_before");
  return !*was_added;
}

// Another node's word of ended leases has no id, and is never sent again.
void add(const Operation& count, Tally& tally) {
  const Counting& counting = count.counting;
  tally.ended += counting.ended;
  if (count.id == 0) return;
  ++(counting.verified > 0 ? tally.verified : tally.spent);
  tally.callers += counting.callers;
  tally.known = std::max(tally.known, tally.verified);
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

Verdict count_at_head(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const Counting& counting = op.counting;
  const bool resent = std::exchange(op.resent, false) && counting.verified == 0;
  const Object entry = at.find(pending.key());
  const Object object = counted_version(at, entry, counting.of);
  if (!object) return count_on_nothing(at, pending, entry);

  const uint32_t reads = object.terms().reads;
  Tally tally = tally_of(at, object);
  tally.known = std::max(tally.known, reads - std::min(reads, counting.most_left));
  const std::optional<bool> adds = is_to_be_added(op, tally, reads);
  if (!adds.has_value() && !resent) {
    expect_counts(at.partition, counting.of, at.shard.now());
    op.version = floor_for_counts(at);
    return Status::kStale;
  }
  op.version = at.replica.next_version(at);
  if (adds.value_or(false)) add(op, tally);
  if (adds.value_or(false) && takes_back(op)) {
    tally.ended = std::clamp(tally.ended, 1U, reads) - 1;
    tally.callers = std::max(tally.callers, 1U) - 1;
  }
  if (counting.heard) tally.note_heard(op.id);
  if (counting.was_last_caller || tally.callers >= reads) tally.ended = reads;
  if (tally.known >= reads) {
    op.kind = Kind::kRemove;
    op.consumes = true;
    op.id = 0;  // It needs no log, since it cannot happen twice.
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
    if (op.tally.known != kGone)
      return adopt_tally(at, object, op.tally, op.counting.hold) ? Verdict{} : Status::kFull;
    LH_PROBE("counts.outlived_the_heads");
    at.shard.remove(pending.key(), object.version(), 0);
  } else if (at.role().joining() && at.role().may_fall_back) {
    pending.result = Status::kNoCopy;
  }
  return std::nullopt;
}

}  // namespace

Verdict withhold(const Locked& at, const Key& key, Object object, const wire::Search& search) {
  const Role& role = at.role();
  if (!role.is_head() && !search.head_is_damaged) return Status::kAskHead;
  const bool is_a_holders = search.own_leases == wire::Search::kKeepsItsPlace;
  if (role.is_head() ? !takes_counts(at) : !role.enough_copies) {
    if (is_a_holders) expect_counts(at.partition, object.version(), at.shard.now());
    return Status::kBusy;
  }
  if (reads_left(object) == 0) {  // It heard of the last read while it took no counts.
    owe_reads(at, key.text, object.version(), 0);
    return Status::kBusy;
  }
  // Its lease would join those of an earlier process, and be passed with them.
  const bool is_early = since_inherited_window(at, object).value_or(1s) <= 0s;
  if (!(is_a_holders ? is_early : is_awaited(at, key, object)) &&
      !may_have_had_its_reads(at, key, object, search))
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

// One key may stay unknown for as long as its holder lives, so it holds up no other.
void expect_holder(const Locked& at, const Key& key) {
  const Time now = at.shard.now();
  if (!at.answers_reads()) return expect_counts(at.partition, first_version(at.role().term), now);
  CountBooks& books = at.extras.counts;
  if (now >= books.holders_swept_at + kTimeToResend) {
    absl::erase_if(books.awaited_holders, [&](const auto& each) { return each.second <= now; });
    books.holders_swept_at = now;
  }
  books.awaited_holders[key.hash] = now + kTimeToResend;
}

Verdict apply_count(const Locked& at, Pending& pending) {
  if (pending.origin == Origin::kClient) return count_at_head(at, pending);
  return count_at_follower(at, pending);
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

// What was added here alone is in no other tally, and will be added again.
bool adopt_tally(const Locked& at, Object object, const Tally& tally, Duration hold) {
  const uint32_t known = object.terms().known();
  if (known <= tally.known) return store_what_fits(at, object, tally, hold);
  owe_reads(at, object.key(), object.version(), reads_left(object));
  Tally raised = tally;
  raised.known = known;
  return store_what_fits(at, object, raised, hold);
}

bool keep_for_head(const Locked& at, const Key& key, Version version, uint32_t most_left) {
  const Object object = counted_version(at, at.shard.find(key), version);
  if (!object || most_left >= reads_left(object)) return false;
  Tally tally = tally_of(at, object);
  tally.known = object.terms().reads - most_left;
  store_tally(at, object, tally, {});
  if (reads_left(object) != most_left) return false;  // It would be news each time.
  owe_reads(at, key.text, version, most_left);
  return true;
}

// Every acknowledged count is in the longer of the two lists, and any other is sent again.
Verdict merge_tally(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  const Object object = counted_version(at, at.shard.find(pending.key()), op.version);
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
