#include "client/core/janitor.h"

#include <system_error>

#include "client/core/questions.h"
#include "client/core/round.h"
#include "client/core/unreached.h"
#include "client/presence.h"
#include "client/reads/holding.h"
#include "client/reads/own_reads.h"

namespace leasehold::client {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kSoonestLook = 1ms;
constexpr Duration kIdleLookEvery = 2s;
// A release has no reply, so nothing else shows that its way is blocked.
constexpr Duration kConfirmAfter = 1s;
constexpr Duration kLongestDetour = 150ms;  // Of a call that renews on the side.
constexpr Duration kShortestChore = 500ms;
// Giving up on a node costs the connection, and a busy node can least afford to greet all its
// clients again.
constexpr Duration kLongestChore = 8s;
// Of one node at a time. More could outlast their limit, and hold up the next that are due.
constexpr size_t kMostRenewals = 32'768;

// Rounded down, so that many leases go in one batch.
Time renewal_time(const Holding& holding) {
  return holding.renew_at() - holding.renew_at() % std::max<Duration>(holding.grant.ttl / 8, 1ns);
}

Duration retry_gap(const Holding& holding) {
  return std::clamp<Duration>(holding.grant.ttl / 32, 5ms, kLookEvery);
}

// Views come first, since their bytes are in use. The order owes nothing to addresses, so that a
// simulation replays.
void keep_most_urgent(std::vector<Holding*>& due) {
  std::vector<std::tuple<bool, Time, Holding*>> ranked;
  if (due.size() > kMostRenewals) {
    ranked.reserve(due.size());
    for (Holding* each : due) ranked.emplace_back(!each->was_viewed, each->renew_at(), each);
    std::ranges::nth_element(ranked, ranked.begin() + kMostRenewals);
    due.resize(kMostRenewals);
    for (size_t i = 0; i < due.size(); ++i) due[i] = std::get<Holding*>(ranked[i]);
  }
  std::ranges::sort(due, {}, [](const Holding* each) { return each->grant.token; });
}

// Any request takes a node's releases along, and its reply confirms them.
struct Pings final : Conversation {
  bool emit(size_t /*item*/, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::Ping{});
    return true;
  }
  void on_reply(size_t /*item*/, const Reply& /*reply*/) override {}
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kNone; }
};

// One attempt at each.
void fence(Core& core, std::span<const AbandonedWrites::Write> writes) {
  Call call = Call::in_background(core, kLongestChore);
  const std::shared_ptr<const Routes> routes = core.router.current();
  Questions<wire::Recall> fences(call);
  std::vector<const AbandonedWrites::Write*> asked;
  for (const AbandonedWrites::Write& write : writes) {
    const PartitionId partition = routes->map.partition_of(hash_key(write.key));
    Endpoint* const head = routes->head_of(partition);
    if (head == nullptr) continue;
    fences.add(*head, write.sent.fence(write.key, routes->partition(partition).term, *head),
               kNever);
    asked.push_back(&write);
  }
  const auto answers = fences.ask();
  for (size_t i = 0; i < asked.size(); ++i) {
    if (answers[i].ok()) core.abandoned_writes.note_fenced(asked[i]->key, asked[i]->sent.id);
  }
}

}  // namespace

// The renewals that are due on one node. Any of their holdings may end meanwhile.
class Janitor::Renewals final : public Conversation {
 public:
  explicit Renewals(Janitor& janitor) : janitor_(janitor) {}

  void add(Holding& holding) {
    due_.push_back({&holding, holding.grant.token, holding.token()});
    ttl_ = holding.grant.ttl;
  }

  Duration usual_limit() const { return std::clamp(ttl_ / 8, kShortestChore, kLongestChore); }
  bool has_left() const { return has_left_; }

  void run(Endpoint& endpoint, Duration limit) {
    Core& core = janitor_.core_;
    Call call = Call::in_background(core, limit);
    asked_at_ = call.started();
    Round round(call, *this);
    for (size_t i = 0; i < due_.size(); ++i) round.add(endpoint, i);
    round.run();
    if (!to_tell_.empty()) core.release(endpoint, to_tell_);
  }

 private:
  struct Due {
    Holding* holding;
    wire::TokenBytes first_token;  // Another holding may have its address by now.
    wire::TokenBytes token;
  };

  bool emit(size_t i, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id, wire::Renew{due_[i].token});
    has_left_ = true;
    return true;
  }

  void on_reply(size_t i, const Reply& reply) override {
    wire::TokenBytes fresh;
    const bool granted = reply.status == wire::Status::kOk && wire::decode(reply.body, fresh);
    const Lock lock(janitor_.mutex_);
    Holding* const holding = due_[i].holding;
    if (janitor_.asked_for_.contains(holding) && holding->grant.token == due_[i].first_token) {
      if (granted) holding->replace(due_[i].token, fresh, asked_at_, to_tell_);
      if (const auto entry = janitor_.renewed_.find(holding); entry != janitor_.renewed_.end())
        entry->second = holding->token() == due_[i].token ? kNever : renewal_time(*holding);
    } else if (granted && janitor_.core_.options.release) {
      to_tell_.push_back({fresh});
    }
  }

  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kLease; }

  Janitor& janitor_;
  std::vector<Due> due_;
  rpc::Releases::List to_tell_;
  Duration ttl_{0};
  Time asked_at_{0};
  bool has_left_ = false;
};

Janitor::~Janitor() {
  {
    const Lock lock(mutex_);
    stopping_ = true;
  }
  executor_.stop();
  deliver_last_counts(core_);
  std::vector<Endpoint*> nodes = core_.router.endpoints();
  // A node that was passed over as slow may owe grants, which are released as they come.
  std::erase_if(nodes, [now = boot_time()](Endpoint* node) {
    return (node->releases.empty() && !node->slow(now)) || node->suspect(now);
  });
  confirm(nodes, kShortestChore);
}

void Janitor::wake() {
  const Lock lock(mutex_);
  if (stopping_ || woken_) return;
  try {
    task_ ? task_->unpark() : void(task_ = executor_.start([this] { run(); }));
  } catch (const std::system_error&) {
    return;
  }
  woken_ = watching_ = running_ = true;
}

bool Janitor::running() {
  if (!running_) wake();
  return running_;
}

void Janitor::keep_renewed(Holding& holding) {
  {
    const Lock lock(mutex_);
    const Time when = renewed_[&holding] = renewal_time(holding);
    if (when >= next_renewal_) return;
    next_renewal_ = when;
  }
  wake();
}

void Janitor::stop_renewing(Holding& holding) {
  const Lock lock(mutex_);
  renewed_.erase(&holding);
}

void Janitor::forget(Holding& holding) {
  const Lock lock(mutex_);
  asked_for_.erase(&holding);
}

void Janitor::run() {
  if (core_.has_job_secret) executor_.start([this] { stay_connected(core_); });
  mutex_.lock();
  for (int quiet_looks = 0; !stopping_;) {
    if (std::exchange(woken_, false)) quiet_looks = 0;
    // Callers stop skipping their wake-ups one look before this task stops looking.
    watching_ = quiet_looks == 0;
    mutex_.unlock();
    renew_due();
    watch_for_cuts();
    const Duration later = tidy();
    resend_counts();
    fence_old_writes();
    quiet_looks = later != kNever ? 0 : std::min(quiet_looks + 1, 2);
    const Duration usual = quiet_looks < 2 ? kLookEvery : kIdleLookEvery;
    mutex_.lock();
    const Time until =
        std::min(next_renewal_, boot_time() + std::clamp(later, kSoonestLook, usual));
    mutex_.unlock();
    rpc::Task::current()->park(until);
    mutex_.lock();
  }
  mutex_.unlock();
}

void Janitor::renew_due() {
  const std::vector<Endpoint*> nodes = core_.router.endpoints();
  const Lock lock(mutex_);
  const Time now = boot_time();
  if (now < next_renewal_) return;
  next_renewal_ = kNever;
  absl::flat_hash_map<Endpoint*, std::vector<Holding*>> due;
  for (auto& [holding, when] : renewed_) {
    if (now >= when) {
      when = holding->check(now).ok() ? now + retry_gap(*holding) : kNever;
      if (when != kNever && !renewing_.contains(&holding->endpoint))
        due[&holding->endpoint].push_back(holding);
    }
    next_renewal_ = std::min(next_renewal_, when);
  }
  for (Endpoint* node : nodes) {
    const auto its_own = due.find(node);
    if (its_own == due.end()) continue;
    keep_most_urgent(its_own->second);
    const auto renewals = std::make_shared<Renewals>(*this);
    for (Holding* holding : its_own->second) {
      asked_for_.insert(holding);
      holding->renewal_asked = true;
      renewals->add(*holding);
    }
    renewing_.insert(node);
    executor_.start([this, node, renewals] {
      renewals->run(*node, renewals->usual_limit());
      renewing_.erase(node);
      const Lock afterwards(mutex_);
      renewals->has_left() ? void(unsent_.erase(node)) : void(unsent_[node] = renewals);
      any_unsent_ = !unsent_.empty();
    });
  }
  // A look at a million leases takes long, and must leave this thread time to renew them.
  const Time end = boot_time();
  next_renewal_ =
      std::max(next_renewal_, end + std::clamp<Duration>(3 * (end - now), 0s, kShortestChore));
}

void Janitor::renew_here(Endpoint& node) {
  if (!any_unsent_) return;
  mutex_.lock();
  const auto renewals = unsent_.extract(&node);
  any_unsent_ = !unsent_.empty();
  mutex_.unlock();
  if (renewals) renewals.mapped()->run(node, kLongestDetour);
}

Duration Janitor::tidy() {
  const Time now = boot_time();
  Duration later = kNever;
  const std::shared_ptr<const Routes> routes = core_.router.current();
  for (Endpoint* node : core_.router.endpoints()) {
    later = std::min(later, node->tidy(now));
    if (!node->releases.has_unsent() && !node->releases.has_sent_before(now - kConfirmAfter))
      continue;
    later = std::min(later, kLookEvery);
    // Every client has releases for a node that has died, and would dial it at each look.
    const bool gone =
        routes && routes->map.cluster != 0 && !routes->lists(*node, node->incarnation());
    if ((gone && node->suspect(now)) || !releasing_.insert(node).second) continue;
    executor_.start([this, node] {
      confirm_releases(*node, boot_time() - kConfirmAfter);
      if (node->suspect(boot_time())) rpc::sleep(kLookEvery);
      releasing_.erase(node);
      if (node->releases.has_unsent()) wake();
    });
  }
  return core_.counts.empty() ? later : std::min(later, kLookEvery);
}

void Janitor::resend_counts() {
  for (Counts::Tickets& overdue : core_.counts.take_overdue()) {
    executor_.start([this, tickets = std::move(overdue)] {
      Call call = Call::following_the_map(core_, kLongestChore);
      if (!deliver_counts(call, tickets).ok()) core_.counts.put_back(tickets);
      look_later();
    });
  }
}

void Janitor::fence_old_writes() {
  std::vector<AbandonedWrites::Write> old = core_.abandoned_writes.take_old(boot_time());
  if (old.empty()) return;
  executor_.start([this, writes = std::move(old)] {
    for (size_t first = 0; first < writes.size(); first += kWindow)
      fence(core_, std::span(writes).subspan(first, std::min(kWindow, writes.size() - first)));
  });
}

// With one copy, no other node can take a member's place.
void Janitor::watch_for_cuts() {
  const std::shared_ptr<const Routes> routes = core_.router.current();
  if (!routes || routes->map.copies < 2) return;
  const Time now = boot_time();
  for (size_t i = 0; i < routes->endpoints.size(); ++i) {
    Endpoint* const node = routes->endpoints[i];
    if (!(node->take_silence() || node->suspect(now)) || !routes->map.members[i].up ||
        !watched_.insert(node).second)
      continue;
    executor_.start([this, node] {
      watch_unreached(core_, *node);
      watched_.erase(node);
    });
  }
}

void Janitor::confirm_releases(Endpoint& node, Time cutoff) {
  confirm({{&node}}, kLongestChore);
  node.releases.send_again_from_before(cutoff);
}

void Janitor::confirm(std::span<Endpoint* const> nodes, Duration limit) {
  Call call = Call::in_background(core_, limit);
  Pings pings;
  Round round(call, pings);
  for (Endpoint* node : nodes) round.add(*node, 0);
  round.run();
}

}  // namespace leasehold::client
