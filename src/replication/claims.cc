#include "replication/claims.h"

#include "base/probe.h"
#include "replication/read_counts.h"

namespace leasehold::replication {
namespace {

using store::Object;

constexpr Duration kShortStall = 300ms;  // It may cost the node its membership,
constexpr Duration kTimeToRejoin = 3s;   // for so long.
constexpr Duration kStall = 1s;
constexpr Duration kLongStall = 4s;  // Clients give their connections up after twice this.
constexpr int kLapsesPerTick = 1024;

// Every reader's own deadline has passed by then, and the other copies hear before the lease ends.
Duration lead_of_a_lapse(const Locked& at) { return at.replica.store().options().timing.skew / 4; }

void set_lapse(const Locked& at, OpenClaims& claims, Time expiry) {
  auto& lapses = at.extras.counts.lapses;
  const CountedId id(at.id, claims.object.version);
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
  if (claims.count == 0) claims = {describe_counted(object), 0, token, at.shard.now()};
  ++claims.count;
  claims.first_token = std::min(claims.first_token, token);
  set_lapse(at, claims,
            std::max(object.slot().lease.expiry(), claims.lapse_at + lead_of_a_lapse(at)));
}

// False if it has lapsed already. The claims that are left end no later than `expiry`.
bool close_claim(const Locked& at, Version version, uint64_t token, Time expiry) {
  const auto entry = at.extras.counts.claims.find({at.id, version});
  if (entry == at.extras.counts.claims.end() || token < entry->second.first_token) return false;
  OpenClaims& claims = entry->second;
  --claims.count;
  set_lapse(at, claims, std::min(expiry, claims.lapse_at + lead_of_a_lapse(at)));
  return true;
}

// Gives whether the lease, whose claim was `was`, is in the tally already.
bool end_claim(const Locked& at, Version version, uint64_t token, Claim was, Time expiry) {
  return was == Claim::kSpent || (was == Claim::kOpen && !close_claim(at, version, token, expiry));
}

// What is sent to a node that stalls waits for it in its sockets. What is sent to one that is cut
// off may be lost with its sender.
void note_attendance(Attendance& node, Time now, bool is_member) {
  const Duration gap = now - std::exchange(node.looked_at, now);
  if (gap > kShortStall) node.woke_at = now;
  if (gap > kStall) node.stalled_until = now;
  if (gap > kLongStall || (!is_member && now - node.woke_at > kTimeToRejoin)) node.absent_at = now;
}

// Whether the node may have missed that one of them was given back.
bool is_in_doubt(const OpenClaims& claims, const Attendance& node) {
  return claims.since < node.absent_at ||
         (claims.since < node.stalled_until && claims.lapse_at < node.stalled_until + kStall);
}

}  // namespace

void take_claim(Replica& replica, Context& context, Object object, uint64_t token, Claim claim,
                wire::Reading name) {
  const CountedObject counted = describe_counted(object);
  const Key key(counted.key);
  const Locked at = replica.lock(context, key);
  const Time expiry = object.slot().lease.expiry();
  name.verified = false;
  const std::optional<Claim> was = at.shard.claim_of(object, token);
  if (!was && claim == Claim::kSpent) return take_readings(at, key, counted.version, {name});
  if (!was || *was >= claim) return;
  const bool lapsed = end_claim(at, counted.version, token, *was, expiry);
  at.shard.set_claim(token, lapsed ? Claim::kSpent : claim);
  if (claim == Claim::kOpen) open_claim(at, object, token);
  if (claim == Claim::kSpent) count_reads(at, counted, {.ended = lapsed ? 0U : 1U}, name, expiry);
}

// A read whose release comes late, or again, can no longer be added, but its name still tells.
bool release_counted(Replica& replica, Context& context, Object object, uint64_t token,
                     wire::Reading name) {
  const CountedObject counted = describe_counted(object);
  const Key key(counted.key);
  const Locked at = replica.lock(context, key);
  const std::optional<Claim> was = at.shard.claim_of(object, token);
  if (at.shard.release(object, token) != lease::Released::kCounted) {
    if (name.verified) take_readings(at, key, counted.version, {name});
    return false;
  }
  const Time expiry = object.slot().lease.expiry();
  const bool in_tally = end_claim(at, counted.version, token, was.value_or(Claim::kNone), expiry);
  if (name.verified) count_reads(at, counted, {.ended = in_tally ? 0U : 1U, .verified = 1}, name);
  return at.shard.now() >= expiry;
}

std::optional<uint64_t> renew_counted(const Locked& at, Object object, uint64_t token) {
  const std::optional<Claim> was = at.shard.claim_of(object, token);
  if (!was) return std::nullopt;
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
  for (int i = 0; i < kLapsesPerTick && !books.lapses.empty(); ++i) {
    if (books.lapses.begin()->first > now) return;
    const CountedId id = books.lapses.extract(books.lapses.begin()).value().second;
    const OpenClaims claims = std::move(books.claims.extract(id).mapped());
    if (is_in_doubt(claims, books.attendance)) {
      LH_PROBE("counts.claim_in_doubt");
      continue;
    }
    LH_PROBE("counts.claim_lapsed");
    count_reads(any.replica.lock(any.context, id.first), claims.object, {.ended = claims.count}, {},
                claims.lapse_at + lead_of_a_lapse(any));
  }
}

}  // namespace leasehold::replication
