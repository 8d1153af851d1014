#include "cluster/room_claim.h"

#include "base/probe.h"

namespace leasehold::cluster {
namespace {

constexpr int kRestInTrials = 20;

}  // namespace

OpenRoom open_room(const store::Store& store) {
  const store::Usage usage = store.usage();
  const auto beside = [&](uint64_t held) {
    return store.capacity() - std::min(store.capacity(), held);
  };
  // One with `reads` is in the way for as long whether or not it is leased now.
  const uint64_t until_read =
      std::min(usage.until_removed + usage.counted, usage.kept + usage.leased);
  return {beside(usage.until_removed),
          beside(std::max({usage.until_removed, usage.kept, until_read})),
          beside(usage.kept + usage.leased), usage.free + usage.evictable};
}

size_t RoomClaim::obstacle() const {
  size_t first = 0;
  while (first + 1 < kObstacles && open_[first] >= size_) ++first;
  return first;
}

OpenRoom RoomClaim::open_but_for_newcomers() const {
  const store::Newcomers::Held later = watch_->held();
  OpenRoom open = open_;
  open[static_cast<size_t>(Obstacle::kKeep)] += later.until_removed;
  open[static_cast<size_t>(Obstacle::kReads)] += later.kept;
  return open;
}

void RoomClaim::update(const OpenRoom& open, Time now) {
  const auto change = static_cast<int64_t>(open[obstacle()] - open_[obstacle()]);
  open_ = open;
  gain_ += change;
  claimed_ = std::min(claimed_ + std::max<int64_t>(change, 0), size_);
  // A lease that comes and goes frees nothing, unless it is on a put that came later.
  if (obstacle() >= static_cast<size_t>(Obstacle::kLease))
    claimed_ = std::min<uint64_t>(claimed_, std::max(gain_, best_gain_) + let_pass_);
  if (gain_ > best_gain_) {
    best_gain_ = gain_;
    trial_ends_ = kNever;
  } else if (now >= trial_ends_) {
    LH_PROBE("room.claim_given_back");
    claimed_ = std::min<uint64_t>(claimed_, best_gain_);
    rests_until_ = now + kRestInTrials * trial_;
    let_pass_ = 0;
    trial_ = std::min<Duration>(2 * trial_, 1h);
    trial_ends_ = kNever;
  }
}

bool RoomClaim::allows(uint64_t size, Obstacle becomes, Time now) {
  const size_t kind = obstacle();
  if (static_cast<size_t>(becomes) > kind) return true;
  if (now < rests_until_) claimed_ = std::min<uint64_t>(claimed_, best_gain_);
  uint64_t claim = claimed_;
  bool shut_out = false;
  if (kind <= static_cast<size_t>(Obstacle::kReads)) {
    const OpenRoom open = open_but_for_newcomers();
    const uint64_t freed = open[kind] - std::min(open[kind], open_at_first_[kind]);
    shut_out = std::min(open[0], open[1]) < size_;
    claim = shut_out ? freed : std::max(freed, claimed_);
  }
  // What is being written may turn out to be in the way.
  const uint64_t before_writes = open_[static_cast<size_t>(Obstacle::kLease)];
  const uint64_t writing =
      kind + 1 == kObstacles ? 0 : before_writes - std::min(before_writes, open_.back());
  if (claim == 0 || store::footprint(size) + writing + claim <= open_[kind]) {
    let_pass_ += store::footprint(size);
    return true;
  }
  if (!shut_out && now >= rests_until_) trial_ends_ = std::min(trial_ends_, now + trial_);
  return false;
}

}  // namespace leasehold::cluster
