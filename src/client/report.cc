#include "client/report.h"

#include "client/round.h"

namespace leasehold::client {
namespace {

constexpr Duration kSilence = 1s;

struct Reports final : Conversation {
  Reports(const ReadLog& log, std::span<ReadLog::Entry> objects) : log(log), objects(objects) {}

  bool emit(size_t i, uint32_t id, Stream& stream) override {
    Counted leases = log.leases_on(objects[i]);
    wire::append_request(stream.out.text(), id,
                         wire::Report{objects[i]->key, leases.version, std::move(leases.reads)});
    return true;
  }
  void on_reply(size_t i, const Reply& reply) override {
    if (reply.status == wire::Status::kOk) objects[i].reset();
  }
  void on_failure(size_t /*item*/, const Error& /*error*/, bool /*sent*/) override {}
  rpc::Effect effect() const override { return rpc::Effect::kNone; }
  bool suits_agent(size_t /*item*/) const override { return true; }

  const ReadLog& log;
  std::span<ReadLog::Entry> objects;
};

// The map may be out of date, so the copies take turns.
Endpoint* copy_to_tell(const Routes& routes, uint64_t hash, size_t turn) {
  absl::InlinedVector<Endpoint*, 4> copies;
  for (const Copy& copy : routes.partition(routes.map.partition_of(hash)).chain) {
    if (copy.state == CopyState::kInSync && routes.map.members[copy.member].up)
      copies.push_back(routes.endpoints[copy.member]);
  }
  std::stable_partition(copies.begin(), copies.end(),
                        [now = boot_time()](const Endpoint* node) { return !node->suspect(now); });
  return copies.empty() ? nullptr : copies[turn % copies.size()];
}

}  // namespace

std::vector<ReadLog::Entry> report_leases(Call& call, std::vector<ReadLog::Entry> objects) {
  for (size_t turn = 0; !objects.empty() && (turn == 0 || call.pause().ok()); ++turn) {
    const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
    if (!routes.ok()) break;
    Reports reports(call.core().read_log, objects);
    Round round(call, reports);
    for (size_t i = 0; i < objects.size(); ++i) {
      if (Endpoint* node = copy_to_tell(**routes, objects[i]->hash, turn))
        round.add(*node, i, kSilence);
    }
    round.run();
    std::erase(objects, nullptr);
  }
  return objects;
}

}  // namespace leasehold::client
