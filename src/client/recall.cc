#include "client/recall.h"

namespace leasehold::client {
namespace {

struct Recalls final : Conversation {
  explicit Recalls(std::span<const wire::Recall> asked) : writes(asked), answers(asked.size()) {}

  bool emit(size_t i, uint32_t id, Stream& stream) override {
    wire::append_request(stream.out.text(), id, writes[i]);
    return true;
  }
  void on_reply(size_t i, const Reply& reply) override {
    if (wire::Outcome outcome; wire::decode(reply.body, outcome))
      answers[i] = {reply.status, outcome.version};
  }
  void on_failure(size_t i, const Error& /*error*/, bool /*sent*/) override {
    answers[i].status = wire::Status::kBusy;
  }
  rpc::Effect effect() const override { return rpc::Effect::kNone; }
  bool suits_agent(size_t /*item*/) const override { return true; }

  std::span<const wire::Recall> writes;
  std::vector<Recollection> answers;
};

}  // namespace

std::vector<Recollection> recall(Call& call, const Routes& routes,
                                 std::span<const wire::Recall> writes) {
  Recalls recalls(writes);
  Round round(call, recalls);
  for (size_t i = 0; i < writes.size(); ++i) {
    const std::vector<Copy>& chain =
        routes.partition(routes.map.partition_of(hash_key(writes[i].key))).chain;
    if (chain.size() > 1 && chain[1].state == CopyState::kInSync &&
        routes.map.members[chain[1].member].up)
      round.add(*routes.endpoints[chain[1].member], i);
  }
  round.run();
  return std::move(recalls.answers);
}

}  // namespace leasehold::client
