#include "client/reads/lease_renewer.h"

#include "base/units.h"
#include "client/core/log_line.h"
#include "client/core/round.h"
#include "client/reads/holding.h"

namespace leasehold::client {
namespace {

constexpr Duration kLongestDetour = 150ms;  // Of a call that renews on the side.
// Of one node at a time. More could outlast their limit, and hold up the next that are due.
constexpr size_t kMostRenewals = 32'768;

// Rounded down, so that many leases go in one batch.
Time renewal_time(const Holding& holding) {
  return holding.renew_at() - holding.renew_at() % std::max<Duration>(holding.grant.ttl / 8, 1ns);
}

Duration retry_gap(const Holding& holding) {
  return std::clamp<Duration>(holding.grant.ttl / 32, 5ms, kLookEvery);
}

// The program may be using those bytes, and make no further call that could fail.
void report_lapse(const Holding& holding) {
  if (!holding.was_mapped) return;
  log_line(
      fmt::format("the lease of a view of {} on {} could not be renewed, so the view may show "
                  "other bytes from now on",
                  format_size(holding.grant.size), holding.endpoint.address()));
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

}  // namespace

// The renewals that are due on one node. Any of their holdings may end meanwhile.
class LeaseRenewer::Renewals final : public Conversation {
 public:
  explicit Renewals(LeaseRenewer& renewer) : renewer_(renewer) {}

  void add(Holding& holding) {
    due_.push_back({&holding, holding.grant.token, holding.token()});
    ttl_ = holding.grant.ttl;
  }

  Duration usual_limit() const { return std::clamp(ttl_ / 8, kShortestChore, kLongestChore); }
  bool has_left() const { return has_left_; }

  void run(Endpoint& endpoint, Duration limit) {
    Core& core = renewer_.core_;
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
    const Lock lock(renewer_.mutex_);
    Holding* const holding = due_[i].holding;
    if (renewer_.asked_for_.contains(holding) && holding->grant.token == due_[i].first_token) {
      if (granted) holding->replace(due_[i].token, fresh, asked_at_, to_tell_);
      if (const auto entry = renewer_.renewed_.find(holding); entry != renewer_.renewed_.end()) {
        const bool has_lapsed = holding->token() == due_[i].token;
        if (has_lapsed && entry->second != kNever) report_lapse(*holding);
        entry->second = has_lapsed ? kNever : renewal_time(*holding);
      }
    } else if (granted && renewer_.core_.options.release) {
      to_tell_.push_back({fresh});
    }
  }

  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kLease; }

  LeaseRenewer& renewer_;
  std::vector<Due> due_;
  rpc::Releases::List to_tell_;
  Duration ttl_{0};
  Time asked_at_{0};
  bool has_left_ = false;
};

void LeaseRenewer::keep_renewed(Holding& holding) {
  {
    const Lock lock(mutex_);
    const Time when = renewed_[&holding] = renewal_time(holding);
    if (when >= next_renewal_) return;
    next_renewal_ = when;
  }
  core_.part<Janitor>().wake();
}

void LeaseRenewer::stop_renewing(Holding& holding) {
  const Lock lock(mutex_);
  renewed_.erase(&holding);
}

void LeaseRenewer::forget(Holding& holding) {
  const Lock lock(mutex_);
  asked_for_.erase(&holding);
}

Time LeaseRenewer::renew_due(rpc::Executor& executor) {
  const std::vector<Endpoint*> nodes = core_.router.endpoints();
  const Lock lock(mutex_);
  const Time now = boot_time();
  if (now < next_renewal_) return next_renewal_;
  next_renewal_ = kNever;
  absl::flat_hash_map<Endpoint*, std::vector<Holding*>> due;
  for (auto& [holding, when] : renewed_) {
    if (now >= when) {
      when = holding->check(now).ok() ? now + retry_gap(*holding) : kNever;
      if (when == kNever) report_lapse(*holding);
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
    executor.start([this, node, renewals] {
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
  return next_renewal_;
}

void LeaseRenewer::renew_here(Endpoint& node) {
  if (!any_unsent_) return;
  mutex_.lock();
  const auto renewals = unsent_.extract(&node);
  any_unsent_ = !unsent_.empty();
  mutex_.unlock();
  if (renewals) renewals.mapped()->run(node, kLongestDetour);
}

}  // namespace leasehold::client
