#include "replication/read_counts.h"

#include "base/probe.h"
#include "replication/messages.h"

namespace leasehold::replication {
namespace {

using store::Object;
using wire::Tally;
using What = wire::Notice::What;

// A hot object is hinted again when it has been idle, by the clock or by what has been evicted
// since, and otherwise for one grant in so many.
constexpr uint32_t kIdleQueueTime = store::queue_time(100ms);
constexpr Duration kHintTime = 500ms;  // In which a hint arrives, unless there is a fault.
constexpr uint64_t kHintEvery = 64;

bool is_spent(Object object) { return object.terms().granted >= int64_t{object.terms().reads}; }

wire::Readings named_reads(const Locked& at, Object object) {
  const wire::Readings* known = at.extras.readings.find({at.id, object.version()});
  return known != nullptr ? wire::verified_among(*known) : wire::Readings{};
}

wire::Hint hint_of(const Locked& at, Object object, Tally change) {
  wire::Hint hint{object.key(), object.version(), at.role().term, change, tally_of(object)};
  if (change.verified > 0) hint.reads = named_reads(at, object);
  return hint;
}

// A joiner hears only from the copy that fills it, which alone knows what the fill has counted.
// These hints wait for nothing: once it is in sync others come directly, and the cap drops any they
// pass.
void hint_joiner(const Locked& at, Object object, Tally change) {
  // A lease that is granted during the value's own fill is told once that has landed.
  const Pending* pending = at.pending_for(Key(object.key()));
  if (change.granted > 0 && pending != nullptr && pending->repair) return;
  wire::Hint hint = hint_of(at, object, change);
  hint.capped = hint.for_next = true;
  tell(at, at.role().next, hint);
}

void hint_others(const Locked& at, Object object, Tally change, Traffic traffic) {
  const Role& role = at.role();
  const bool has_joiner = role.filled_others < role.others.size();
  const bool fills = has_joiner && role.next == role.others[role.filled_others];
  wire::Hint hint = hint_of(at, object, change);
  for (size_t i = 0; i < role.filled_others; ++i) {
    hint.for_next = has_joiner && !fills && i + 1 == role.filled_others;
    tell(at, role.others[i], hint, hint.for_next ? Traffic::kHint : traffic);
  }
  if (fills) hint_joiner(at, object, change);
}

// A lease or a read counts even if this node has left the partition since. The head then counts it,
// as a fill from here could count it again.
bool counts_here(const Role& role, bool readable) {
  return readable && (!role.head || (role.in_chain() && !role.joining()));
}

void hint_head(const Locked& at, wire::Hint hint) {
  if (!at.role().head) return;
  LH_PROBE("counts.read_sent_to_the_head");
  hint.pass_on = true;
  tell(at, at.role().head, hint, Traffic::kReleaseHint);
}

void notify_others(const Locked& at, What what, std::string_view key, Version version,
                   Traffic traffic = Traffic::kHint) {
  for (const auto& peer : at.role().others)
    tell(at, peer, wire::Notice{what, key, version, at.role().term}, traffic);
}

// The last copy serves a value before the others have published it.
Object version_of(const Locked& at, const Key& key, Version version) {
  const Pending* pending = at.pending_for(key);
  if (pending != nullptr && pending->hold == Hold::kStaged && pending->op.version == version)
    return pending->object;
  const Object entry = at.shard.find(key);
  return at.shard.readable(entry) && entry.version() == version ? entry : Object{};
}

// One that is staged goes when it is published.
void consume(const Locked& at, const Key& key, Object object) {
  object.change_terms([](store::Terms& terms) { terms.verified = terms.reads; });
  ++at.shard.counters()[store::kConsumed];
  at.extras.readings.erase({at.id, object.version()});
  if (object.state() != store::State::kStaged) at.shard.remove(key, object.version(), 0);
}

// These three say whether the object stays.
bool add_reads(const Locked& at, const Key& key, Object object, uint32_t reads) {
  if (uint64_t{object.terms().verified} + reads < object.terms().reads) {
    object.change_terms([&](store::Terms& terms) { terms.verified += reads; });
    return true;
  }
  notify_others(at, What::kGone, key.text, object.version(), Traffic::kReleaseHint);
  consume(at, key, object);
  return false;
}

bool add(const Locked& at, const Key& key, Object object, Tally change) {
  if (change.granted != 0) at.shard.note_remote_lease(object, change.granted);
  return change.verified == 0 || add_reads(at, key, object, change.verified);
}

bool add_names(const Locked& at, const Key& key, Object object,
               std::span<const wire::Reading> leases) {
  if (leases.empty() || at.replica.alone() || has_had_its_reads(object)) return true;
  wire::Readings& known = at.extras.readings.update({at.id, object.version()});
  for (const wire::Reading& lease : leases) wire::add_reading(known, lease);
  if (!wire::leave_no_reads(known)) return true;
  if (wire::leave_no_reads(wire::verified_among(known))) {
    LH_PROBE("counts.told_by_the_reader");
    return add_reads(at, key, object, reads_left(object));
  }
  LH_PROBE("counts.spent_by_a_report");
  notify_others(at, What::kSpent, key.text, object.version());
  raise_tally(at, key, object, {.granted = static_cast<int32_t>(object.terms().reads)});
  return true;
}

// The lease that was given back may be one that had been reported.
void forget_unreleased(const Locked& at, Object object) {
  if (wire::Readings* known = at.extras.readings.find({at.id, object.version()}))
    *known = wire::verified_among(*known);
}

// As much of `change` as takes `own` no higher than `total`.
Tally capped(Tally change, Tally own, Tally total) {
  const int64_t room = std::max<int64_t>(int64_t{total.granted} - own.granted, 0);
  return {static_cast<int32_t>(std::min<int64_t>(change.granted, room)),
          std::min(change.verified, total.verified - std::min(total.verified, own.verified))};
}

void answer_still_kept(const Locked& at, const Key& key, const wire::Notice& question) {
  if (question.term != at.role().term || !at.is_settled(key)) return;
  const Object entry = at.shard.find(key);
  if (!at.shard.readable(entry)) {
    notify_others(at, What::kGone, key.text, question.version);
  } else if (entry.version() == question.version && store::is_queue(entry.place())) {
    notify_others(at, What::kSpent, key.text, question.version);
  }
}

}  // namespace

bool worth_a_hint(const Locked& at, Object object, uint32_t grants) {
  if (object.counted()) return at.role().head || !at.role().others.empty();
  if (at.role().others.empty() || object.has(store::kMirror)) return false;
  const uint32_t last_used = object.slot().queued;
  const bool idle = store::is_queue(object.place()) &&
                    (store::queue_time(at.shard.now()) - last_used > kIdleQueueTime ||
                     at.replica.store().turnover().has_stepped_since(last_used));
  return object.slot().heat < store::kMaxHeat || idle ||
         -at.shard.counters()[store::kGrants] % kHintEvery < grants;
}

void note_grant(const Locked& at, Object object) {
  const wire::Hint hint = hint_of(at, object, {.granted = 1});
  if (!object.counted()) {
    // It only orders eviction.
    for (const auto& peer : at.role().others) tell(at, peer, hint, Traffic::kIdleHint);
  } else if (counts_here(at.role(), at.shard.readable(object))) {
    hint_others(at, object, hint.change, Traffic::kGrantHint);
  } else {
    hint_head(at, hint);
  }
}

bool release_counted(Replica& replica, Context& context, store::Shard& shard, Object object,
                     uint64_t sequence, wire::Reading lease) {
  const bool verified = lease.verified;
  const std::string text(object.key());
  const Version version = object.version();
  const Tally before = tally_of(object);
  const bool stays = shard.readable(object);
  if (shard.release(object, sequence, verified) != lease::Released::kCounted) return false;
  const bool last = !object.slot().lease.held(shard.now());
  const Key key(text);
  const Locked at = replica.lock(context, key);
  const Role& role = at.role();
  const Tally change = verified ? Tally{.verified = 1} : Tally{.granted = -1};
  if (!counts_here(role, stays)) {
    wire::Hint hint{text, version, role.term, change, {0, before.verified + 1}};
    if (verified) wire::add_reading(hint.reads, lease);
    hint_head(at, hint);
  } else if (!verified) {
    forget_unreleased(at, object);
    hint_others(at, object, change, Traffic::kReleaseHint);
  } else if (add_reads(at, key, object, 1) && add_names(at, key, object, {&lease, 1})) {
    hint_others(at, object, change, Traffic::kReleaseHint);
  }
  return last;
}

void take_hint(const Locked& at, const Key& key, const wire::Hint& hint) {
  const Object object = version_of(at, key, hint.version);
  if (!object) return;
  if (!object.counted()) return at.shard.note_remote_lease(object, 1);
  const Role& role = at.role();
  const bool filled_since = hint.capped || role.joining() || hint.term < role.since;
  const Tally change =
      filled_since ? capped(hint.change, tally_of(object), hint.total) : hint.change;
  if (change.granted < 0) forget_unreleased(at, object);
  if (!add(at, key, object, change) || !add_names(at, key, object, hint.reads)) return;
  if (hint.pass_on) return hint_others(at, object, change, Traffic::kReleaseHint);
  if (role.next && (hint.for_next || hint.term < role.next_since)) hint_joiner(at, object, change);
}

void take_count_notice(const Locked& at, const Key& key, const wire::Notice& notice) {
  if (notice.what == What::kStillKept) return answer_still_kept(at, key, notice);
  const Object object = version_of(at, key, notice.version);
  if (!object || !object.counted()) return;
  if (notice.what == What::kGone) return consume(at, key, object);
  if (is_spent(object)) return;
  LH_PROBE("counts.lost_hint_made_up");
  raise_tally(at, key, object, {.granted = static_cast<int32_t>(object.terms().reads)});
  notify_others(at, What::kSpent, key.text, notice.version);
}

void take_readings(const Locked& at, const Key& key, Version version,
                   const wire::Readings& leases) {
  const Object object = version_of(at, key, version);
  if (object && object.counted()) add_names(at, key, object, leases);
}

void ask_if_still_kept(const Locked& at, Object object) {
  notify_others(at, What::kStillKept, object.key(), object.version());
}

void send_missed_reads(const Locked& at, Object filled, Tally sent) {
  const Tally total = tally_of(filled);
  const wire::Readings names = total.verified > 0 ? named_reads(at, filled) : wire::Readings{};
  if ((total == sent && names.empty()) || !at.role().next) return;
  if (total != sent) LH_PROBE("counts.read_during_a_fill");
  const Tally change{total.granted - sent.granted, total.verified - sent.verified};
  // No other hint tells of these leases, and a cap would drop them if a later one came first.
  wire::Hint hint{
      filled.key(), filled.version(), at.role().term, change, {INT32_MAX, total.verified}, true};
  hint.reads = names;
  tell(at, at.role().next, hint);
}

void raise_tally(const Locked& at, const Key& key, Object object, Tally total) {
  add(at, key, object, capped({INT32_MAX, UINT32_MAX}, tally_of(object), total));
}

// A lease may yet be given back, and this must not pass the hint of either. So it leaves alone what
// another copy has leased of late, or this process has only just.
void report_if_spent(const Locked& at, Object value) {
  if (!at.role().head || !at.shard.readable(value) || !value.counted() || !is_spent(value)) return;
  const Time now = at.shard.now();
  const Time granted_at = value.slot().lease.expiry() - at.replica.store().options().timing.span();
  const bool just_leased = at.shard.counters()[store::kGrants] > 0 &&
                           value.slot().lease.held(now) && now - granted_at < kHintTime;
  if (!just_leased && now >= Time(int64_t{value.terms().hold_until}))
    tell(at, at.role().head, wire::Notice{What::kSpent, value.key(), value.version()});
}

}  // namespace leasehold::replication
