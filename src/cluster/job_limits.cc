#include "cluster/job_limits.h"

#include <fmt/core.h>

#include "base/probe.h"
#include "replication/admission.h"
#include "wire/record_key.h"
#include "wire/verdict_key.h"

namespace leasehold::cluster {
namespace {

// For one put. The timer evicts the rest, so the job may be over its share for a moment, but only
// in memory that is free.
constexpr uint64_t kVictimsOfAPut = 32768;
constexpr uint64_t kVictimsInALine = 2048;
constexpr size_t kLongestLine = 16384;
constexpr size_t kMostOvertaken = 64;
// A request that waits is told to ask again, so that its client renews what it has elsewhere.
constexpr Duration kAskAgainAfter = 500ms;
constexpr Duration kPlaceIsKept = 2s;
// A full job may borrow the room of so many records, for puts that give it back.
constexpr uint64_t kLargestRecord = 4 * kKiB;
constexpr uint64_t kMostBorrowed = 16;

uint64_t unevictable(const store::Account& account) {
  return account.sum(&store::Account::Part::kept) + account.sum(&store::Account::Part::leased);
}

bool replaces_as_much(store::Store& store, const Upload& put, uint64_t cost) {
  store::Guard guard(store);
  const store::Object old =
      guard.lock(store::shard_of(store.partition_of(put.hash))).find(put.key());
  if (!old || old.state() != store::State::kLive || old.place() != store::Place::kKept)
    return false;
  return cost <= store.prices().cost(old.size(), store.prices().slots(put.op.key, 0));
}

// For a small put that leaves the job no larger. A heartbeat frees the kept value that it replaces,
// an empty verdict frees a set of weights, and a record lets a job save or free its samples. Only
// the first is certain, so only it is lent to a job that is far over its share.
store::Charge borrow(store::Store& store, store::Account& account, const Upload& put,
                     uint64_t cost) {
  if (put.op.size > kLargestRecord || account.unsaved > 0) return {};
  const bool replaces = replaces_as_much(store, put, cost);
  const bool is_verdict = put.op.size == 0 && wire::is_verdict_key(put.op.key);
  if (!replaces && !is_verdict && !wire::is_record_key(put.op.key)) return {};
  const uint64_t kept = replaces ? account.sum(&store::Account::Part::kept) : 0;
  const uint64_t most = std::max<uint64_t>(account.share, kept) +
                        kMostBorrowed * store.prices().cost(kLargestRecord, 1);
  const uint64_t used = account.used += cost;
  store::Charge charge(account, cost);
  if (used > most) return {};
  return charge;
}

std::string why_job_is_full(const JobRecord& job, const store::Account& account, uint64_t size) {
  if (job.state == JobState::kClosing)
    return fmt::format("the job '{}' is being removed", printable(job.prefix));
  return fmt::format(
      "no room for {} in the job '{}': its limit of {} gives it {} of this node, where {} is "
      "leased and {} is kept{}",
      format_size(size), printable(job.prefix), format_size(job.limit), format_size(account.share),
      format_size(account.sum(&store::Account::Part::leased)),
      format_size(account.sum(&store::Account::Part::kept)),
      unevictable(account) + size < account.share
          ? "; the rest is being written, or is wanted by a put that waits"
          : "");
}

void refuse_for_job(const JobRecord& job, store::Account& account, const wire::Reserve& request,
                    const Waiter& waiter) {
  LH_PROBE("jobs.refused");
  if (!request.tentative) ++account.refusals;
  waiter.reply(Status::kFull, 0, {why_job_is_full(job, account, request.size), Reason::kJobLimit});
}

// Stands in for a put's outlet, to keep its charge or to explain its refusal.
class JobOutlet final : public Outlet {
 public:
  static void wrap(Waiter& waiter, std::shared_ptr<store::Charge> charge, std::string why_full) {
    auto outlet = std::make_shared<JobOutlet>();
    outlet->inner_ = std::move(waiter.outlet);
    outlet->charge_ = std::move(charge);
    outlet->why_full_ = std::move(why_full);
    waiter.outlet = std::move(outlet);
  }

  void reply(uint32_t id, wire::Response response) override {
    if (response.status == Status::kFull && !why_full_.empty())
      response.why = {why_full_, Reason::kJobLimit};
    if (inner_) inner_->reply(id, std::move(response));
  }
  bool closed() const override { return !inner_ || inner_->closed(); }

 private:
  std::shared_ptr<Outlet> inner_;
  std::shared_ptr<store::Charge> charge_;
  std::string why_full_;
};

}  // namespace

store::Charge JobLimits::admit(const JobRecord& job, store::Account& account, Upload& put,
                               bool tentative) {
  const Operation& op = put.op;
  if (rooms_.holds(op.id)) {
    const Lock lock(mutex_);
    const SharedCharge reserved = charge_of(op.id);
    if (reserved && *reserved && reserved->bytes() >= op.size) return std::move(*reserved);
  }
  store::Store& store = replica_.store();
  const store::Prices& prices = store.prices();
  const uint64_t cost = prices.cost(op.size, prices.slots(op.key, op.retention.reads));
  if (store::Charge charge = store.charge(account, cost, account.claimed, kVictimsOfAPut))
    return charge;
  if (job.state != JobState::kClosing) {
    if (store::Charge charge = borrow(store, account, put, cost)) return charge;
  }
  // Only puts in flight are in its way. They may be its own batch's, which then slows down.
  put.must_reserve = account.claimed == 0 && unevictable(account) + cost <= account.share;
  if (!put.must_reserve && !tentative) ++account.refusals;
  JobOutlet::wrap(put.waiter, nullptr, why_job_is_full(job, account, op.size));
  return {};
}

void JobLimits::reserve(store::Evictor& evictor, const JobRecord& job, store::Account& account,
                        const wire::Reserve& asked, Waiter waiter, bool only_copy) {
  const store::Prices& prices = replica_.store().prices();
  Request request{asked, prices.cost(asked.size, prices.slots(asked.key, 0)), std::move(waiter),
                  &account};
  request.asked.key = {};
  const bool could_wait = asked.wait > 0s && request.cost <= account.share;
  bool queued = false;
  {
    const Lock lock(mutex_);
    request.heard_at = clock_.now();
    request.charge = charge_of(asked.id);
    if (request.charge && (!*request.charge || request.charge->bytes() != request.cost))
      request.charge.reset();
    if (request.charge && request.charge->is_promise() && !asked.only_ask) {
      store::Charge& charge = *request.charge;
      charge = replica_.store().redeem(account, std::move(charge), kVictimsInALine);
      if (!charge) request.charge.reset();
    }
    if (asked.only_ask && asked.held_up <= 0s &&
        (!request.charge || request.charge->is_promise())) {
      rooms_.earmarks().add_in_job(asked.id, job.prefix, account, request.cost,
                                   request.heard_at + kEarmarkTime);
    }
    queued = !request.charge && resume(account, request);
    if (!queued && !request.charge && !try_to_charge(request, account, false) && could_wait &&
        (asked.only_ask ? asked.held_up > 0s : only_copy) && account.waiting < kLongestLine) {
      Line& line = lines_[account.number];
      line.job = job;
      line.account = &account;
      line.requests.push_back(request);
      ++account.waiting;
      queued = true;
    }
  }
  if (!request.charge || !asked.only_ask) rooms_.earmarks().remove_in_job(asked.id);
  if (queued) return serve_lines(evictor);
  if (request.charge) return pass_on(evictor, request);
  if (could_wait && asked.only_ask && asked.held_up <= 0s)
    return request.waiter.reply(Status::kAbsent);
  const bool could_evict = account.used + request.cost + account.claimed <=
                           account.share + account.sum(&store::Account::Part::evictable);
  if (could_evict && account.unsaved > 0)
    return request.waiter.reply(
        Status::kBusy, 0,
        "old values that a save has yet to reach have the rest of the job's room");
  if (could_evict && account.promised > 0)
    return request.waiter.reply(Status::kBusy, 0, "puts that are in flight may free the job room");
  request.asked.tentative |= asked.wait > 0s;  // Its client asks again until the wait is over.
  refuse_for_job(job, account, request.asked, request.waiter);
}

auto JobLimits::charge_of(uint64_t id) -> SharedCharge {
  const auto found = charges_.find(id);
  return found == charges_.end() ? nullptr : found->second.lock();
}

bool JobLimits::try_to_charge(Request& request, store::Account& account, bool is_first) {
  const uint64_t spare = is_first ? 0 : account.claimed.load();
  store::Charge charge =
      request.asked.only_ask
          ? store::Store::promise(account, request.cost, spare)
          : replica_.store().charge(account, request.cost, spare, kVictimsInALine);
  if (!charge) return false;
  charges_[request.asked.id] = request.charge = std::make_shared<store::Charge>(std::move(charge));
  return true;
}

bool JobLimits::resume(store::Account& account, Request& request) {
  const auto line = lines_.find(account.number);
  if (line == lines_.end()) return false;
  for (Request& earlier : line->second.requests) {
    if (earlier.asked.id != request.asked.id || earlier.waiter.outlet) continue;
    earlier = request;
    return true;
  }
  return false;
}

void JobLimits::pass_on(store::Evictor& evictor, Request& request) {
  if (!request.charge->is_promise())
    replica_.store().trim(*request.account, request.cost, kVictimsOfAPut);
  JobOutlet::wrap(request.waiter, std::move(request.charge), {});
  rooms_.reserve(evictor, request.asked, std::move(request.waiter));
}

void JobLimits::serve_lines(store::Evictor& evictor) {
  std::list<Request> served;
  {
    const Lock lock(mutex_);
    for (auto line = lines_.begin(); line != lines_.end();) {
      advance(line->second, served);
      line = line->second.requests.empty() ? lines_.erase(line) : std::next(line);
    }
  }
  for (Request& request : served) pass_on(evictor, request);
}

void JobLimits::advance(Line& line, std::list<Request>& served) {
  std::list<Request>& requests = line.requests;
  store::Account& account = *line.account;
  size_t overtaken = 0;
  uint64_t too_much = UINT64_MAX;
  for (auto next = requests.begin(); next != requests.end() && overtaken < kMostOvertaken;) {
    const auto request = next++;
    const bool is_first = request == requests.begin();
    if (request->waiter.outlet && request->cost < too_much &&
        try_to_charge(*request, account, is_first)) {
      served.splice(served.end(), requests, request);
      continue;
    }
    if (is_first) update_claim(line);
    too_much = std::min(too_much, request->cost);
    ++overtaken;
  }
  account.waiting = requests.size();
  if (requests.empty()) account.claimed = 0;
}

void JobLimits::update_claim(Line& line) {
  constexpr int kRestInTrials = 10;
  const Request& first = line.requests.front();
  store::Account& account = *line.account;
  const uint64_t open = account.open();
  if (!line.trial || line.trial->of != first.asked.id) {
    line.trial = {first.asked.id, open};
    account.claimed = 0;
  }
  Trial& trial = *line.trial;
  const Time now = clock_.now();
  if (open > trial.most_open) {
    trial.most_open = open;
    trial.until = now + trial.length;
    account.claimed = first.cost;
  } else if (now >= trial.until && account.claimed.exchange(0) > 0) {
    trial.until = now + kRestInTrials * trial.length;
    trial.length *= 2;
  } else if (now >= trial.until) {
    trial.most_open = open;
  }
}

void JobLimits::cancel(uint64_t id) {
  rooms_.earmarks().remove_in_job(id);
  const Lock lock(mutex_);
  for (auto& [number, line] : lines_) {
    std::erase_if(line.requests, [&](const Request& request) {
      if (request.asked.id != id) return false;
      request.waiter.reply(Status::kFull, 0, "the wait was cancelled");
      replica_.store().accounts().stirred = true;
      return true;
    });
  }
}

void JobLimits::expire(Line& line) {
  const Time now = clock_.now();
  line.requests.remove_if([&](Request& request) {
    const Duration waited = now - request.heard_at;
    if (!request.waiter.outlet) return waited >= kPlaceIsKept;
    if (request.waiter.outlet->closed()) return true;
    if (waited >= request.asked.wait || request.cost > line.account->share) {
      refuse_for_job(line.job, *line.account, request.asked, request.waiter);
      return true;
    }
    if (waited >= kAskAgainAfter) {
      std::exchange(request.waiter, {}).reply(Status::kQueued, 0, "the job has no room yet");
      request.heard_at = now;
    }
    return false;
  });
}

void JobLimits::tick(store::Evictor& evictor) {
  {
    const Lock lock(mutex_);
    rooms_.earmarks().expire_in_jobs(clock_.now());
    if (!charges_.empty())
      absl::erase_if(charges_, [](const auto& entry) { return entry.second.expired(); });
    if (lines_.empty()) return;
    for (auto& [number, line] : lines_) expire(line);
  }
  serve_lines(evictor);
}

}  // namespace leasehold::cluster
