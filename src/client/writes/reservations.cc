#include "client/writes/reservations.h"

#include "base/error.h"
#include "client/core/round.h"
#include "wire/slot_promise.h"

namespace leasehold::client {
namespace {

constexpr size_t kMostPuts = 8;
constexpr uint64_t kMostBytes = kGiB;  // Room lapses if its put is long in coming.
// What a put replaces is freed only once it is stored, so until then its room may cost evictions.
constexpr uint64_t kShareOfNode = 8;
constexpr Time kOnlyTry{0};  // The end of the wait of a put that will have its own turn otherwise.

using Members = Reservations::Members;

// The last two mean that the request is still in the node's queue, and must be sent again.
enum class Room : uint8_t { kThere, kNotThere, kAwaited, kBeingMade };

// Asks those members side by side. The answers about a `slot` follow all those about the bytes.
std::vector<Result<Room>> ask_for_room(Call& call, const Routes& routes,
                                       std::span<const uint16_t> members,
                                       const wire::Reserve& request,
                                       const wire::PromiseSlot* slot = nullptr) {
  struct Asking final : Conversation {
    explicit Asking(const wire::Reserve& asked) : request(asked), cancel(wire::Cancel{asked.id}) {}
    bool emit(size_t item, uint32_t id, Stream& stream) override {
      slot != nullptr&& item >= answers.size() / 2
          ? wire::append_request(stream.out.text(), id, *slot)
          : wire::append_request(stream.out.text(), id, request);
      return true;
    }
    void on_reply(size_t item, const Reply& reply) override {
      wire::Outcome outcome;
      const bool decoded = wire::decode(reply.body, outcome);
      if (reply.status == wire::Status::kStale && decoded) {
        answers[item] = outcome.version != 0 ? Room::kBeingMade : Room::kAwaited;
      } else if (reply.status == wire::Status::kOk || reply.status == wire::Status::kAbsent) {
        answers[item] = reply.status == wire::Status::kOk ? Room::kThere : Room::kNotThere;
      } else {
        answers[item] = reply.error();
      }
    }
    void on_failure(size_t item, const Error& error, bool /*sent*/) override {
      answers[item] = error;
    }
    bool queues() const override {
      return request.wait > 0s && (!request.only_ask || request.held_up > 0s);
    }
    const Question* undo(size_t /*item*/) const override { return &cancel; }

    wire::Reserve request;
    const wire::PromiseSlot* slot = nullptr;
    Question cancel;
    std::vector<Result<Room>> answers;
  } question(request);
  question.slot = slot;
  question.answers.resize(members.size() * (slot != nullptr ? 2 : 1));
  Round round(call, question);
  for (size_t i = 0; i < question.answers.size(); ++i)
    round.add(*routes.endpoints[members[i % members.size()]], i);
  round.run();
  return std::move(question.answers);
}

Members members_of(const Routes& routes, PartitionId partition) {
  Members members;
  for (const Copy& copy : routes.partition(partition).chain) members.push_back(copy.member);
  std::ranges::sort(members);
  return members;
}

Result<> check_members(Call& call, PartitionId partition, const Members& members) {
  const auto now = call.core().router.routes(call);
  LH_TRY(now);
  if (members_of(**now, partition) == members) return {};
  return Error{Errc::kUnavailable, "the copies of the key's partition have changed"};
}

Duration time_since(Time then) {
  return then == kNever ? 0s : std::max<Duration>(boot_time() - then, 1ns);
}

Duration left_until(Time until) { return std::max<Duration>(until - boot_time(), 0s); }

}  // namespace

Result<> Reservations::reserve(Call& call, const Put& put, Time until) {
  const Members members = members_of(routes_, put.partition);
  for (const uint16_t member : members) {
    if (!routes_.map.members[member].up)
      return Error{Errc::kUnavailable, "a copy of the key's partition is down"};
  }
  Time met_full = kNever;
  Members awaited;
  for (;;) {
    const Result<Members> refused = ask_for_promises(call, put, until, members);
    LH_TRY(refused);
    if (!refused->empty()) {
      met_full = std::min(met_full, boot_time());
      // A promise that it has waited for is kept, or it would never have two where both have
      // queues.
      awaited.erase(std::ranges::lower_bound(awaited, refused->front()), awaited.end());
      awaited.push_back(refused->front());
      give_back([&](const Held& each) {
        return each.put.id == put.id && !std::ranges::binary_search(awaited, each.member);
      });
      LH_TRY(await_promise(call, put, until, met_full, awaited));
    } else {
      const Result<bool> taken =
          take_room(call, members,
                    {put.id, put.size, left_until(until), false, tentative_ || until == kOnlyTry,
                     time_since(met_full), put.key});
      LH_TRY(taken);
      if (*taken) return {};
      LH_TRY(check_members(call, put.partition, members));
    }
  }
}

// Asking again renews them. A put's only copy need promise no bytes.
auto Reservations::ask_for_promises(Call& call, const Put& put, Time until, const Members& members)
    -> Result<Members> {
  if (members.size() == 1) {
    LH_TRY(ask_for_slot(call, put, until, members[0]));
    return Members{};
  }
  for (;;) {
    const Duration wait = left_until(until);
    const bool tentative = tentative_ || until == kOnlyTry;
    const wire::PromiseSlot slot{put.id, put.key, put.size, true};
    auto answers = ask_for_room(call, routes_, members,
                                {put.id, put.size, wait, true, tentative, 0s, put.key}, &slot);
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i].ok() && *answers[i] != Room::kNotThere) hold(put, members[i % members.size()]);
    }
    // A refusal settles it, whatever the other copies have said.
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i].ok() || answers[i].error().code != Errc::kFull) continue;
      if (i < members.size() || tentative || wait > 0s) return answers[i].error();
      // Only now is the node to count it, or a put that lacks both would be counted twice.
      LH_TRY(ask_for_slot(call, put, until, members[i % members.size()]));
      answers[i] = Room::kThere;
    }
    for (const Result<Room>& answer : answers) LH_TRY(answer);
    answers.resize(members.size());
    if (std::ranges::none_of(answers, [](const auto& it) { return *it == Room::kBeingMade; })) {
      Members refused;
      for (size_t i = 0; i < members.size(); ++i) {
        if (*answers[i] == Room::kNotThere) refused.push_back(members[i]);
      }
      return refused;
    }
    if (until == kOnlyTry) return Error{Errc::kFull, "the room is being surveyed"};
    call.progressed(boot_time());
  }
}

Result<> Reservations::ask_for_slot(Call& call, const Put& put, Time until, uint16_t member) {
  const bool tentative = tentative_ || until == kOnlyTry || boot_time() < until;
  const Question question(wire::PromiseSlot{put.id, put.key, put.size, tentative});
  const Question cancel(wire::Cancel{put.id});
  LH_TRY(ask(call, *routes_.endpoints[member], question, &cancel));
  hold(put, member);
  return {};
}

void Reservations::hold(const Put& put, uint16_t member) {
  const auto is_same = [&](const Held& each) {
    return each.put.id == put.id && each.member == member;
  };
  if (std::ranges::none_of(held_, is_same)) held_.push_back({put, member});
}

// Waits at the last of `awaited`, and renews the promises of the others.
Result<> Reservations::await_promise(Call& call, const Put& put, Time until, Time met_full,
                                     const Members& awaited) {
  hold(put, awaited.back());
  for (;;) {
    const Result<Room> room = ask_for_room(
        call, routes_, {&awaited.back(), 1},
        {put.id, put.size, left_until(until), true, tentative_, time_since(met_full), put.key})[0];
    LH_TRY(room);
    LH_TRY(check_members(call, put.partition, members_of(routes_, put.partition)));
    if (*room == Room::kThere) return {};
    // It names no size, so it holds back no reader.
    const wire::Reserve renewal{put.id, 0, left_until(until), true, tentative_};
    for (const auto& answer :
         ask_for_room(call, routes_, {awaited.data(), awaited.size() - 1}, renewal))
      LH_TRY(answer);
  }
}

// False if some of them must be asked again.
Result<bool> Reservations::take_room(Call& call, const Members& members,
                                     const wire::Reserve& request) {
  bool taken = true;
  for (const Result<Room>& room : ask_for_room(call, routes_, members, request)) {
    LH_TRY(room);
    if (*room == Room::kBeingMade) call.progressed(boot_time());
    taken &= *room == Room::kThere;
  }
  return taken;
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
  return reserve(brief, put, kOnlyTry).ok();
}

void Reservations::end(absl::FunctionRef<bool(size_t item)> stored) {
  give_back([&](const Held& each) { return !stored(each.put.item); });
  held_.clear();
}

void Reservations::give_back(absl::FunctionRef<bool(const Held&)> chosen) {
  for (const Held& each : std::exchange(held_, {})) {
    if (!chosen(each)) {
      held_.push_back(each);
      continue;
    }
    Call brief = call_.briefly(500ms);
    clean_up(brief, *routes_.endpoints[each.member], Question(wire::Cancel{each.put.id}));
  }
}

}  // namespace leasehold::client
