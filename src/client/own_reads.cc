#include "client/own_reads.h"

#include <bitset>
#include <future>

#include "base/error.h"
#include "client/round.h"

namespace leasehold::client {
namespace {

constexpr Duration kLongestClose = 10s;  // It outlasts a failover or a restart.
// Otherwise each of a thousand leases that are dropped in turn would wait for the same dead node.
constexpr Duration kTryInOutage = 100ms;
constexpr Duration kLongestHandOff = 50ms;  // For a thread to get a core.
constexpr int kBacklog = 64;  // Of one loop's unanswered hand-offs. More are not waited for.

// One attempt at each count, but for those of a partition that has just refused one.
class Attempts final : public Conversation {
 public:
  Attempts(Call& call, const Routes& routes, const Counts::Tickets& tickets)
      : call_(call), counts_(call.core().counts), routes_(routes), tickets_(tickets) {}

  void run(bool tail_may_answer) {
    for (size_t next = 0; next < tickets_.size();) {
      Round round(call_, *this);
      for (size_t added = 0; next < tickets_.size() && added < kWindow; ++next) {
        const std::optional<PartitionId> id = partition_of(next);
        Endpoint* const head = id && !refusing_[*id] ? routes_.head_of(*id) : nullptr;
        if (head == nullptr || failed_.contains(head)) continue;
        round.add(*head, next, kNever, tail_may_answer ? routes_.tail_of(*id) : nullptr);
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
    counts_.emit(tickets_[i], *stream.endpoint, id, stream.out.text(), stream.return_to);
    return true;
  }
  void on_reply(size_t i, const Reply& reply) override {
    counts_.on_reply(tickets_[i], reply.status, reply.body);
    const std::optional<PartitionId> id = partition_of(i);
    if (!id && tickets_.size() > kWindow) call_.progressed(reply.now);
    if (!id || reply.status == wire::Status::kStale || refusing_[*id]) return;
    refusing_.set(*id);
    call_.note(reply.error());
  }
  void on_failure(size_t i, const Error& /*error*/, bool /*sent*/) override {
    if (const std::optional<PartitionId> id = partition_of(i)) failed_.insert(routes_.head_of(*id));
  }
  rpc::Effect effect() const override { return rpc::Effect::kNone; }

  Call& call_;
  Counts& counts_;
  const Routes& routes_;
  const Counts::Tickets& tickets_;
  std::bitset<kPartitions> refusing_;
  absl::flat_hash_set<const Endpoint*> failed_;
};

void deliver_new_counts(Core& core, const Counts::Tickets& tickets) {
  Call callers(core);
  if (core.counts.predate_outage(tickets)) {
    Call call = callers.briefly(kTryInOutage);
    return Attempts(call, *core.router.current(), tickets).run(false);
  }
  Call call = callers.aside();
  const Result<> delivered = deliver_counts(call, tickets);
  if (!delivered.ok() && delivered.error().code != Errc::kInterrupted)
    core.counts.note_outage(tickets, boot_time());
}

void leave_rest_to_janitor(Core& core, const Counts::Tickets& tickets) {
  if (core.inherited() || core.counts.empty()) return;
  core.counts.put_back(tickets);
  core.janitor.look_later();
}

// It waits for no node, but does let the first attempt leave, in case the process ends next.
void hand_off(Core& core, const Counts::Tickets& tickets, std::shared_ptr<void> loop) {
  const bool has_backlog = loop.use_count() > kBacklog;
  const auto left = std::make_shared<std::promise<void>>();
  const std::future<void> has_left = left->get_future();
  auto deliver = [&core, tickets, left, loop = std::move(loop)] {
    core.helpers.start([left] {  // It runs once this task waits.
      const rpc::Reactor::Scope reactor;
      reactor->flush(boot_time());
      left->set_value();
    });
    deliver_new_counts(core, tickets);
    leave_rest_to_janitor(core, tickets);
    const auto is_owed = [](Endpoint* node) { return node->releases.has_unsent(); };
    if (std::ranges::any_of(core.router.endpoints(), is_owed)) core.janitor.wake();
  };
  core.helpers.start(std::move(deliver), rpc::Task::kWaiting);
  if (!has_backlog) has_left.wait_for(kLongestHandOff);
}

}  // namespace

void await_counts(Core& core, const Counts::Tickets& tickets) {
  if (tickets.empty()) return;
  if (std::shared_ptr<void> loop = event_loop_of_this_thread(); loop && core.helpers.prepare().ok())
    return hand_off(core, tickets, std::move(loop));
  around_awaiting_counts([&] { deliver_new_counts(core, tickets); });
  leave_rest_to_janitor(core, tickets);
}

Result<> deliver_counts(Call& call, Counts::Tickets tickets) {
  Core& core = call.core();
  for (bool is_first = true;; is_first = false) {
    std::erase_if(tickets, [&](Counts::Ticket each) { return !core.counts.hash_of(each); });
    if (tickets.empty()) return {};
    if (!is_first) LH_TRY(call.pause());
    const Result<std::shared_ptr<const Routes>> routes = core.router.routes(call);
    LH_TRY(routes);
    Attempts(call, **routes, tickets).run(is_first);
  }
}

void deliver_last_counts(Core& core) {
  if (core.counts.empty()) return;
  for (Endpoint* node : core.router.endpoints()) node->tidy(boot_time());  // It reads the answers.
  Call call = Call::following_the_map(core, std::min(kLongestClose, core.options.timeout));
  (void)deliver_counts(call, core.counts.find([](std::string_view, uint64_t) { return true; }));
}

Result<> settle_own_reads(Call& call, std::span<const uint64_t> hashes) {
  const Counts& counts = call.core().counts;
  absl::flat_hash_set<uint64_t> owed;
  for (const uint64_t hash : hashes) {
    if (counts.has_any_for(hash)) owed.insert(hash);
  }
  if (owed.empty()) return {};
  return deliver_counts(
      call, counts.find([&](std::string_view, uint64_t hash) { return owed.contains(hash); }));
}

}  // namespace leasehold::client
