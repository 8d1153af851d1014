#include "replication/read_counts.h"

#include "base/probe.h"
#include "replication/absence.h"
#include "replication/count_news.h"
#include "replication/early_reads.h"
#include "replication/messages.h"

namespace leasehold::replication {
namespace {

using store::Object;
using wire::Tally;
using What = wire::Notice::What;

void notify_others(const Locked& at, What what, std::string_view key, Version version) {
  for (const auto& peer : at.role().others)
    tell(at, peer, wire::Notice{what, key, version, at.role().term});
}

Object counted_version(const Locked& at, const Key& key, Version version) {
  const Object object = at.find_version(key, version);
  return object && object.counted() ? object : Object{};
}

// One read is all of an object with `reads=1`, so nothing about it needs remembering.
Evidence& evidence_on(const Locked& at, Version version, uint32_t reads, Evidence& scratch) {
  return reads > 1 ? at.extras.counts.evidence.update({at.id, version}) : scratch;
}

// Gives the tally if it has risen. The object may be gone then. One that is staged goes when it is
// published.
std::optional<Tally> raise_to(const Locked& at, const Key& key, Object object, Tally total,
                              Time hold_until) {
  const uint32_t reads = object.terms().reads;
  total = wire::higher(total, tally_of(object));
  if (total.known_reads() >= reads) total = {reads, reads};
  total.ended = std::clamp(total.ended, total.verified, reads);
  if (total.named != 0) total.named = std::min(total.named, total.verified + store::kMostUnadded);
  if (total == tally_of(object)) return std::nullopt;
  const Version version = object.version();
  const bool staged = object.state() == store::State::kStaged;
  at.shard.set_tally(object, total.ended, total.verified, total.known_reads(), hold_until);
  if (total.verified == reads) {
    ++at.shard.counters()[store::kConsumed];
    at.extras.counts.evidence.erase({at.id, version});
    if (!staged) at.shard.remove(key, version, /*id=*/version);
  }
  return total;
}

void spread_tally(const Locked& at, Object object) {
  spread(at, object.key(), object.version(), tally_of(object), object.terms().hold_until());
}

void answer_still_kept(const Locked& at, const Key& key, const wire::Notice& question) {
  const Object object = counted_version(at, key, question.version);
  if (object) {
    report_reads(at, object);
  } else if (at.role().holding >= Holding::kWholeCopy) {
    if (question.term == at.role().term && at.is_settled(key) &&
        !at.shard.readable(at.shard.find(key)))
      notify_others(at, What::kGone, key.text, question.version);
    return;
  } else if (retell_last_read(at, key, question.version)) {
    return;
  }
  // It follows the tally.
  if (const auto asker = question.number != 0 ? peer_of(at, question.sender) : nullptr) {
    tell(at, asker,
         wire::Notice{What::kKept, key.text, question.version, at.role().term, at.replica.self().id,
                      question.number},
         Traffic::kReleaseHint);
  }
}

// Gives the tally if it has risen.
std::optional<Tally> take_evidence(const Locked& at, const Key& key, Object object,
                                   const wire::Counts& counts, Time hold_until) {
  const uint32_t reads = object.terms().reads;
  Evidence scratch;
  Evidence& evidence = evidence_on(at, object.version(), reads, scratch);
  for (const wire::Share& share : counts.shares) wire::add_share(evidence.shares, share);
  for (const wire::Reading& name : counts.names) evidence.add_name(name);
  return raise_to(at, key, object, wire::higher(counts.total, evidence.proves(reads)), hold_until);
}

}  // namespace

CountedObject describe_counted(Object object) {
  return {std::string(object.key()), object.version(), object.terms().reads, tally_of(object)};
}

// It counts even if the object has left this node since, as in a move.
void count_reads(const Locked& at, const CountedObject& object, Tally change, wire::Reading name,
                 Time hold_until) {
  const Key key(object.key);
  const Object held = counted_version(at, key, object.version);
  const Tally before = wire::higher(object.tally, held ? tally_of(held) : Tally{});
  Evidence scratch;
  Evidence& evidence = evidence_on(at, object.version, object.reads, scratch);
  const uint64_t self = at.replica.self().incarnation;
  if (wire::Share* own = wire::find_share(evidence.shares, self, evidence.own_share)) {
    own->counted = own->counted + change;
  } else {
    evidence.own_share = ++at.extras.counts.numbers;
    wire::add_share(evidence.shares, {self, evidence.own_share, before, change});
  }
  evidence.add_name(name);
  const Tally total = wire::higher(before + change, evidence.proves(object.reads));
  const std::optional<Tally> raised = held ? raise_to(at, key, held, total, hold_until) : total;
  if (raised) spread(at, object.key, object.version, *raised, hold_until);
}

void take_counts(const Locked& at, const Key& key, const wire::Counts& counts) {
  acknowledge(at, counts);
  const Time hold_until =
      at.shard.now() + std::clamp<Duration>(counts.hold, 0s, wire::kMaxDuration);
  std::optional<Tally> raised;
  if (const Object object = counted_version(at, key, counts.version)) {
    raised = take_evidence(at, key, object, counts, hold_until);
  } else {
    keep_early_reads(at, key, counts.version, counts.total, counts.names, hold_until, &counts);
  }
  if (raised || (counts.pass_on && at.role().in_chain()))
    spread(at, key.text, counts.version, raised.value_or(counts.total), hold_until, &counts);
}

void take_count_notice(const Locked& at, const Key& key, const wire::Notice& notice) {
  if (notice.what == What::kStillKept) return answer_still_kept(at, key, notice);
  if (notice.what == What::kKept) return take_kept(at, notice);
  take_tally(at, key, notice.version, wire::kAllReads);
}

void count_early_reads(const Locked& at, const Key& key, Version version) {
  const std::optional<EarlyReads> early = take_early_reads(at, version);
  const Object object = early ? counted_version(at, key, version) : Object{};
  if (!object) return;
  const wire::Counts counts{.total = early->total, .names = early->names};
  if (const auto raised = take_evidence(at, key, object, counts, early->hold_until))
    spread(at, key.text, version, *raised, early->hold_until);
}

void take_tally(const Locked& at, const Key& key, Version version, Tally total) {
  const Object object = counted_version(at, key, version);
  if (!object) return;
  if (const auto raised = raise_to(at, key, object, total, Time(0)))
    spread(at, key.text, version, *raised, Time(0));
}

// A lease that is known only by its name may have a whole TTL to run.
void take_readings(const Locked& at, const Key& key, Version version,
                   const wire::Readings& leases) {
  const Time hold_until = wire::verified_among(leases).size() < leases.size()
                              ? at.shard.now() + at.replica.store().options().timing.span()
                              : Time(0);
  const Object object = counted_version(at, key, version);
  if (!object) return keep_early_reads(at, key, version, {}, leases, hold_until);
  const uint32_t reads = object.terms().reads;
  Evidence scratch;
  Evidence& evidence = evidence_on(at, version, reads, scratch);
  const wire::Readings known = evidence.names();
  for (const wire::Reading& name : leases) evidence.add_name(name);
  if (evidence.names() == known) return;
  const Tally before = tally_of(object);
  const auto raised = raise_to(at, key, object, evidence.proves(reads), hold_until);
  if (raised && raised->verified == reads) LH_PROBE("counts.told_by_the_reader");
  spread(at, key.text, version, raised.value_or(before), hold_until);
}

void ask_if_still_kept(const Locked& at, Object object) {
  notify_others(at, What::kStillKept, object.key(), object.version());
}

void send_missed_reads(const Locked& at, Object filled, Tally sent) {
  if (tally_of(filled) != sent || at.extras.counts.evidence.find({at.id, filled.version()}))
    spread_tally(at, filled);
}

void raise_tally(const Locked& at, const Key& key, Object object, Tally total) {
  raise_to(at, key, object, total, Time(0));
}

bool retell_last_read(const Locked& at, const Key& key, Version version) {
  if (version > at.partition.inherited) return false;
  auto& last_reads = at.partition.last_reads;
  if (!last_reads) last_reads = at.shard.log().own_ids(at.id);
  if (!std::ranges::binary_search(*last_reads, version)) return false;
  LH_PROBE("counts.last_read_found_in_the_log");
  spread(at, key.text, version, wire::kAllReads, Time(0));
  return true;
}

void report_reads(const Locked& at, Object value) {
  if (at.shard.readable(value) && tally_of(value) != Tally{}) spread_tally(at, value);
}

}  // namespace leasehold::replication
