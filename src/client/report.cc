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

Endpoint* copy_to_tell(const Routes& routes, uint64_t hash, Time now) {
  for (const Copy& copy : routes.partition(routes.map.partition_of(hash)).chain) {
    Endpoint* node = routes.endpoints[copy.member];
    if (copy.state == CopyState::kInSync && routes.map.members[copy.member].up &&
        !node->suspect(now))
      return node;
  }
  return nullptr;
}

}  // namespace

void report_leases(Call& call, std::vector<ReadLog::Entry> objects) {
  Reports reports(call.core().read_log, objects);
  for (bool left = !objects.empty(); left; left = left && call.pause().ok()) {
    const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
    if (!routes.ok()) return;
    const Time now = boot_time();
    Round round(call, reports);
    for (size_t i = 0; i < objects.size(); ++i) {
      if (!objects[i]) continue;
      if (Endpoint* node = copy_to_tell(**routes, objects[i]->hash, now))
        round.add(*node, i, kSilence);
    }
    round.run();
    left = std::ranges::any_of(objects, [](const auto& object) { return object != nullptr; });
  }
}

}  // namespace leasehold::client
