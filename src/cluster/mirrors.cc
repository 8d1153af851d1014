#include "cluster/mirrors.h"

#include "replication/messages.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kMaxClaims = 256;    // For each job, in each shard.
constexpr size_t kMaxWaiters = 4096;  // For each shard.
constexpr Duration kClaimTime = 6s;
constexpr Duration kLongestAwait = 250ms;

size_t count_of(const auto& claims, uint64_t job) {
  return std::ranges::count_if(claims, [job](const auto& each) { return each.second.job == job; });
}

}  // namespace

Status Mirrors::find(Context& context, const wire::FindMirror& request,
                     const std::weak_ptr<Outlet>& asker, store::Object& object) {
  const Key key = key_of(request.piece);
  const Locked at = replica_.lock(context, key);
  object = at.shard.find(key, true);
  if (object) return Status::kOk;
  Claims& claims = claims_[at.shard.number()];
  if (claims.contains(key.hash)) return Status::kBusy;
  if (!request.claim) return Status::kAbsent;
  if (count_of(claims, request.piece.job) >= kMaxClaims) return Status::kFull;
  claims.emplace(
      key.hash,
      Claim{.outlet = asker, .until = at.shard.now() + kClaimTime, .job = request.piece.job});
  return Status::kAbsent;
}

void Mirrors::await(Context& context, const wire::PieceId& piece, Waiter waiter) {
  const Key key = key_of(piece);
  const Locked at = replica_.lock(context, key);
  if (!claims_[at.shard.number()].contains(key.hash)) return waiter.reply(Status::kOk);
  if (at.extras.watchers.size() >= kMaxWaiters) return waiter.reply(Status::kBusy);
  at.extras.watchers.add(key.hash, std::move(waiter), at.shard.now() + kLongestAwait);
}

// The first bytes renew a claim that has run out, and put an end to any other client's fill.
Status Mirrors::fill(Context& context, const wire::FillMirror& request,
                     const std::weak_ptr<Outlet>& filler) {
  const bool sound = !request.bytes.empty() && request.size <= wire::kPieceWindow &&
                     uint64_t{request.offset} + request.bytes.size() <= request.size;
  context.guard.unlock();
  std::optional<store::Room> room;
  if (sound && request.offset == 0)
    room = rooms_.take(context.evictor, 0, request.size, {}, nullptr, {.spares_jobs = true});
  const Key key = key_of(request.piece);
  const Locked at = replica_.lock(context, key);
  Claims& claims = claims_[at.shard.number()];
  if (!sound) return end_claim(at, key.hash, request.size == 0 ? Status::kOk : Status::kInvalid);
  if (request.offset == 0) {
    if (!room || count_of(claims, request.piece.job) > kMaxClaims)
      return end_claim(at, key.hash, Status::kFull);
    claims[key.hash] = {filler, at.shard.now() + kClaimTime, request.size,
                        Landing(std::move(*room)), request.piece.job};
  }
  const auto claim = claims.find(key.hash);
  if (claim == claims.end() || claim->second.size != request.size ||
      claim->second.landing->size != request.offset || claim->second.job != request.piece.job)
    return Status::kInvalid;
  return append(at, request, *claim->second.landing);
}

Status Mirrors::append(const Locked& at, const wire::FillMirror& request, Landing& landing) {
  Bytes bytes = as_bytes(request.bytes);
  const uint64_t from = std::exchange(landing.size, landing.size + bytes.size());
  for (const Bytes part :
       replication::slice_of(landing.room.extents(), replica_.store().base(), from, landing.size)) {
    landing.chunker.add(bytes.first(part.size()), const_cast<std::byte*>(part.data()));
    bytes = bytes.subspan(part.size());
  }
  if (landing.size < request.size) return Status::kOk;
  const Key key = key_of(request.piece);
  if (landing.chunker.digest() != request.digest) return end_claim(at, key.hash, Status::kInvalid);
  const store::Description description{.key = key.text,
                                       .version = request.piece.version,
                                       .flags = store::kMirror,
                                       .heat = 1,
                                       .checksums = landing.chunker.checksums()};
  const store::Object object = at.shard.stage(key, description, landing.room, 0);
  if (object) at.shard.publish(key, object);
  return end_claim(at, key.hash, object ? Status::kOk : Status::kFull);
}

Status Mirrors::end_claim(const Locked& at, uint64_t hash, Status status) {
  claims_[at.shard.number()].erase(hash);
  at.extras.watchers.wake(hash);
  return status;
}

void Mirrors::expire(const Locked& at) {
  absl::erase_if(claims_[at.shard.number()], [&](const auto& entry) {
    const std::shared_ptr<Outlet> outlet = entry.second.outlet.lock();
    const bool ended = entry.second.until <= at.shard.now() || !outlet || outlet->closed();
    if (ended) at.extras.watchers.wake(entry.first);
    return ended;
  });
}

}  // namespace leasehold::cluster
