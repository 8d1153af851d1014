#include "client/own_reads.h"

#include <bitset>

#include "base/error.h"
#include "client/round.h"

namespace leasehold::client {
namespace {

constexpr Duration kLongestClose = 10s;  // It outlasts a failover or a restart.

// One attempt at each count, but for those of a partition that has just refused one.
class Attempts final : public Conversation {
 public:
  Attempts(Call& call, const Routes& routes, const Counts::Tickets& tickets)
      : call_(call), counts_(call.core().counts), routes_(routes), tickets_(tickets) {}

  void run() {
    for (size_t next = 0; next < tickets_.size();) {
      Round round(call_, *this);
      for (size_t added = 0; next < tickets_.size() && added < kWindow; ++next) {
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
    counts_.on_reply(tickets_[i], reply.status, reply.body);
    const std::optional<PartitionId> id = partition_of(i);
    if (!id || reply.status == wire::Status::kStale || refusing_[*id]) return;
    refusing_.set(*id);
    call_.note(reply.error());
  }
  void on_failure(size_t i, const Error& /*error*/, bool /*sent*/) override {
    if (const std::optional<PartitionId> id = partition_of(i)) failed_.insert(routes_.head_of(*id));
  }
  rpc::Effect effect() const override { return rpc::Effect::kNone; }
  bool suits_agent(size_t /*item*/) const override { return true; }

  Call& call_;
  Counts& counts_;
  const Routes& routes_;
  const Counts::Tickets& tickets_;
  std::bitset<kPartitions> refusing_;
  absl::flat_hash_set<const Endpoint*> failed_;
};

}  // namespace

bool make_first_attempts(Core& core, rpc::Reactor& reactor, Time now) {
  Counts& counts = core.counts;
  Counts::UnsentList unsent = counts.take_unsent();
  if (unsent.empty()) return true;
  bool made_all = true;
  const std::shared_ptr<const Routes> routes = core.router.current();
  for (Counts::Unsent& each : unsent) {
    Endpoint* const head = routes->head_of(routes->map.partition_of(each.hash));
    if (head == nullptr || head == each.node) continue;
    made_all = false;
    // The map may be older than the grant.
    head->open_stream(reactor, now) != nullptr ? void(each.node = head) : counts.hurry(each.ticket);
  }
  std::ranges::sort(unsent, {}, [](const Counts::Unsent& each) {
    return std::pair(each.node->id(), each.ticket);
  });
  const Endpoint* last = nullptr;
  Stream* stream = nullptr;
  for (const auto& [ticket, hash, node] : unsent) {
    if (std::exchange(last, node) != node) stream = node->open_stream(reactor, now);
    if (stream == nullptr) {
      counts.hurry(ticket);
      made_all = false;
      continue;
    }
    const uint32_t id = stream->connection.begin_unawaited(*stream, counts, ticket);
    counts.emit(ticket, *node, id, stream->out.text());
    stream->connection.end_frames();
  }
  return made_all;
}

Result<> deliver_counts(Call& call, Counts::Tickets tickets) {
  Core& core = call.core();
  for (bool is_first = true;; is_first = false) {
    std::erase_if(tickets, [&](Counts::Ticket each) { return !core.counts.hash_of(each); });
    if (tickets.empty()) return {};
    if (!is_first) LH_TRY(call.pause());
    const Result<std::shared_ptr<const Routes>> routes = core.router.routes(call);
    LH_TRY(routes);
    Attempts(call, **routes, tickets).run();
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
