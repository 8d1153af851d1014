#include "client/queue_claims.h"

#include "client/questions.h"

namespace leasehold::client {
namespace {

constexpr Duration kRetryAfter = 100ms;
constexpr Duration kAbandonTimeout = 1s;
constexpr int kAbandonAttempts = 8;

}  // namespace

void Claims::add(const wire::Held& lease) {
  const Lock lock(mutex_);
  claims_.push_back({lease});
}

Claims::State Claims::state(size_t index) const {
  const Lock lock(mutex_);
  return claims_[index].state;
}

void Claims::mark_done(size_t index) {
  const Lock lock(mutex_);
  claims_[index].state = State::kDone;
}

void Claims::mark_returning(bool unread) {
  const Lock lock(mutex_);
  for (Claim& claim : claims_) {
    if (claim.state != State::kHeld) continue;
    claim.state = State::kReturning;
    claim.lease.time = 0s;
    claim.lease.deliveries -= unread ? 1 : 0;
  }
}

void Claims::forget(State state) {
  const Lock lock(mutex_);
  for (Claim& claim : claims_) {
    if (claim.state == state) claim.state = State::kReturned;
  }
}

bool Claims::holds_any() const {
  const Lock lock(mutex_);
  return std::ranges::any_of(claims_,
                             [](const Claim& each) { return each.state < State::kReturned; });
}

bool Claims::send(Call& call, bool renew) {
  struct Request {
    Endpoint* head;
    wire::Hold hold;
    std::vector<size_t> returned;
  };
  const std::shared_ptr<const Routes> routes = call.core().router.current();
  std::vector<Request> requests;
  bool all_sent = true;
  bool overtaken = false;  // A renewal that is on its way may arrive after this.
  {
    const Lock lock(mutex_);
    overtaken = renew ? false : renewing_;
    renewing_ |= renew;
    for (size_t i = 0; i < claims_.size(); ++i) {
      const Claim& claim = claims_[i];
      if (claim.state != State::kReturning && !(renew && claim.state == State::kHeld)) continue;
      Endpoint* head = routes->head_of(claim.lease.item.partition);
      all_sent &= head != nullptr;
      if (head == nullptr) continue;
      auto request = std::ranges::find_if(requests, [&](const Request& each) {
        return each.head == head && each.hold.items.size() < wire::kMaxTake;
      });
      if (request == requests.end()) request = requests.insert(request, {head, {queue_}});
      request->hold.items.push_back(claim.lease);
      if (claim.state == State::kReturning) request->returned.push_back(i);
    }
  }
  Questions questions(call);
  for (const Request& request : requests)
    questions.add(*request.head, request.hold, std::clamp<Duration>(ttl_ / 8, 100ms, 2s));
  const std::vector<Result<std::string>> answers = questions.ask();

  const Lock lock(mutex_);
  if (renew) renewing_ = false;
  for (size_t i = 0; i < requests.size(); ++i) {
    all_sent &= answers[i].ok();
    if (!answers[i].ok() || overtaken) continue;
    for (const size_t index : requests[i].returned) claims_[index].state = State::kReturned;
  }
  return all_sent && std::ranges::count(claims_, State::kReturning, &Claim::state) == 0;
}

Renewer::~Renewer() {
  {
    const Lock lock(mutex_);
    stopping_ = true;
    if (!task_) return;
  }
  executor_.stop();
  send_abandoned();
  renew_due(kNever);
}

void Renewer::wake_by(Time when) {
  if (when >= next_ || stopping_) return;
  next_ = when;
  task_ ? task_->unpark() : void(task_ = executor_.start([this] { run(); }));
}

void Renewer::keep(const std::shared_ptr<Claims>& claims, Time due) {
  const Lock lock(mutex_);
  kept_.try_emplace(claims, Kept{++batches_}).first->second.due = due;
  wake_by(due);
}

void Renewer::drop(const std::shared_ptr<Claims>& claims) {
  const Lock lock(mutex_);
  kept_.erase(claims);
}

void Renewer::abandon(Endpoint& node, std::string_view queue, uint64_t claim) {
  const Lock lock(mutex_);
  abandoned_.push_back({&node, std::string(queue), claim});
  wake_by(Time(0));
}

void Renewer::run() {
  mutex_.lock();
  while (!stopping_) {
    if (const Time until = next_; boot_time() < until) {
      mutex_.unlock();
      rpc::Task::current()->park(until);
      mutex_.lock();
      continue;
    }
    next_ = kNever;
    mutex_.unlock();
    renew_due(boot_time());
    send_abandoned();
    mutex_.lock();
    for (const auto& [claims, kept] : kept_) next_ = std::min(next_, kept.due);
    if (!abandoned_.empty()) next_ = std::min(next_, boot_time() + kRetryAfter);
  }
  mutex_.unlock();
}

void Renewer::renew_due(Time by) {
  std::map<uint64_t, std::shared_ptr<Claims>> due;
  {
    const Lock lock(mutex_);
    for (auto& [claims, kept] : kept_) {
      if (kept.due > by) continue;
      kept.due = kNever;
      due[kept.number] = claims;
    }
  }
  for (const auto& [number, claims] : due) {
    Call call = Call::following_the_map(core_, claims->ttl());
    const bool sent = claims->send(call, true);
    if (!sent && by != kNever) core_.router.refresh(call);
    const Lock lock(mutex_);
    const auto entry = kept_.find(claims);
    if (entry == kept_.end()) continue;
    Kept& kept = entry->second;
    kept.failing_since = sent ? kNever : std::min(kept.failing_since, call.started());
    kept.due = std::min(kept.due, sent ? call.started() + claims->ttl() / 3
                                       : boot_time() + std::min(kRetryAfter, claims->ttl() / 8));
    // What could not be handed back has expired by then.
    if (!sent && call.started() - kept.failing_since > 2 * claims->ttl())
      claims->forget(Claims::State::kReturning);
    if (!claims->holds_any()) kept_.erase(entry);
  }
}

void Renewer::send_abandoned() {
  std::vector<Abandoned> abandoned;
  {
    const Lock lock(mutex_);
    abandoned.swap(abandoned_);
  }
  Call call = Call::in_background(core_, kAbandonTimeout);
  Questions questions(call);
  for (const Abandoned& each : abandoned)
    questions.add(*each.node, wire::Hold{.queue = each.queue, .abandoned = each.claim}, kNever);
  const std::vector<Result<std::string>> answers = questions.ask();
  const Lock lock(mutex_);
  for (size_t i = 0; i < abandoned.size(); ++i) {
    if (!answers[i].ok() && ++abandoned[i].attempts < kAbandonAttempts)
      abandoned_.push_back(std::move(abandoned[i]));
  }
}

}  // namespace leasehold::client
