#include "client/reservations.h"

#include "base/error.h"
#include "client/round.h"

namespace leasehold::client {
namespace {

constexpr size_t kMostPuts = 8;
constexpr uint64_t kMostBytes = kGiB;  // Room lapses if its put is long in coming.
// What a put replaces is freed only once it is stored, so until then its room may cost evictions.
constexpr uint64_t kShareOfNode = 8;

// Gives false if the request is still in the node's queue, and must be sent again.
Result<bool> ask_for_room(Call& call, Endpoint& node, const wire::Reserve& request) {
  struct Asking final : Conversation {
    explicit Asking(const wire::Reserve& asked) : request(asked), cancel(wire::Cancel{asked.id}) {}
    bool emit(size_t /*item*/, uint32_t id, Stream& stream) override {
      wire::append_request(stream.out.text(), id, request);
      return true;
    }
    void on_reply(size_t /*item*/, const Reply& reply) override {
      const bool granted = reply.status == wire::Status::kOk;
      answer = granted || reply.status == wire::Status::kStale ? Result(granted)
                                                               : Result<bool>(reply.error());
    }
    void on_failure(size_t /*item*/, const Error& error, bool /*sent*/) override { answer = error; }
    bool queues() const override { return request.wait > 0s; }
    const Question* undo(size_t /*item*/) const override { return &cancel; }

    wire::Reserve request;
    Question cancel;
    Result<bool> answer;
  } question(request);
  Round round(call, question);
  round.add(node, 0);
  round.run();
  return question.answer;
}

}  // namespace

Result<> Reservations::reserve(Call& call, const Put& put, Time until) {
  absl::InlinedVector<uint16_t, 4> members;
  for (const Copy& copy : routes_.partition(put.partition).chain) members.push_back(copy.member);
  std::sort(members.begin(), members.end());
  const size_t first = held_.size();
  for (size_t i = 0; i < members.size();) {
    if (!routes_.map.members[members[i]].up)
      return Error{Errc::kUnavailable, "a copy of the key's partition is down"};
    const Duration wait = std::max<Duration>(until - boot_time(), 0s);
    const Result<bool> granted =
        ask_for_room(call, *routes_.endpoints[members[i]], {put.id, put.size, wait});
    LH_TRY(granted);
    if (first + i == held_.size()) held_.push_back({put, members[i]});
    i = *granted ? i + 1 : 0;  // Asking again renews the room that it has.
  }
  return {};
}

bool Reservations::add(const Put& put) {
  const std::vector<Copy>& chain = routes_.partition(put.partition).chain;
  uint64_t in_all = put.size * chain.size();
  for (const Held& each : held_) in_all += each.put.size;
  if (held_.size() >= kMostPuts * chain.size() || in_all > kMostBytes * chain.size()) return false;
  for (const Copy& copy : chain) {
    uint64_t there = put.size;
    for (const Held& each : held_) there += each.member == copy.member ? each.put.size : 0;
    if (there > routes_.map.members[copy.member].memory / kShareOfNode) return false;
  }
  Call brief = call_.briefly(1s);
  return reserve(brief, put, Time(0)).ok();
}

void Reservations::end(absl::FunctionRef<bool(size_t item)> stored) {
  for (const Held& each : std::exchange(held_, {})) {
    if (stored(each.put.item)) continue;
    Call brief = call_.briefly(500ms);
    clean_up(brief, *routes_.endpoints[each.member], Question(wire::Cancel{each.put.id}));
  }
}

}  // namespace leasehold::client
