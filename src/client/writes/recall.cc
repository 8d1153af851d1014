#include "client/writes/recall.h"

#include "wire/recent_writes.h"

namespace leasehold::client {
namespace {

struct Recalls final : Conversation {
  explicit Recalls(std::span<const wire::Recall> asked)
      : writes(asked.begin(), asked.end()), answers(asked.size()) {}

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

  std::vector<wire::Recall> writes;
  std::vector<Recollection> answers;
};

// Of the filled copies after the head, the one whose log goes furthest back.
const Copy* eldest_follower(const std::vector<Copy>& chain) {
  const Copy* eldest = nullptr;
  for (size_t i = 1; i < chain.size() && chain[i].state != CopyState::kJoining; ++i) {
    if (eldest == nullptr || chain[i].since < eldest->since) eldest = &chain[i];
  }
  return eldest;
}

// A floor comes from the client's map, which may have been long out of date.
bool raise_floor(wire::Recall& write, const Recollection& answer, Duration age) {
  const auto recent = wire::RecentWrites::decode(answer.version);
  if (answer.status != wire::Status::kTooOld || !recent.covers(age) ||
      first_version(recent.term) <= write.first_floor)
    return false;
  write.first_floor = first_version(recent.term);
  return true;
}

}  // namespace

std::vector<Recollection> recall(Call& call, const Routes& routes,
                                 std::span<const wire::Recall> writes) {
  Recalls recalls(writes);
  for (const bool again : {false, true}) {
    Round round(call, recalls);
    for (size_t i = 0; i < writes.size(); ++i) {
      if (again &&
          !raise_floor(recalls.writes[i], recalls.answers[i], boot_time() - call.started()))
        continue;
      const PartitionId partition = routes.map.partition_of(hash_key(writes[i].key));
      const Copy* const copy = eldest_follower(routes.partition(partition).chain);
      if (copy != nullptr && routes.map.members[copy->member].up)
        round.add(*routes.endpoints[copy->member], i);
    }
    round.run();
  }
  return std::move(recalls.answers);
}

}  // namespace leasehold::client
