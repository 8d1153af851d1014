#include "replication/claims.h"

#include "base/probe.h"
#include "replication/chain.h"
#include "replication/gone_values.h"
#include "replication/owed_counts.h"
#include "replication/read_counts.h"

namespace leasehold::replication {
namespace {

using store::Object;

constexpr Duration kShortStall = 300ms;  // It may cost the node its membership,
constexpr Duration kTimeToRejoin = 3s;   // for so long.
constexpr Duration kStall = 1s;
constexpr Duration kTimeToCatchUp = 300ms;   // From a stall, and from each late release.
constexpr Duration kLongStall = 4s;          // Clients give their connections up after twice this.
constexpr size_t kMostUntoldLapses = 16384;  // They are told after each tick.

// Every reader's own deadline has passed by then, and the other copies hear before the lease ends.
Duration lead_of_a_lapse(const Locked& at) { return at.replica.store().options().timing.skew / 4; }

void set_lapse(const Locked& at, Version version, OpenClaims& claims, Time expiry) {
  auto& lapses = at.extras.counts.lapses;
  const CountedId id(at.id, version);
  lapses.erase({claims.lapse_at, id});
  claims.lapse_at = expiry - lead_of_a_lapse(at);
  if (claims.count > 0) {
    lapses.emplace(claims.lapse_at, id);
  } else {
    at.extras.counts.claims.erase(id);
  }
}

void open_claim(const Locked& at, Object object, uint64_t token) {
  OpenClaims& claims = at.extras.counts.claims[{at.id, object.version()}];
  if (claims.count == 0) claims = {std::string(object.key()), 0, token, at.shard.now()};
  ++claims.count;
  claims.first_token = std::min(claims.first_token, token);
  set_lapse(at, object.version(), claims,
            std::max(object.slot().lease.expiry(), claims.lapse_at + lead_of_a_lapse(at)));
}

// False if it has lapsed already. The claims that are left end no later than `expiry`.
bool close_claim(const Locked& at, Version version, uint64_t token, Time expiry) {
  const auto entry = at.extras.counts.claims.find({at.id, version});
  if (entry == at.extras.counts.claims.end() || token < entry->second.first_token) return false;
  OpenClaims& claims = entry->second;
  --claims.count;
  set_lapse(at, version, claims, std::min(expiry, claims.lapse_at + lead_of_a_lapse(at)));
  return true;
}

// Gives whether the lease, whose claim was `was`, is in the tally already.
bool end_claim(const Locked& at, Version version, uint64_t token, Claim was, Time expiry) {
  return was == Claim::kSpent || (was == Claim::kOpen && !close_claim(at, version, token, expiry));
}

// Its reader is still sending the count, which an eviction would make too late.
void owe_spent_lease(const Locked& at, std::string_view key, Version version) {
  owe_ended_leases(at, key, version, 1, kNever);
}

// The reader of a refused count may yet give the lease back, so its claim stays open. False if that
// has lapsed already.
bool note_refused_count(const Locked& at, Version version, uint64_t token) {
  const auto entry = at.extras.counts.claims.find({at.id, version});
  if (entry == at.extras.counts.claims.end() || token < entry->second.first_token) return false;
  return entry->second.count_was_refused = true;
}

// What is sent to a node that stalls waits for it in its sockets. What is sent to one that is cut
// off may be lost with its sender.
void note_attendance(Attendance& node, Time now, bool is_member) {
  const Duration gap = now - std::exchange(node.looked_at, now);
  if (gap > kShortStall) node.woke_at = now;
  if (gap > kStall) node.caught_up_at = now + kTimeToCatchUp;
  if (gap > kStall && !is_member) node.left_out_at = now;
  if (gap > kLongStall || (!is_member && now - node.woke_at > kTimeToRejoin)) node.absent_at = now;
}

// Whether the node may have missed that one of them was given back. Clients hold their releases
// back from a node that has left the map.
bool is_in_doubt(const OpenClaims& claims, const Attendance& node) {
  return claims.since < node.absent_at ||
         (claims.since < node.left_out_at && claims.lapse_at < node.left_out_at + kTimeToRejoin);
}

// The timer may not have noticed the stall yet.
bool is_catching_up(const Attendance& node, Time now) {
  return now < node.caught_up_at || now - node.looked_at > kStall;
}

// For a lease that has expired, perhaps while its release or renewal waited for a stalled node. Its
// claim is no longer known, so it is taken to have been open.
void take_late_release(const Locked& at, Version version, uint64_t token) {
  Attendance& node = at.extras.counts.attendance;
  if (is_catching_up(node, at.shard.now()) && close_claim(at, version, token, kNever))
    node.caught_up_at = at.shard.now() + kTimeToCatchUp;
}

// As any node takes it. A lease that it did not grant may have a whole TTL to run.
Counting counting_of(const Locked& at, const wire::Count& count) {
  Counting counting{.of = count.version,
                    .ended = count.claim == Claim::kNone ? 1U : 0U,
                    .callers = count.claim != Claim::kSpent ? 1U : 0U};
  if (count.verified) {
    counting.verified = 1;
    counting.heard = count.heard;
    counting.has_waited = count.has_waited;
  } else {
    counting.was_last_caller = count.reads_left == 1;
    counting.hold = at.replica.store().options().timing.span();
  }
  return counting;
}

}  // namespace

void take_claim(const Locked& at, Object object, uint64_t token, Claim claim) {
  const std::optional<Claim> was = at.shard.claim_of(object, token);
  if (!was && claim == Claim::kWithdrawn) take_late_release(at, object.version(), token);
  if (!was || *was >= claim) return;
  const Time expiry = object.slot().lease.expiry();
  if (end_claim(at, object.version(), token, *was, expiry))
    return at.shard.set_claim(token, Claim::kSpent);
  at.shard.set_claim(token, claim);
  if (claim == Claim::kOpen) open_claim(at, object, token);
  if (claim == Claim::kSpent) owe_spent_lease(at, object.key(), object.version());
}

bool release_counted(const Locked& at, Object object, uint64_t token) {
  const Version version = object.version();
  const std::optional<Claim> was = at.shard.claim_of(object, token);
  if (!was) take_late_release(at, version, token);
  if (at.shard.release(object, token) != lease::Released::kCounted) return false;
  const Time expiry = object.slot().lease.expiry();
  end_claim(at, version, token, was.value_or(Claim::kNone), expiry);
  return at.shard.now() >= expiry;
}

// The first attempt to come here spends the lease, and no other node has been the head since its
// grant. A value that is replaced before the count's turn lasts only as long as its leases.
bool take_count(const Locked& at, const Key& key, Object object, const lease::Token& token,
                const wire::Count& count, Waiter waiter) {
  Counting counting = counting_of(at, count);
  const std::optional<Claim> was =
      object ? at.shard.claim_of(object, token.sequence) : std::nullopt;
  const bool keeps_claim = was == Claim::kOpen && count.verified && !takes_counts(at) &&
                           note_refused_count(at, count.version, token.sequence);
  const bool releases = was && count.verified && !count.keeps_lease && !keeps_claim;
  if (was && !keeps_claim) {
    counting.is_first =
        *was != Claim::kSpent && count.floor >= first_version(at.partition.head_since);
    if (counting.is_first && (!at.shard.readable(object) || at.pending_for(key) != nullptr)) {
      counting.lease = token;
      counting.owes_release = releases;
    }
    at.shard.set_claim(token.sequence, Claim::kSpent);
    if (releases && !counting.owes_release) at.shard.release(object, token.sequence);
    const Time now = at.shard.now();
    const Time expiry = object.slot().lease.expiry();
    if (!count.verified) counting.hold = expiry - now;
    const bool ends =
        !end_claim(at, count.version, token.sequence, *was, expiry) && count.claim == Claim::kOpen;
    if (ends && counting.is_first && takes_counts(at)) {
      counting.ended = 1;
    } else if (ends) {
      owe_spent_lease(at, key.text, count.version);
    }
  } else if (object && !was) {
    at.shard.release(object, token.sequence);  // Its last window may just have ended.
  }
  submit(at, {.op = {.kind = Kind::kCount,
                     .id = count.id,
                     .floor = count.floor,
                     .first_floor = count.first_floor,
                     .key = key.text,
                     .counting = counting},
              .hash = key.hash,
              .waiter = std::move(waiter)});
  return releases;
}

void release_after_count(const Locked& at, const Counting& count) {
  if (!count.owes_release) return;
  if (const Object object = leased_by(at, count)) at.shard.release(object, count.lease->sequence);
}

std::optional<uint64_t> renew_counted(const Locked& at, Object object, uint64_t token) {
  const std::optional<Claim> was = at.shard.claim_of(object, token);
  if (!was) {
    take_late_release(at, object.version(), token);
    return std::nullopt;
  }
  const bool in_tally = end_claim(at, object.version(), token, *was, object.slot().lease.expiry());
  at.shard.set_claim(token, in_tally ? Claim::kSpent : Claim::kWithdrawn);
  const std::optional<uint64_t> fresh = at.shard.renew(object, token);
  if (fresh && in_tally) at.shard.set_claim(*fresh, Claim::kSpent);
  return fresh;
}

void lapse_claims(const Locked& any) {
  CountBooks& books = any.extras.counts;
  const Time now = any.shard.now();
  note_attendance(books.attendance, now, any.fresh());
  if (is_catching_up(books.attendance, now)) return;
  for (size_t i = books.owed.size(); i < kMostUntoldLapses && !books.lapses.empty(); ++i) {
    if (books.lapses.begin()->first > now) return;
    const CountedId id = books.lapses.extract(books.lapses.begin()).value().second;
    const OpenClaims claims = std::move(books.claims.extract(id).mapped());
    if (is_in_doubt(claims, books.attendance)) {
      LH_PROBE("counts.claim_in_doubt");
      continue;
    }
    LH_PROBE("counts.claim_lapsed");
    owe_ended_leases(any, claims.key, id.second, claims.count,
                     claims.count_was_refused ? kNever : claims.lapse_at + lead_of_a_lapse(any));
  }
}

}  // namespace leasehold::replication
