#include "client/reads/own_reads.h"

#include <bitset>

#include "base/error.h"
#include "client/core/janitor.h"
#include "client/core/round.h"
#include "client/core/stopwatch.h"
#include "client/reads/counts.h"

namespace leasehold::client {
namespace {

constexpr Duration kOutlastsAFailover = 10s;  // Or a restart.
constexpr Duration kTimeToAsk = 1s;           // For a new map, and an attempt.
// Otherwise each of a thousand leases that are ended in turn would wait for the same dead node.
// Only a lease that has expired is given up so soon.
constexpr Duration kTryInOutage = 100ms;
constexpr Duration kLookAtAFateEvery = 500us;
constexpr Duration kTryOnALoop = 20ms;  // Before a get is made again.
// Repeats begin with so few, and double only as they are answered. A node that is slow because it
// has too many counts is then not sent them all again.
constexpr size_t kFirstRepeats = 8;

// One attempt at each count, but for those of a partition that has just refused one.
class Attempts final : public Conversation {
 public:
  Attempts(Call& call, const Routes& routes, const Counts::Tickets& tickets)
      : call_(call), counts_(call.core().part<Counts>()), routes_(routes), tickets_(tickets) {}

  void run(size_t window) {
    for (size_t next = 0; next < tickets_.size(); window = std::min(2 * window, kWindow)) {
      Round round(call_, *this);
      for (size_t added = 0; next < tickets_.size() && added < window; ++next) {
        const std::optional<PartitionId> id = partition_of(next);
        Endpoint* const head = id && !refusing_[*id] ? routes_.head_of(*id) : nullptr;
        if (head == nullptr || failed_.contains(head)) continue;
        round.add(*head, next);
        ++added;
      }
      round.run();
    }
  }

 private:
  std::optional<PartitionId> partition_of(size_t i) const {
    const std::optional<uint64_t> hash = counts_.hash_of(tickets_[i]);
    return hash ? std::optional(routes_.map.partition_of(*hash)) : std::nullopt;
  }

  bool emit(size_t i, uint32_t id, Stream& stream) override {
    counts_.emit(tickets_[i], *stream.endpoint, id, stream.out.text());
    return true;
  }
  void on_reply(size_t i, const Reply& reply) override {
    if (counts_.on_reply(tickets_[i], reply.status, reply.body)) return call_.progressed(reply.now);
    const std::optional<PartitionId> id = partition_of(i);
    if (!id) call_.progressed(reply.now);
    if (!id || reply.status == wire::Status::kStale || refusing_[*id]) return;
    refusing_.set(*id);
    call_.note(reply.error());
  }
  void on_failure(size_t i, const Error& error, bool /*sent*/) override {
    if (error.code == Errc::kUnauthorized)
      counts_.on_reply(tickets_[i], wire::Status::kUnauthorized, {});
    if (const std::optional<PartitionId> id = partition_of(i)) failed_.insert(routes_.head_of(*id));
  }
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  Call& call_;
  Counts& counts_;
  const Routes& routes_;
  const Counts::Tickets& tickets_;
  std::bitset<kAllPartitions> refusing_;
  absl::flat_hash_set<const Endpoint*> failed_;
};

// All are given back from `give_back_at` on, or none: a read that has counted must reach its
// caller.
Result<> deliver(Call& call, Counts::Tickets tickets, size_t first_window, Time give_up_at,
                 Time give_back_at = kNever) {
  Core& core = call.core();
  const size_t all = tickets.size();
  for (bool is_first = true;; is_first = false) {
    if (!is_first && tickets.size() == all && boot_time() >= give_back_at &&
        core.part<Counts>().give_back_all(tickets))
      return {};
    if (!is_first && boot_time() >= give_up_at) core.part<Counts>().give_up_refused(tickets);
    std::erase_if(tickets, [&](Counts::Ticket each) { return !core.part<Counts>().hash_of(each); });
    if (tickets.empty()) return {};
    if (!is_first) LH_TRY(call.pause());
    const Result<std::shared_ptr<const Routes>> routes = core.router.routes(call);
    if (!routes.ok() && routes.error().code == Errc::kUnauthorized) {
      for (const Counts::Ticket each : tickets)
        core.part<Counts>().on_reply(each, wire::Status::kUnauthorized, {});
    }
    LH_TRY(routes);
    Attempts(call, **routes, tickets).run(is_first ? first_window : kFirstRepeats);
  }
}

// A get that cannot tell fails, and a caller that only tries again may lose the value. So it
// outlasts a failover however short its timeout is, and asks once more in case its process has been
// paused meanwhile.
void deliver_new_counts(Core& core, const Counts::Tickets& tickets) {
  const Duration timeout = core.options.timeout;
  const bool is_get = core.part<Counts>().any_is_a_gets(tickets);
  Call call = Call::uninterrupted(
      core, is_get ? std::max(timeout + kTimeToAsk, kOutlastsAFailover) : timeout);
  Stopwatch watch(call, "count", "", tickets.size());
  if (!is_get && core.part<Counts>().expired_in_outage(tickets, call.started())) {
    Call brief = call.briefly(kTryInOutage);
    return Attempts(brief, *core.router.current(), tickets).run(kFirstRepeats);
  }
  const Time give_back_at = WillGetAgain::holds ? call.started() + kTryOnALoop : kNever;
  if (deliver(call, tickets, kWindow, call.started() + timeout, give_back_at).ok()) return;
  if (is_get) {
    Call last = Call::uninterrupted(core, kTimeToAsk);
    if (deliver(last, tickets, kFirstRepeats, Time(0)).ok()) return;
    core.part<Counts>().give_up_refused(tickets);
  }
  core.part<Counts>().note_outage(tickets, boot_time());
}

}  // namespace

constinit thread_local bool WillGetAgain::holds = false;

void await_counts(Core& core, const Counts::Tickets& tickets) {
  if (tickets.empty()) return;
  around_awaiting_counts([&] { deliver_new_counts(core, tickets); });
  if (!core.inherited() && !core.part<Counts>().empty()) leave_counts_to_janitor(core, tickets);
}

void await_fate(const Counts::Fate& fate) {
  if (!fate.is_awaited) return;
  around_awaiting_counts([&] {
    while (fate.is_awaited) rpc::sleep(kLookAtAFateEvery);
  });
}

void leave_counts_to_janitor(Core& core, const Counts::Tickets& tickets) {
  if (core.part<Counts>().put_back(tickets)) core.part<Janitor>().wake();
}

Result<> deliver_counts(Call& call, Counts::Tickets tickets) {
  return deliver(call, std::move(tickets), kFirstRepeats, kNever);
}

Time resend_counts(Core& core, rpc::Executor& executor) {
  for (Counts::Tickets& overdue : core.part<Counts>().take_overdue(boot_time())) {
    executor.start([&core, tickets = std::move(overdue)] {
      Call call = Call::following_the_map(core, kLongestChore);
      if (!deliver_counts(call, tickets).ok())
        core.part<Counts>().put_back(tickets, boot_time(), call.random());
    });
  }
  return core.part<Counts>().any_put_back() ? boot_time() + kLookEvery : kNever;
}

void deliver_last_counts(Core& core) {
  if (core.part<Counts>().empty()) return;
  for (Endpoint* node : core.router.endpoints()) node->tidy(boot_time());  // It reads the answers.
  Call call = Call::following_the_map(core, std::min(kOutlastsAFailover, core.options.timeout));
  (void)deliver_counts(call,
                       core.part<Counts>().find([](std::string_view, uint64_t) { return true; }));
}

Result<> settle_own_reads(Call& call, std::span<const uint64_t> hashes) {
  const Counts& counts = call.core().part<Counts>();
  absl::flat_hash_set<uint64_t> owed;
  for (const uint64_t hash : hashes) {
    if (counts.has_any_for(hash)) owed.insert(hash);
  }
  if (owed.empty()) return {};
  return deliver_counts(
      call, counts.find([&](std::string_view, uint64_t hash) { return owed.contains(hash); }));
}

}  // namespace leasehold::client
