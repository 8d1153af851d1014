#include "cluster/mirrors.h"

namespace leasehold::cluster {
namespace {

using store::Object;

constexpr size_t kMaxClaims = 256;   // For each shard.
constexpr Duration kClaimTime = 3s;  // Without any bytes arriving.
constexpr size_t kMaxRosters = 64;   // For each shard.
constexpr size_t kLongestRoster = 1024;
constexpr Duration kRosterTime = 10s;  // From the last node to enlist.
constexpr size_t kFanOut = 2;          // How many mirrors a copy, or a mirror, feeds.

}  // namespace

std::string mirror_key(std::string_view key, Version version) {
  return wire::encode(version).append(key);
}

Status Mirrors::find(const Locked& at, const Key& key, const std::weak_ptr<Outlet>& asker,
                     Object& object) {
  object = at.shard.find(key, true);
  if (object) return Status::kOk;
  Claims& claims = claims_[at.shard.number()];
  absl::erase_if(claims, [&](const auto& entry) {
    const std::shared_ptr<Outlet> outlet = entry.second.outlet.lock();
    return entry.second.until <= at.shard.now() || !outlet || outlet->closed();
  });
  if (claims.size() >= kMaxClaims) return Status::kFull;
  return claims.try_emplace(key.hash, Claim{asker, at.shard.now() + kClaimTime}).second
             ? Status::kAbsent
             : Status::kBusy;
}

void Mirrors::extend_claim(Context& context, const Upload& upload) {
  const uint64_t hash = hash_key(mirror_key(upload.op.key, upload.op.version));
  const Locked at = replica_.lock(context, replica_.partition_of(hash));
  Claims& claims = claims_[at.shard.number()];
  if (const auto claim = claims.find(hash); claim != claims.end())
    claim->second = {upload.waiter.outlet, at.shard.now() + kClaimTime};
  context.guard.unlock();
}

wire::Feeder Mirrors::enlist(Context& context, const wire::Enlist& request) {
  const uint64_t hash = hash_key(mirror_key(request.key, request.version));
  const Locked at = replica_.lock(context, replica_.partition_of(hash));
  Claims& claims = claims_[at.shard.number()];
  if (request.node != replica_.self().id)
    return place(rosters_[at.shard.number()], hash, request.node, at.shard.now());
  if (const auto claim = claims.find(hash); claim != claims.end())
    claim->second.until = at.shard.now() + kClaimTime;
  return {};
}

// Past a bound, a node fetches from the object itself.
wire::Feeder Mirrors::place(Rosters& rosters, uint64_t hash, NodeId node, Time now) {
  absl::erase_if(rosters, [&](const auto& entry) { return entry.second.until <= now; });
  if (rosters.size() >= kMaxRosters && !rosters.contains(hash)) return {};
  Roster& roster = rosters[hash];
  const size_t rank =
      std::find(roster.nodes.begin(), roster.nodes.end(), node) - roster.nodes.begin();
  if (rank == kLongestRoster) return {};
  if (rank == roster.nodes.size()) {
    roster.nodes.push_back(node);
    roster.until = now + kRosterTime;
  }
  wire::Feeder feeder{rank < kFanOut ? 0 : roster.nodes[rank / kFanOut - 1]};
  for (size_t above = rank; above >= kFanOut; above = above / kFanOut - 1) ++feeder.depth;
  return feeder;
}

void Mirrors::finish(Context& context, Upload upload) {
  const std::string joined = mirror_key(upload.op.key, upload.op.version);
  const Key key(joined);
  const Locked at = replica_.lock(context, replica_.partition_of(key.hash));
  Object object;
  if (upload.room) {
    const store::Description description{.key = joined,
                                         .version = upload.op.version,
                                         .flags = store::kMirror,
                                         .heat = 1,
                                         .checksums = upload.chunker.checksums()};
    object = at.shard.stage(key, description, *upload.room, 0);
  }
  if (object) at.shard.publish(key, object);
  claims_[at.shard.number()].erase(key.hash);
  at.extras.watchers.wake(key.hash);
  upload.waiter.reply(object || upload.op.kind == Kind::kRemove ? Status::kOk : Status::kFull);
}

}  // namespace leasehold::cluster
