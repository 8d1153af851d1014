#include "client/keeper.h"

#include "base/threads.h"
#include "client/holding.h"
#include "client/round.h"

namespace leasehold::client {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kIdleLookEvery = 2s;
constexpr Duration kChoreTime = 500ms;
constexpr Duration kLongestChore = 8s;
constexpr int kFailuresWhileClosing = 3;
constexpr int kLanesPerLook = 64;

// Rounded down, so that many leases go in one batch.
Time renewal_time(const Holding& holding) {
  return holding.renew_at() - holding.renew_at() % std::max<Duration>(holding.grant.ttl / 8, 1ns);
}

Duration retry_gap(const Holding& holding) {
  return std::clamp<Duration>(holding.grant.ttl / 32, 5ms, kLookEvery);
}

// Visits first the nodes that have gone longest without failing, until `failures` visits fail.
template <typename Visit>
void visit_soundest_first(const std::vector<Endpoint*>& endpoints, int failures, Visit visit) {
  std::vector<std::pair<Time, Endpoint*>> order;
  order.reserve(endpoints.size());
  for (Endpoint* endpoint : endpoints) order.emplace_back(endpoint->failed_at(), endpoint);
  std::sort(order.begin(), order.end());
  for (const auto& [failed_at, endpoint] : order) {
    if (!visit(*endpoint) && --failures == 0) return;
  }
}

}  // namespace

// The renewals that are due on one node. Any of their holdings may end meanwhile.
class Keeper::Renewals final : public Conversation {
 public:
  explicit Renewals(Keeper& keeper) : keeper_(keeper) {}

  void add(Holding& holding) {
    due_.push_back({&holding, holding.token()});
    ttl_ = holding.grant.ttl;
  }

  bool run(Endpoint& endpoint) {
    Core& core = keeper_.core_;
    // One that has just failed comes after the sound ones, so it can have longer.
    const Duration limit = endpoint.suspect(boot_time()) ? ttl_ / 8 : 0s;
    Call call = keeper_.chore(std::clamp(limit, kChoreTime, kLongestChore), true);
    asked_at_ = call.started();
    Round round(call, *this);
    for (size_t i = 0; i < due_.size(); ++i) round.add(endpoint, i);
    round.run();
    if (core.options.release && !spare_.empty()) core.release(endpoint, spare_);
    return answered_;
  }

 private:
  struct Due {
    Holding* holding;
    wire::TokenBytes token;
  };

  bool emit(size_t i, uint32_t id, Lane& lane) override {
    wire::append_request(lane.out.text(), id, wire::Renew{due_[i].token});
    return true;
  }

  void on_reply(size_t i, const Reply& reply) override {
    wire::TokenBytes fresh;
    const bool granted = reply.status == wire::Status::kOk && wire::decode(reply.body, fresh);
    const Lock lock(keeper_.mutex_);
    if (const auto entry = keeper_.renewed_.find(due_[i].holding);
        entry != keeper_.renewed_.end()) {
      Holding& holding = *entry->first;
      if (granted) fresh = holding.replace(due_[i].token, fresh, asked_at_);
      entry->second = holding.token() == due_[i].token ? kNever : renewal_time(holding);
    }
    if (granted) spare_.push_back({fresh});
  }

  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {
    answered_ = false;
  }

  Keeper& keeper_;
  std::vector<Due> due_;
  std::vector<wire::Release> spare_;
  Duration ttl_{0};
  Time asked_at_{0};
  bool answered_ = true;
};

Keeper::~Keeper() {
  {
    const Lock lock(mutex_);
    stopping_ = true;
    changed_.notify_all();
  }
  if (thread_.joinable()) thread_.join();
  tidy(true);
}

void Keeper::wake() {
  const Lock lock(mutex_);
  if (stopping_) return;
  watching_ = woken_ = true;
  changed_.notify_all();
  if (!thread_.joinable()) thread_ = start_without_signals([this] { run(); });
}

void Keeper::keep_renewed(Holding& holding) {
  {
    const Lock lock(mutex_);
    const Time when = renewed_[&holding] = renewal_time(holding);
    if (when >= next_renewal_) return;
    next_renewal_ = when;
  }
  wake();
}

void Keeper::stop_renewing(Holding& holding) {
  const Lock lock(mutex_);
  renewed_.erase(&holding);
}

// Giving up on a node costs the connection, and a busy node can least afford to greet all its
// clients again. So after kChoreTime a chore goes on, for as long as nothing better is waiting.
Call Keeper::chore(Duration limit, bool urgent) {
  Call call = Call::in_background(core_, limit);
  call.give_way([this, urgent, began = call.started()](Time now) {
    if (now - began < kChoreTime) return false;
    const Lock lock(mutex_);
    return stopping_ || (!urgent && (woken_ || now >= next_renewal_));
  });
  return call;
}

void Keeper::run() {
  pthread_setname_np(pthread_self(), "leasehold");
  mutex_.lock();
  for (int quiet_looks = 0; !stopping_;) {
    woken_ = false;
    // Callers stop skipping their wake-ups one look before this thread stops looking.
    watching_ = quiet_looks == 0;
    mutex_.unlock();
    renew_due();
    quiet_looks = tidy(false) ? 0 : std::min(quiet_looks + 1, 2);
    mutex_.lock();
    const Duration wait = std::min<Duration>(next_renewal_ - boot_time(),
                                             quiet_looks < 2 ? kLookEvery : kIdleLookEvery);
    if (!woken_ && !stopping_) changed_.wait_for(mutex_, wait);
    if (woken_) quiet_looks = 0;
  }
  mutex_.unlock();
}

void Keeper::renew_due() {
  absl::flat_hash_map<Endpoint*, Renewals> by_node;
  std::vector<Endpoint*> nodes;
  {
    const Lock lock(mutex_);
    const Time now = boot_time();
    if (now < next_renewal_) return;
    for (auto& [holding, when] : renewed_) {
      if (now < when) continue;
      when = holding->check(now).ok() ? now + retry_gap(*holding) : kNever;
      if (when == kNever) continue;
      const auto [node, added] = by_node.try_emplace(&holding->endpoint, *this);
      if (added) nodes.push_back(node->first);
      node->second.add(*holding);
    }
  }
  visit_soundest_first(nodes, 1, [&](Endpoint& node) { return by_node.at(&node).run(node); });
  const Lock lock(mutex_);
  next_renewal_ = kNever;
  for (const auto& [holding, when] : renewed_) next_renewal_ = std::min(next_renewal_, when);
}

bool Keeper::tidy(bool closing) {
  bool later = false;
  std::vector<Endpoint*> wanting;
  const std::shared_ptr<const Routes> routes = core_.router.current();
  for (Endpoint* node : core_.router.endpoints()) {
    const Endpoint::Chores chores = node->tidy(boot_time(), closing);
    later |= chores.later;
    // Every client has releases for a node that has died, and would dial it at each look.
    const bool gone =
        routes && routes->map.cluster != 0 && !routes->lists(*node, node->incarnation());
    if (chores.flush && !((closing || gone) && node->suspect(boot_time()))) wanting.push_back(node);
  }
  visit_soundest_first(wanting, closing ? kFailuresWhileClosing : 1, [&](Endpoint& node) {
    for (int lanes = 0; lanes < kLanesPerLook && node.tidy(boot_time(), closing).flush; ++lanes) {
      Call call = chore(kLongestChore, false);
      if (!ask(call, node, wire::Ping{}).ok()) return false;
    }
    return true;
  });
  return later;
}

}  // namespace leasehold::client
