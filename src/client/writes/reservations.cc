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
// How long a put that waits at one copy keeps what it has waited for at others. It doubles.
constexpr Duration kFirstPatience = 10s;

using Members = Reservations::Members;

// The last two mean that the request is still in the node's queue, and must be sent again.
enum class Room : uint8_t { kThere, kNotThere, kNotNeeded, kAwaited, kBeingMade };

Result<Room> room_in(const Reply& reply) {
  if (reply.status == wire::Status::kQueued) return Room::kAwaited;
  if (reply.status == wire::Status::kMakingRoom) return Room::kBeingMade;
  if (reply.status == wire::Status::kOk) return Room::kThere;
  if (reply.status == wire::Status::kAbsent) return Room::kNotThere;
  if (reply.status == wire::Status::kExists) return Room::kNotNeeded;
  return reply.error();
}

// Asks those members side by side, for `bytes`, a `slot` or both, whose answers come in that order.
std::vector<Result<Room>> ask_for(Call& call, const Routes& routes,
                                  std::span<const uint16_t> members, const wire::Reserve* bytes,
                                  const wire::PromiseSlot* slot) {
  struct Asking final : Conversation {
    explicit Asking(uint64_t id) : cancel(wire::Cancel{id}) {}
    bool emit(size_t item, uint32_t id, Stream& stream) override {
      item < about_bytes ? wire::append_request(stream.out.text(), id, *bytes)
                         : wire::append_request(stream.out.text(), id, *slot);
      return true;
    }
    void on_reply(size_t item, const Reply& reply) override { answers[item] = room_in(reply); }
    void on_failure(size_t item, const Error& error, bool /*sent*/) override {
      answers[item] = error;
    }
    rpc::Effect effect() const override { return rpc::Effect::kLasting; }
    bool queues() const override {
      if (bytes == nullptr) return slot->wait > 0s;
      return bytes->wait > 0s && (!bytes->only_ask || bytes->held_up > 0s);
    }
    const Question* undo(size_t /*item*/) const override { return &cancel; }

    const wire::Reserve* bytes = nullptr;
    const wire::PromiseSlot* slot = nullptr;
    size_t about_bytes = 0;
    Question cancel;
    std::vector<Result<Room>> answers;
  } question(bytes != nullptr ? bytes->id : slot->id);
  question.bytes = bytes;
  question.slot = slot;
  question.about_bytes = bytes != nullptr ? members.size() : 0;
  question.answers.resize(question.about_bytes + (slot != nullptr ? members.size() : 0));
  Round round(call, question);
  for (size_t i = 0; i < question.answers.size(); ++i)
    round.add(*routes.endpoints[members[i % members.size()]], i);
  round.run();
  return std::move(question.answers);
}

std::vector<Result<Room>> ask_for_room(Call& call, const Routes& routes,
                                       std::span<const uint16_t> members,
                                       const wire::Reserve& bytes,
                                       const wire::PromiseSlot* slot = nullptr) {
  return ask_for(call, routes, members, &bytes, slot);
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
  Duration fresh_for = wire::kEarmarkTime / 2;
  for (Duration patience = kFirstPatience;;) {
    const Time asked_at = boot_time();
    const Result<Promises> promises = ask_for_promises(call, put, until, members);
    LH_TRY(promises);
    if (promises->needs_no_room) return {};
    if (const Members& refused = promises->refused; !refused.empty()) {
      met_full = std::min(met_full, boot_time());
      // A promise that it has waited for is kept, or it would never have two where both have
      // queues.
      awaited.erase(std::ranges::lower_bound(awaited, refused.front()), awaited.end());
      awaited.push_back(refused.front());
      give_back([&](const Held& each) {
        return each.put.id == put.id && !std::ranges::binary_search(awaited, each.member);
      });
      LH_TRY(await_promise(call, put, until, met_full, awaited, patience));
    } else if (time_since(asked_at) > fresh_for) {
      // It might evict after a promise has lapsed. But a link that is always slow must pass.
      fresh_for = 2 * time_since(asked_at);
      call.progressed(boot_time());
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

// Asking again renews them. Even an only copy promises bytes, or a job would evict for a put that
// then waits for the node's memory.
auto Reservations::ask_for_promises(Call& call, const Put& put, Time until, const Members& members)
    -> Result<Promises> {
  for (;;) {
    const Duration wait = left_until(until);
    const bool tentative = tentative_ || until == kOnlyTry;
    const wire::PromiseSlot slot{put.id, put.key, put.size, true, put.reads, put.if_absent};
    auto answers =
        ask_for_room(call, routes_, members,
                     {put.id, put.size, wait, true, tentative, 0s, put.key, put.spill}, &slot);
    for (size_t i = 0; i < answers.size(); ++i) {
      if (answers[i].ok() && *answers[i] != Room::kNotThere) hold(put, members[i % members.size()]);
    }
    if (std::ranges::any_of(answers,
                            [](const auto& it) { return it.ok() && *it == Room::kNotNeeded; }))
      return Promises{.needs_no_room = true};
    // A refusal settles it, whatever the other copies have said.
    const auto is_full = [](const auto& it) { return !it.ok() && it.error().code == Errc::kFull; };
    if (const size_t i = std::ranges::find_if(answers, is_full) - answers.begin();
        i < answers.size()) {
      if (i < members.size() || (tentative && wait == 0s)) return answers[i].error();
      give_back([&](const Held& each) { return each.put.id == put.id; });
      // Only now is the node to count it, or a put that lacks both would be counted twice.
      LH_TRY(ask_for_slot(call, put, until, members[i % members.size()]));
      continue;
    }
    for (const Result<Room>& answer : answers) LH_TRY(answer);
    answers.resize(members.size());
    if (std::ranges::none_of(answers, [](const auto& it) { return *it == Room::kBeingMade; })) {
      Members refused;
      for (size_t i = 0; i < members.size(); ++i) {
        if (*answers[i] == Room::kNotThere) refused.push_back(members[i]);
      }
      return Promises{refused};
    }
    if (until == kOnlyTry) return Error{Errc::kFull, "the room is being surveyed"};
    call.progressed(boot_time());
  }
}

Result<bool> Reservations::ask_for_slot(Call& call, const Put& put, Time until, uint16_t member) {
  const Duration wait = left_until(until);
  const bool tentative = tentative_ || until == kOnlyTry || wait > 0s;
  const wire::PromiseSlot slot{put.id,    put.key,       put.size, tentative,
                               put.reads, put.if_absent, wait};
  const Result<Room> room = ask_for(call, routes_, {&member, 1}, nullptr, &slot)[0];
  LH_TRY(room);
  hold(put, member);
  return *room != Room::kNotNeeded;
}

void Reservations::hold(const Put& put, uint16_t member) {
  const auto is_same = [&](const Held& each) {
    return each.put.id == put.id && each.member == member;
  };
  if (std::ranges::none_of(held_, is_same)) held_.push_back({put, member});
}

// Waits at the last of `awaited`, and renews the promises of the others.
Result<> Reservations::await_promise(Call& call, const Put& put, Time until, Time met_full,
                                     Members& awaited, Duration& patience) {
  hold(put, awaited.back());
  for (const Time began = boot_time();;) {
    if (awaited.size() > 1 && boot_time() - began >= patience) {
      patience *= 2;
      awaited.erase(awaited.begin(), awaited.end() - 1);
      give_back(
          [&](const Held& each) { return each.put.id == put.id && each.member != awaited.back(); });
    }
    // It names no size, and so lets readers have the victims again.
    const wire::Reserve renewal{put.id, 0, left_until(until), true, tentative_};
    for (const auto& answer :
         ask_for_room(call, routes_, {awaited.data(), awaited.size() - 1}, renewal))
      LH_TRY(answer);
    const Result<Room> room = ask_for_room(
        call, routes_, {&awaited.back(), 1},
        {put.id, put.size, left_until(until), true, tentative_, time_since(met_full), put.key})[0];
    LH_TRY(room);
    LH_TRY(check_members(call, put.partition, members_of(routes_, put.partition)));
    if (*room == Room::kThere) return {};
    if (put.if_absent) LH_TRY(ask_for_slot(call, put, kOnlyTry, awaited.back()));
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

bool Reservations::would_fit(const Put& put) {
  const Result<Promises> promises =
      ask_for_promises(call_, put, kOnlyTry, members_of(routes_, put.partition));
  give_back([](const Held& /*each*/) { return true; });
  return promises.ok() && promises->refused.empty();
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
