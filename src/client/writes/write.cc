#include "client/writes/write.h"

#include <absl/container/flat_hash_map.h>

#include "base/checksum.h"
#include "base/error.h"
#include "base/prefetch.h"

#include "client/core/helpers.h"
#include "client/core/questions.h"
#include "client/core/stopwatch.h"
#include "client/reads/lookup.h"
#include "client/writes/abandoned_writes.h"
#include "client/writes/floors.h"
#include "client/writes/recall.h"
#include "client/writes/reservations.h"
#include "client/writes/task_writes.h"
#include "wire/queue_messages.h"

namespace leasehold::client {
namespace {

// The pieces of an attempt that its head has turned back may hold their room on a copy for so long.
constexpr Duration kOwnRoomTime = 1s;
using wire::Status;

// From this size on, room is reserved first, so that a refusal comes before the bytes are sent.
#ifndef LEASEHOLD_RESERVE_FIRST  // Only the simulator sets it.
#define LEASEHOLD_RESERVE_FIRST (4 * kMiB)
#endif
constexpr uint64_t kReserveFirst = LEASEHOLD_RESERVE_FIRST;
// A slice is checksummed and then sent, while it is still in the cache.
constexpr uint64_t kSlice = 256 * kKiB;

constexpr Duration kTakenPastDeadline = 1min;  // Nodes shed a write far sooner.
// However long its call may take, a write that is on its way for longer is shed, and sent again.
constexpr Duration kLongestFlight = wire::kLongestDoubt / 2;
// A task queues up to this much whole, and so can share its connection.
constexpr uint64_t kLargestShared = std::min<uint64_t>(kMiB, kReserveFirst);

Bytes part_of(const PutItem& item, size_t number) {
  return number == 0 ? item.header : number == 1 ? item.data : item.rest[number - 2];
}

// Some of the value must be left.
Bytes next_slice(const PutItem& item, Stream::Sending& sending) {
  while (sending.bytes - sending.part_begins == part_of(item, sending.part).size()) {
    sending.part_begins = sending.bytes;
    ++sending.part;
  }
  const Bytes left = part_of(item, sending.part).subspan(sending.bytes - sending.part_begins);
  return left.first(std::min(left.size(), kSlice));
}

Result<> check_item(const PutItem& item) {
  LH_TRY(check_key(item.key));
  return check_put_options(item.options);
}

Result<> always_send() { return {}; }

struct State {
  SentWrite sent() const { return {id, floors.floor(), floors.incarnation()}; }

  uint64_t id = 0;
  uint64_t hash = 0;
  uint64_t size = 0;
  Floors floors;
  bool unanswered = false;  // In its last attempt.
  bool needs_room = false;
  Time own_room_by{0};
  bool done = false;
};

class Writes final : public Conversation {
 public:
  Writes(Call& call, WriteKind kind, std::span<const PutItem> items,
         std::span<Maybe<Version>> results, bool keys_are_new = false, Time send_by = kNever,
         bool tentative = false)
      : call_(call),
        kind_(kind),
        keys_are_new_(keys_are_new),
        tentative_(tentative),
        send_by_(send_by),
        items_(items),
        results_(results),
        states_(items.size()),
        left_(items.size()) {}

  void run(absl::FunctionRef<uint64_t()> new_id, absl::FunctionRef<Result<>()> may_send,
           Reading reading = Reading::kLatest, std::span<const wire::Deliveries> deliveries = {}) {
    reading_ = reading;
    deliveries_ = deliveries;
    for (size_t i = 0; i < items_.size(); ++i) {
      states_[i] = {.id = new_id(), .hash = hash_key(items_[i].key), .size = items_[i].size()};
      states_[i].needs_room = states_[i].size >= kReserveFirst;
      if (const Result<> valid = check_item(items_[i]); !valid.ok()) settle(i, valid.error());
    }
    Result<> going;
    while (left_ > 0 && going.ok()) {
      if (going = may_send(); !going.ok()) break;
      const Result<std::shared_ptr<const Routes>> routes = call_.core().router.routes(call_);
      stuck_ = false;
      if (routes.ok()) attempt(**routes);
      going = !routes.ok()          ? Result<>(routes.error())
              : stuck_ && left_ > 0 ? call_.pause()
                                    : Result<>();
      if (!going.ok() && give_up_unanswered(routes.ok() ? routes->get() : nullptr, going.error()))
        going = {};
    }
    if (!going.ok() && call_.is_one_attempt() && going.error().code == Errc::kUnavailable)
      going = Error{Errc::kUnavailable, going.error().message, Reason::kNeverSent};
    for (size_t i = 0; i < items_.size() && left_ > 0; ++i) {
      if (!states_[i].done) settle(i, going.error());
    }
    note_abandoned();
  }

  bool in_doubt(size_t i) const { return !results_[i].ok() && states_[i].floors.in_doubt(); }

  Attempted take_attempt(size_t i) {
    const bool doubt = in_doubt(i);
    return {std::move(results_[i]), doubt, states_[i].sent()};
  }

  // A write that has timed out may still land, and must not do so on one of the `later` items.
  void give_way_to(std::span<const PutItem> later) {
    absl::flat_hash_map<std::string_view, size_t> doubtful;
    for (size_t i = 0; i < items_.size() && !later.empty(); ++i) {
      if (in_doubt(i) && results_[i].error().code != Errc::kInterrupted)
        doubtful[items_[i].key] = i;
    }
    for (size_t next = 0; next < later.size() && !doubtful.empty(); ++next) {
      if (const auto same = doubtful.extract(later[next].key)) abandon(same.mapped());
    }
  }

 private:
  // A plain write, from top to bottom.

  // What one attempt has yet to send.
  struct Unsent {
    const Routes& routes;
    Round unreserved;
    Round reserved;  // The group: puts that have room, and will travel together.
    Reservations rooms;
  };

  // Items ask for room in order. Large ones that have it are then sent side by side, so that some
  // are being copied between nodes while others are still arriving.
  void attempt(const Routes& routes) {
    tick_ = wire::tick_of(routes.map);
    Unsent unsent{routes, {call_, *this}, {call_, *this}, {call_, routes, tentative_}};
    const std::vector<size_t> unfenced = fence_abandoned(routes);
    for (const State& state : states_)
      prefetch_to_read(&routes.way(routes.map.partition_of(state.hash)));
    burst_ = 0;
    turned_back_ = false;
    first_ticks_.clear();
    for (size_t i = 0; i < items_.size() && !turned_back_; ++i) {
      if (states_[i].done || std::ranges::binary_search(unfenced, i)) continue;
      states_[i].needs_room ? reserve_and_route(i, unsent) : add_to_burst(i, unsent);
    }
    send_reserved(unsent);
    unsent.unreserved.run();
    if (!too_old_.empty()) ask_second_copies(routes);
  }

  void add_to_burst(size_t i, Unsent& unsent) {
    route(unsent.routes, i, unsent.unreserved);
    if (++burst_ >= most_in_burst_) send_unreserved(unsent);
  }

  void route(const Routes& routes, size_t i, Round& round) {
    State& state = states_[i];
    const PartitionId partition = routes.map.partition_of(state.hash);
    Endpoint* head = routes.head_of(partition);
    settle_if_given_up(routes, i);
    if (state.done) return;
    if (head == nullptr) {
      return on_failure(i, {Errc::kUnavailable, "the node that heads the key's partition is down"},
                        false);
    }
    state.floors.enter(routes.way(partition).term);
    round.add(*head, i);
  }

  uint64_t value_size(size_t i) const override { return states_[i].size; }
  bool is_upload(size_t i) const override { return states_[i].size > kLargestShared; }

  bool emit(size_t i, uint32_t id, Stream& stream) override {
    const PutItem& item = items_[i];
    Stream::Sending& sending = stream.sending;
    State& state = states_[i];
    if (!sending.begun) state.floors.begin_attempt(stream.incarnation, ticks_for_floor(stream));
    const uint64_t deadline = deadline_on(stream);
    if (kind_ == WriteKind::kRemove) {
      Version up_to = 0;
      if (!item.header.empty()) wire::Decoder(as_text(item.header))(up_to);
      wire::append_request(
          stream.out.text(), id,
          wire::Remove{state.floors.term(), state.id, state.floors.floor(),
                       state.floors.first_floor(), item.key, deadline, state.floors.first_term(),
                       call_.core().closing_job, as_text(item.data), up_to});
    } else if (kind_ == WriteKind::kFinish) {
      wire::Finish finish{state.floors.term(), state.id, state.floors.floor(),
                          state.floors.first_floor(), item.key};
      if (!item.data.empty()) wire::Decoder(as_text(item.data))(finish.seal);
      wire::append_request(stream.out.text(), id, finish);
    }
    if (kind_ != WriteKind::kPut) return true;
    if (!std::exchange(sending.begun, true)) {
      const bool tentative = tentative_ || may_be_crowded_out(i) ||
                             (item.options.wait > 0s && stream.queued_at < wait_ends(i));
      wire::append_request(
          stream.out.text(), id,
          wire::Put{state.floors.term(), state.id, state.floors.floor(), state.floors.first_floor(),
                    item.key, state.size, item.options.retention, item.options.if_absent, deadline,
                    state.floors.first_term(), tentative, leasehold::kind_of(item.key),
                    deliveries_.empty() ? wire::Deliveries{} : deliveries_[i]});
    }
    if (sending.bytes < state.size) stream.add_value(next_slice(item, sending));
    if (sending.bytes < state.size) return false;
    wire::Encoder{stream.out.text()}(sending.chunker.digest());
    sending = {};
    return true;
  }

  uint64_t ticks_for_floor(const Stream& stream) {
    const uint64_t latest = stream.ticks(stream.queued_at, tick_);
    if (reading_ == Reading::kLatest) return latest;
    return first_ticks_.try_emplace(stream.incarnation, latest).first->second;
  }

  // It rests on one reading of the clock. A pause before that shows here, and one after it at the
  // node.
  uint64_t deadline_on(const Stream& stream) const {
    const Time now = stream.queued_at;
    // That is before the last ticks that the node has told of. Zero would mean no deadline.
    if (now > send_by_) return std::max<uint64_t>(stream.ticks(Time(0), tick_), 2) - 1;
    return stream.deadline_in_ticks(std::min(call_.deadline(), now + kLongestFlight), now, tick_);
  }

  void on_reply(size_t i, const Reply& reply) override {
    State& state = states_[i];
    wire::Outcome outcome;
    if (!wire::decode(reply.body, outcome)) return on_failure(i, reply.error(), true);
    reply.stream.note_ticks(outcome.ticks, reply.now);
    state.unanswered = false;
    const bool stored = reply.status == Status::kOk;
    if (!stored && reply.status != Status::kAbsent && reply.status != Status::kExists)
      return on_setback(i, reply, outcome);
    call_.progressed(reply.now);
    settle(i, stored ? std::optional(outcome.version) : std::nullopt);
  }

  void settle(size_t i, Maybe<Version> result) {
    results_[i] = std::move(result);
    states_[i].done = true;
    --left_;
  }

  // A write that is refused, unanswered or in doubt.

  void on_setback(size_t i, const Reply& reply, const wire::Outcome& outcome) {
    State& state = states_[i];
    switch (reply.status) {
      case Status::kFull:
      case Status::kCopyFull:
        state.floors.none_happened();  // The head has checked that no earlier attempt took effect.
        // A receipt needs one of the few slots that overwrites share, and those soon come back.
        if (kind_ == WriteKind::kFinish)
          return on_failure(i, {Errc::kUnavailable, reply.error().message}, false);
        if (may_be_crowded_out(i)) return crowded_out_->push_back(i);
        if (reply.now >= wait_ends(i)) return settle(i, reply.error());
        stuck_ |= std::exchange(state.needs_room, true);
        return;
      case Status::kReserveFirst:
        state.floors.none_happened();
        if (burst_ > 1 && !state.needs_room) {
          most_in_burst_ = burst_ / 2;
        } else {
          stuck_ |= std::exchange(state.needs_room, true);
        }
        turned_back_ = true;
        return;
      case Status::kStale:
        state.own_room_by = reply.now + kOwnRoomTime;
        if (const Version before = state.floors.on_stale(outcome.version); before != 0)
          stuck_ |= !is_chasing_a_fence(before, outcome, reply.now);
        return;
      case Status::kTooOld:
        if (!state.floors.in_doubt() || kind_ == WriteKind::kFinish)
          return settle(i, reply.error());
        if (state.floors.on_too_old(wire::RecentWrites::decode(outcome.version),
                                    boot_time() - call_.started()))
          return;
        return too_old_.push_back({i, reply.error()});
      default:
        if (reply.status == Status::kUnsure) state.floors.on_unsure(outcome.version);
        on_failure(i, reply.error(), reply.status == Status::kUnsure);
        state.unanswered = false;
    }
  }

  void on_failure(size_t i, const Error& error, bool sent) override {
    State& state = states_[i];
    if (sent) state.floors.may_have_happened();
    if (error.code != Errc::kUnavailable) return settle(i, error);
    call_.note(error);
    stuck_ = state.unanswered = true;
    if (!call_.is_one_attempt()) return;
    // Its caller has somewhere else to go, and each put that reserves would wait for the same node.
    settle(i, error);
    turned_back_ = true;
  }

  // The others may have had no second attempt while these were waited for, and get a moment more.
  bool give_up_unanswered(const Routes* routes, const Error& why) {
    const size_t before = left_;
    for (size_t i = 0; i < items_.size() && why.code == Errc::kUnavailable; ++i) {
      if (states_[i].done || !states_[i].unanswered) continue;
      if (routes != nullptr) call_.give_up_on(path_of(*routes, i));
      settle(i, why);
    }
    if (left_ < before) call_.progressed(boot_time());
    return left_ < before;
  }

  // A head is silent too while it waits for a later copy.
  Path path_of(const Routes& routes, size_t i) const {
    const PartitionId partition = routes.map.partition_of(states_[i].hash);
    Path path;
    if (routes.head_of(partition) == nullptr) return path;
    for (const Copy& copy : routes.partition(partition).chain)
      path.push_back(routes.endpoints[copy.member]);
    return path;
  }

  void settle_if_given_up(const Routes& routes, size_t i) {
    const std::optional<Error>& why = call_.gave_up();
    if (why && call_.has_given_up_on(path_of(routes, i))) settle(i, *why);
  }

  // The queue's writes have keys of their own, and are made by brief calls or are finishes.
  void note_abandoned() {
    for (size_t i = 0; i < items_.size() && !call_.brief() && kind_ != WriteKind::kFinish; ++i) {
      if (in_doubt(i) && results_[i].error().code == Errc::kInterrupted) abandon(i);
    }
  }

  void abandon(size_t i) {
    call_.core().part<AbandonedWrites>().add(items_[i].key, states_[i].sent(),
                                             call_.deadline() + kTakenPastDeadline, boot_time());
  }

  // Gives, in order, the items that may not be sent yet.
  std::vector<size_t> fence_abandoned(const Routes& routes) {
    AbandonedWrites& abandoned = call_.core().part<AbandonedWrites>();
    if (abandoned.empty()) return {};
    Questions<wire::Recall> fences(call_);
    std::vector<std::pair<size_t, uint64_t>> asked;
    for (size_t i = 0; i < items_.size(); ++i) {
      const PartitionId partition = routes.map.partition_of(states_[i].hash);
      Endpoint* const head = routes.head_of(partition);
      if (!states_[i].done) settle_if_given_up(routes, i);
      if (states_[i].done || head == nullptr) continue;
      for (const SentWrite& sent : abandoned.writes_of(items_[i].key)) {
        fences.add(*head, sent.fence(items_[i].key, routes.partition(partition).term, *head),
                   kNever);
        asked.emplace_back(i, sent.id);
      }
    }
    const auto answers = fences.ask();
    std::vector<size_t> unfenced;
    for (size_t n = 0; n < asked.size(); ++n) {
      const auto [i, id] = asked[n];
      if (answers[n].ok()) {
        abandoned.note_fenced(items_[i].key, id);
      } else if (unfenced.empty() || unfenced.back() != i) {
        unfenced.push_back(i);
        on_failure(i, answers[n].error(), false);
      }
    }
    return unfenced;
  }

  void ask_second_copies(const Routes& routes) {
    const std::vector<std::pair<size_t, Error>> doubts = std::exchange(too_old_, {});
    std::vector<wire::Recall> writes;
    writes.reserve(doubts.size());
    for (const auto& [i, error] : doubts)
      writes.push_back(
          {items_[i].key, states_[i].floors.term(), states_[i].id, states_[i].floors.lowest()});
    const std::vector<Recollection> answers = recall(call_, routes, writes);
    for (size_t n = 0; n < doubts.size(); ++n) {
      const auto& [i, error] = doubts[n];
      if (answers[n].status == Status::kOk) {
        settle(i, std::optional(answers[n].version));
      } else if (answers[n].status == Status::kAbsent) {
        states_[i].floors.none_happened();
      } else if (answers[n].status == Status::kTooOld) {
        settle(i, error);
      } else {
        on_failure(i, error, false);
      }
    }
  }

  // A prefix's removal raises its fence again and again. The node is well, so there is no need to
  // wait for it, or to turn to another.
  bool is_chasing_a_fence(Version before, const wire::Outcome& stale, Time now) const {
    return stale.version > before && now - call_.started() < call_.core().options.timeout;
  }

  // A put that must reserve its room.

  Time wait_ends(size_t i) const { return call_.started() + items_[i].options.wait; }

  bool may_be_crowded_out(size_t i) const {
    return crowded_out_ != nullptr && !states_[i].needs_room;
  }

  void reserve_and_route(size_t i, Unsent& unsent) {
    send_unreserved(unsent);
    const State& state = states_[i];
    if (state.floors.in_doubt()) return retry_without_room(i, unsent);
    const bool may_exist = items_[i].options.if_absent && !keys_are_new_;
    if (may_exist) {
      bool present = false;
      ahead_of_reserved(unsent, [&] { present = is_present(i); });
      if (state.done) return;
      // Only the head can tell a repeat of a part from the first of another item with that name.
      if (present && wire::PartKey::parse(items_[i].key)) return retry_without_room(i, unsent);
      if (present) return settle(i, std::optional<Version>());
    }
    const Reservations::Put put{i,
                                state.id,
                                state.size,
                                unsent.routes.map.partition_of(state.hash),
                                items_[i].key,
                                items_[i].options.retention.reads,
                                may_exist};
    const bool in_cluster = unsent.routes.map.members.size() > 1;
    if (put.size >= kReserveFirst && in_cluster) return queue_beside_others(put, unsent);
    send_alone(put, unsent);
  }

  // An earlier attempt may have stored the value, and then it needs no more room.
  void retry_without_room(size_t i, Unsent& unsent) {
    send_reserved(unsent);
    route(unsent.routes, i, unsent.reserved);
    send_reserved(unsent);
  }

  // Joins the puts that have room, or else sends them and begins the next group.
  void queue_beside_others(const Reservations::Put& put, Unsent& unsent) {
    if (!unsent.rooms.empty() && unsent.rooms.add(put))
      return route(unsent.routes, put.item, unsent.reserved);
    begin_group(put, unsent);
  }

  void send_alone(const Reservations::Put& put, Unsent& unsent) {
    begin_group(put, unsent);
    send_reserved(unsent);
  }

  // The last group goes first, since a call that holds room may not wait for more.
  void begin_group(const Reservations::Put& put, Unsent& unsent) {
    send_reserved(unsent);
    if (wait_for_room(unsent.rooms, put)) return route(unsent.routes, put.item, unsent.reserved);
    end_group(unsent);  // Some of its copies may have given it room.
  }

  void send_reserved(Unsent& unsent) {
    unsent.reserved.run();
    end_group(unsent);
  }

  // Gives back the room of the puts that were not stored.
  void end_group(Unsent& unsent) {
    unsent.rooms.end([&](size_t i) { return states_[i].done && results_[i].ok() && *results_[i]; });
  }

  // The room that earlier items hold may crowd these out. They then get their turn after those.
  void send_unreserved(Unsent& unsent) {
    std::vector<size_t> refused;
    crowded_out_ = unsent.rooms.empty() ? nullptr : &refused;
    ahead_of_reserved(unsent, [&] { unsent.unreserved.run(); });
    crowded_out_ = nullptr;
    if (!refused.empty()) send_reserved(unsent);
    std::sort(refused.begin(), refused.end());
    for (const size_t i : refused) route(unsent.routes, i, unsent.unreserved);
    unsent.unreserved.run();
    burst_ = 0;
  }

  // If the step is held up, the puts that have room go meanwhile, and do not sit on it.
  void ahead_of_reserved(Unsent& unsent, absl::FunctionRef<void()> step) {
    call_.when_held_up([&] { send_reserved(unsent); });
    step();
    call_.when_held_up({});
  }

  // Asked before reserving, since a reservation might evict the very key.
  bool is_present(size_t i) {
    Found found;
    look_up(call_, {&items_[i].key, 1}, {&found, 1}, Want::kPresence);
    if (found.error) settle(i, *found.error);
    return !found.error && found.present;
  }

  bool wait_for_room(Reservations& rooms, const Reservations::Put& put) {
    const Stopwatch::During phase(call_, Stopwatch::Phase::kRoom);
    const Result<> got =
        rooms.reserve(put, std::max(wait_ends(put.item), states_[put.item].own_room_by));
    if (got.ok()) return true;
    const bool has_lost = put.if_absent && got.error().code == Errc::kFull && is_present(put.item);
    if (has_lost || states_[put.item].done) return false;  // The next attempt settles it.
    // The node times a wait by its own clock, which may step ahead of this one.
    const bool early = got.error().code == Errc::kFull && boot_time() < wait_ends(put.item);
    stuck_ |= early;
    if (!early) on_failure(put.item, got.error(), false);
    return false;
  }

  Call& call_;
  WriteKind kind_;
  bool keys_are_new_;
  bool tentative_;
  Time send_by_;
  std::span<const PutItem> items_;
  std::span<Maybe<Version>> results_;
  absl::InlinedVector<State, 1> states_;
  Duration tick_{1};
  Reading reading_ = Reading::kLatest;
  std::span<const wire::Deliveries> deliveries_;
  absl::flat_hash_map<uint64_t, uint64_t> first_ticks_;  // By incarnation, in this attempt.
  size_t left_;
  bool stuck_ = false;
  // A burst is the unreserved puts that travel together. A node that must evict takes only so many
  // at once, so it is halved if one is turned back. One that is turned back alone reserves.
  size_t burst_ = 0;
  size_t most_in_burst_ = SIZE_MAX;
  bool turned_back_ = false;
  std::vector<std::pair<size_t, Error>> too_old_;  // For their heads, in this attempt.
  std::vector<size_t>* crowded_out_ = nullptr;  // Set while puts go ahead of some that hold room.
};

// A window ends before a key comes again, since a retry of the earlier write would land last.
size_t window_size(std::span<const PutItem> items) {
  if (items.size() == 1) return 1;
  const size_t most = std::min(kWindow, items.size());
  absl::flat_hash_set<std::string_view> keys(most);
  while (keys.size() < most && keys.insert(items[keys.size()].key).second) {
  }
  return keys.size();
}

void write_windows(Call& call, WriteKind kind, std::span<const PutItem> items,
                   std::span<Maybe<Version>> results, Reading reading,
                   std::span<const wire::Deliveries> deliveries,
                   absl::FunctionRef<uint64_t()> new_id, absl::FunctionRef<Result<>()> may_send) {
  for (size_t first = 0, count = 0; first < items.size(); first += count) {
    count = window_size(items.subspan(first));
    Writes window(call, kind, items.subspan(first, count), results.subspan(first, count));
    window.run(new_id, may_send, reading, deliveries.subspan(deliveries.empty() ? 0 : first));
    if (kind == WriteKind::kPut) window.give_way_to(items.subspan(first + count));
    if (const Maybe<Version>& last = results[first + count - 1];
        !last.ok() && last.error().code == Errc::kInterrupted) {
      std::fill(results.begin() + static_cast<ptrdiff_t>(first + count), results.end(), last);
      break;
    }
  }
}

}  // namespace

Result<> check_put_options(const PutOptions& options) {
  LH_TRY(check_wait(options.wait));
  const Retention& retention = options.retention;
  if (retention.ttl < 0s || retention.ttl > wire::kMaxDuration)
    return Error{Errc::kInvalidArgument, "ttl must be from 0 to 50 years"};
  if (retention.reads > wire::kMaxReads)
    return fail(Errc::kInvalidArgument, "reads is at most {}", wire::kMaxReads);
  return {};
}

std::vector<Maybe<Version>> write_all(Call& call, WriteKind kind, std::span<const PutItem> items) {
  std::vector<Maybe<Version>> results(items.size());
  write_windows(
      call, kind, items, results, Reading::kLatest, {}, [&] { return call.core().next_write_id(); },
      always_send);
  return results;
}

std::vector<Maybe<Version>> write_all(Core& core, WriteKind kind, std::span<const PutItem> items,
                                      Reading reading) {
  return write_all(
      core, kind, items, reading, {}, [&] { return core.next_write_id(); }, always_send);
}

std::vector<Maybe<Version>> write_all(Core& core, WriteKind kind, std::span<const PutItem> items,
                                      Reading reading, std::span<const wire::Deliveries> deliveries,
                                      absl::FunctionRef<uint64_t()> new_id,
                                      absl::FunctionRef<Result<>()> may_send) {
  std::vector<Maybe<Version>> results(items.size());
  Duration wait{0};
  for (const PutItem& item : items)
    wait = std::clamp<Duration>(item.options.wait, wait, wire::kMaxDuration);
  Call call(core, wait);
  const char* const verb = kind == WriteKind::kPut      ? "put"
                           : kind == WriteKind::kRemove ? "remove"
                                                        : "done";
  Stopwatch watch(call, verb, items.empty() ? "" : items[0].key, items.size());
  core.part<TaskWrites>().await_interrupted(items);
  const TaskWrites::Listed listed(core.part<TaskWrites>(), items);
  // A later write may have looked already. A finish, or a helper's remove, cleans up keys that no
  // such write has.
  const bool cleans_up = kind == WriteKind::kFinish ||
                         (kind == WriteKind::kRemove &&
                          rpc::this_thread.executor == &core.part<HelperThreads>().helpers);
  if (!cleans_up && rpc::is_cancelled() && call.interrupted(call.started()))
    return {items.size(), Error{Errc::kInterrupted, "interrupted"}};
  write_windows(call, kind, items, results, reading, deliveries, new_id, may_send);
  return results;
}

std::vector<Attempted> put_once(Call& call, std::span<const PutItem> items, bool keys_are_new,
                                Time send_by, bool tentative) {
  std::vector<Maybe<Version>> results(items.size());
  Writes writes(call, WriteKind::kPut, items, results, keys_are_new, send_by, tentative);
  writes.run([&] { return call.core().next_write_id(); }, always_send);
  std::vector<Attempted> attempts;
  attempts.reserve(items.size());
  for (size_t i = 0; i < items.size(); ++i) attempts.push_back(writes.take_attempt(i));
  return attempts;
}

}  // namespace leasehold::client
