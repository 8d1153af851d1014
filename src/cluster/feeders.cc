#include "cluster/feeders.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kMaxSwarms = 16384;
constexpr size_t kMaxNodes = 1024;        // Of those that hold a piece, and of those that ask.
constexpr Duration kLongestFeed = 500ms;  // After that, the feeder takes another node as well.
constexpr Duration kLongestAsk = 1s;
constexpr Duration kSwarmTime = 10s;

uint64_t hash_of(const wire::PieceId& piece) { return hash_bytes(wire::encode(piece)); }

}  // namespace

// Past a bound, a node fetches from the object itself.
void Feeders::ask(const wire::AskFeeder& request, Waiter waiter, Time now) {
  const uint64_t hash = hash_of(request.piece);
  const Lock lock(mutex_);
  if (swarms_.size() >= kMaxSwarms && !swarms_.contains(hash))
    return waiter.reply_to<wire::AskFeeder>({});
  Swarm& swarm = swarms_[hash];
  if (swarm.askers.size() >= kMaxNodes) return waiter.reply_to<wire::AskFeeder>({});
  swarm.used_at = now;
  swarm.free_feeder_of(request.node);
  std::erase_if(swarm.holders, [&](const Holder& holder) {
    return holder.node != 0 && (holder.node == request.node || holder.node == request.failed);
  });
  // Those that come first pass the piece on most often, so the order differs for each piece.
  const uint64_t turn = hash_bytes(wire::encode(hash ^ request.node));
  swarm.askers.push_back({request.node, std::move(waiter), now, turn});
  swarm.match(now);
}

void Feeders::end_feed(const wire::EndFeed& request, Time now) {
  const Lock lock(mutex_);
  const auto found = swarms_.find(hash_of(request.piece));
  if (found == swarms_.end()) return;
  Swarm& swarm = found->second;
  swarm.used_at = now;
  swarm.free_feeder_of(request.node);
  if (request.can_feed && swarm.holders.size() < kMaxNodes &&
      std::ranges::find(swarm.holders, request.node, &Holder::node) == swarm.holders.end())
    swarm.holders.push_back({request.node});
  swarm.match(now);
}

void Feeders::expire(Time now) {
  const Lock lock(mutex_);
  for (auto entry = swarms_.begin(); entry != swarms_.end();) {
    Swarm& swarm = entry->second;
    swarm.match(now);
    std::erase_if(swarm.askers, [&](const Asker& asker) {
      const bool overdue = now - asker.since >= kLongestAsk;
      if (overdue) asker.waiter.reply(Status::kBusy);
      return overdue;
    });
    const bool idle = swarm.askers.empty() && now - swarm.used_at >= kSwarmTime;
    idle ? swarms_.erase(entry++) : void(++entry);
  }
}

void Feeders::Swarm::free_feeder_of(NodeId node) {
  for (Holder& holder : holders) {
    for (Feed& feed : holder.under_way) {
      if (feed.to == node) feed = {};
    }
  }
}

Feeders::Feed* Feeders::Holder::free_feed(Time now) {
  for (Feed& feed : under_way) {
    if (feed.to == 0 || now - feed.since >= kLongestFeed) return &feed;
  }
  return nullptr;
}

void Feeders::Swarm::match(Time now) {
  while (!askers.empty()) {
    Holder* feeder = nullptr;
    for (Holder& holder : holders) {
      const bool free = holder.free_feed(now) != nullptr;
      if (free && (feeder == nullptr || holder.feeds <= feeder->feeds)) feeder = &holder;
    }
    if (feeder == nullptr) return;
    const auto asker = std::ranges::min_element(askers, {}, &Asker::turn);
    *feeder->free_feed(now) = {asker->node, now};
    ++feeder->feeds;
    asker->waiter.reply_to<wire::AskFeeder>({feeder->node});
    askers.erase(asker);
  }
}

}  // namespace leasehold::cluster
