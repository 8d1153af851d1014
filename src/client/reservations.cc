#include "client/reservations.h"

#include "base/error.h"
#include "client/round.h"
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
    bool queues() const override { return request.wait > 0s && !request.only_ask; }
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

// The others follow in their usual order.
void put_first(Members& members, uint16_t first) {
  std::ranges::sort(members, {},
                    [&](uint16_t member) { return std::pair(member != first, member); });
}

Duration left_until(Time until) { return std::max<Duration>(until - boot_time(), 0s); }

}  // namespace

// Taking room evicts, so none is taken until every copy has promised a slot, and has promised
// bytes or said that it has none. The other copies' promises are not kept through a wait.
Result<> Reservations::reserve(Call& call, const Put& put, Time until) {
  Members members = members_of(routes_, put.partition);
  for (const uint16_t member : members) {
    if (!routes_.map.members[member].up)
      return Error{Errc::kUnavailable, "a copy of the key's partition is down"};
  }
  if (members.size() == 1) LH_TRY(ask_for_slot(call, put, until, members[0]));
  std::optional<Time> met_full;
  for (bool asking = members.size() > 1; asking;) {
    const Duration wait = left_until(until);
    const bool tentative = tentative_ || until == kOnlyTry;
    const wire::PromiseSlot slot{put.id, put.key, put.size, true};
    auto answers =
        ask_for_room(call, routes_, members, {put.id, put.size, wait, true, tentative}, &slot);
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
    const auto worst =
        std::ranges::max_element(answers, {}, [](const auto& answer) { return *answer; });
    if (**worst == Room::kNotThere) met_full = boot_time();
    put_first(members, members[worst - answers.begin()]);
    asking = **worst == Room::kBeingMade;
    if (asking && until == kOnlyTry) return Error{Errc::kFull, "the room is being surveyed"};
    if (asking) call.progressed(boot_time());
  }
  if (met_full)
    give_back([&](const Held& each) { return each.put.id == put.id && each.member != members[0]; });
  return reserve_in_turn(call, put, until, members, met_full);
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

// Room that came at once is given back if another copy then makes it wait. Room that it has waited
// for is kept, or it would never have both where both copies have queues.
Result<> Reservations::reserve_in_turn(Call& call, const Put& put, Time until, Members members,
                                       std::optional<Time> met_full) {
  for (size_t i = 0; i < members.size();) {
    const uint16_t member = members[i];
    const bool may_wait = member >= members[0];
    const wire::Reserve request{
        .id = put.id,
        .size = put.size,
        .wait = may_wait ? left_until(until) : 0s,
        .tentative = tentative_ || until == kOnlyTry || (!may_wait && boot_time() < until),
        .held_up = met_full ? std::max<Duration>(boot_time() - *met_full, 1ns) : 0s};
    const Result<Room> room = ask_for_room(call, routes_, {&member, 1}, request)[0];
    if (!room.ok() && (may_wait || room.error().code != Errc::kFull || boot_time() >= until))
      return room.error();
    if (room.ok()) hold(put, member);
    if (room.ok() && *room == Room::kThere) {
      ++i;
      continue;
    }
    if (room.ok() && *room == Room::kBeingMade) {
      call.progressed(boot_time());
    } else if (!met_full || !room.ok()) {
      if (!met_full) met_full = boot_time();
      give_back([&](const Held& each) { return each.put.id == put.id && each.member != member; });
      put_first(members, member);
    }
    const auto now = call.core().router.routes(call);
    LH_TRY(now);
    if (!std::ranges::is_permutation(members_of(**now, put.partition), members))
      return Error{Errc::kUnavailable, "the copies of the key's partition have changed"};
    i = 0;  // Asking again renews the room that it has.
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
