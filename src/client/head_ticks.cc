#include "client/head_ticks.h"

namespace leasehold::client {

HeadTicks::Asked& HeadTicks::entry(Endpoint& head) {
  const auto found = std::find_if(asked_.begin(), asked_.end(),
                                  [&](const Asked& each) { return each.head == &head; });
  return found != asked_.end() ? *found : asked_.emplace_back(Asked{&head});
}

void HeadTicks::want(Endpoint& head, Time now) {
  if (!head.ticks(now)) entry(head);
}

Result<uint64_t> HeadTicks::of(Endpoint& head) {
  if (const std::optional<uint64_t> known = head.ticks(boot_time())) return *known;
  Asked& wanted = entry(head);
  // An answer can grow old while an earlier item of the batch waits for room.
  if (wanted.answer && wanted.answer->ok()) wanted.answer.reset();
  Round round(call_, *this);
  for (size_t i = 0; i < asked_.size(); ++i) {
    if (!asked_[i].answer) round.add(*asked_[i].head, i);
  }
  round.run();
  return wanted.answer.value_or(Error{Errc::kUnavailable, "no answer"});
}

bool HeadTicks::emit(size_t /*item*/, uint32_t id, Lane& lane) {
  wire::append_request(lane.out.text(), id, wire::Ping{});
  return true;
}

void HeadTicks::on_reply(size_t item, const Reply& reply) {
  wire::Outcome outcome;
  if (reply.status != wire::Status::kOk) return on_failure(item, reply.error(), true);
  if (!wire::decode(reply.body, outcome))
    return on_failure(item, {Errc::kUnavailable, "the node sent a malformed reply"}, true);
  reply.endpoint.note_ticks(outcome.ticks, reply.now);
  asked_[item].answer = outcome.ticks;
}

void HeadTicks::on_failure(size_t item, const Error& error, bool /*sent*/) {
  asked_[item].answer = error;
}

}  // namespace leasehold::client
