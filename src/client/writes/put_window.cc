#include "client/writes/put_window.h"

#include "base/checksum.h"
#include "client/core/stopwatch.h"
#include "client/reads/lookup.h"
#include "wire/queue_messages.h"

namespace leasehold::client {
namespace {

// The pieces of an attempt that its head has turned back may hold their room on a copy for so long.
constexpr Duration kOwnRoomTime = 1s;

// From this size on, room is reserved first, so that a refusal comes before the bytes are sent.
#ifndef LEASEHOLD_RESERVE_FIRST  // Only the simulator sets it.
#define LEASEHOLD_RESERVE_FIRST (4 * kMiB)
#endif
constexpr uint64_t kReserveFirst = LEASEHOLD_RESERVE_FIRST;
// A slice is checksummed and then sent, while it is still in the cache.
constexpr uint64_t kSlice = 256 * kKiB;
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

}  // namespace

PutWindow::PutWindow(Call& call, Keys keys, std::span<const PutItem> items, Results results,
                     const Terms& terms)
    : WriteWindow(call, keys, results), items_(items), terms_(terms) {
  needs_.reserve(items.size());
  for (const PutItem& item : items) needs_.push_back({item.size(), item.size() >= kReserveFirst});
}

Result<> PutWindow::check(size_t i) const {
  LH_TRY(WriteWindow::check(i));
  return check_put_options(items_[i].options);
}

// Items ask for room in order. Large ones that have it are then sent side by side, so that some are
// being copied between nodes while others are still arriving.
void PutWindow::send(const Routes& routes) {
  Unsent unsent{routes, {call_, *this}, {call_, *this}, {call_, routes, terms_.tentative}};
  burst_ = 0;
  first_ticks_.clear();
  for (size_t i = 0; i < items_.size() && !attempt_.cut_short; ++i) {
    if (is_due(i)) needs_[i].reserves ? reserve_and_route(i, unsent) : add_to_burst(i, unsent);
  }
  send_reserved(unsent);
  unsent.unreserved.run();
  if (unsent.depositor) end_deposits(*unsent.depositor);
}

void PutWindow::end_deposits(Depositor& depositor) {
  if (call_.core().inherited()) return;  // The connections are the parent's.
  for (size_t i = 0; i < items_.size(); ++i) {
    Depositor::Lane* const lane = std::exchange(needs_[i].lane, nullptr);
    if (lane != nullptr && !(writes_[i].done && results_[i].ok() && *results_[i]))
      lane->take_back(writes_[i].id, keys_[i]);
  }
  if (!attempt_.stuck) depositor.see_off();
}

// With a named key, or in a retry, the head may well have no use for the bytes.
void PutWindow::plan_deposit(size_t i, Unsent& unsent) {
  const Routes::Way& way = unsent.routes.way(unsent.routes.map.partition_of(writes_[i].hash));
  Endpoint* const tail = unsent.routes.endpoint(way.tail);
  if (!terms_.keys_are_new || !is_due(i) || writes_[i].floors.floor() != 0 || way.copies != 2 ||
      needs_[i].size == 0 || needs_[i].size > kLargestShared || tail == nullptr ||
      tail->suspect(call_.started()))
    return;
  // From any other host, both copies would cross the writer's link.
  const auto is_here = [&](uint16_t member) {
    return unsent.routes.map.members[member].host == call_.core().router.host();
  };
  if (!is_here(way.head) && !is_here(way.tail)) return;
  if (!unsent.depositor) unsent.depositor.emplace(call_);
  needs_[i].lane = &unsent.depositor->lane_to(*tail);
}

void PutWindow::add_to_burst(size_t i, Unsent& unsent) {
  route(unsent.routes, i, unsent.unreserved);
  plan_deposit(i, unsent);
  if (++burst_ >= most_in_burst_) send_unreserved(unsent);
}

bool PutWindow::is_upload(size_t i) const { return needs_[i].size > kLargestShared; }

bool PutWindow::emit(size_t i, uint32_t id, Stream& stream) {
  Stream::Sending& sending = stream.sending;
  if (!std::exchange(sending.begun, true)) emit_request(i, id, stream);
  if (sending.bytes < needs_[i].size) stream.add_value(next_slice(items_[i], sending));
  if (sending.bytes < needs_[i].size) return false;
  wire::Encoder{stream.out.text()}(sending.chunker.digest());
  sending = {};
  call_.sent_value(needs_[i].size, stream.queued_at);
  return true;
}

void PutWindow::emit_request(size_t i, uint32_t id, Stream& stream) {
  const PutItem& item = items_[i];
  Floors& floors = writes_[i].floors;
  const bool is_first = floors.floor() == 0;
  floors.begin_attempt(stream.incarnation, ticks_for_floor(stream));
  // A late one's is before the last ticks that the node has told of. Zero would mean no deadline.
  const uint64_t deadline = stream.queued_at > terms_.send_by
                                ? std::max<uint64_t>(stream.ticks(Time(0), attempt_.tick), 2) - 1
                                : deadline_on(stream);
  const bool tentative = terms_.tentative || may_be_crowded_out(i) ||
                         (item.options.wait > 0s && stream.queued_at < wait_ends(i));
  Depositor::Lane* const lane = is_first ? needs_[i].lane : nullptr;
  const Retention& retention = item.options.retention;
  const wire::Deposit deposit{
      writes_[i].id,  item.key,        static_cast<uint32_t>(needs_[i].size),
      retention.keep, retention.reads, terms_.spill};
  const wire::Deposited deposited =
      lane != nullptr ? lane->send(deposit, item, stream.queued_at) : wire::Deposited::kNo;
  wire::append_request(
      stream.out.text(), id,
      wire::Put{floors.term(), writes_[i].id, floors.floor(), floors.first_floor(), item.key,
                needs_[i].size, item.options.retention, item.options.if_absent, deadline,
                floors.first_term(), tentative, leasehold::kind_of(item.key),
                terms_.deliveries.empty() ? wire::Deliveries{} : terms_.deliveries[i],
                floors.in_doubt() ? Spill{} : terms_.spill, deposited});
}

uint64_t PutWindow::ticks_for_floor(const Stream& stream) {
  if (terms_.reading == Reading::kLatest) return ticks_on(stream);
  return first_ticks_.try_emplace(stream.incarnation, ticks_on(stream)).first->second;
}

// A head that refuses has checked that no earlier attempt took effect.
void PutWindow::on_setback(size_t i, const Reply& reply, const wire::Outcome& outcome) {
  Need& need = needs_[i];
  switch (reply.status) {
    case wire::Status::kFull:
    case wire::Status::kCopyFull:
      writes_[i].floors.none_happened();
      if (may_be_crowded_out(i)) return crowded_out_->push_back(i);
      if (reply.now >= wait_ends(i)) return settle(i, reply.error());
      attempt_.stuck |= std::exchange(need.reserves, true);
      return;
    case wire::Status::kReserveFirst:
      writes_[i].floors.none_happened();
      if (burst_ > 1 && !need.reserves) {
        most_in_burst_ = burst_ / 2;
      } else {
        attempt_.stuck |= std::exchange(need.reserves, true);
      }
      attempt_.cut_short = true;
      return;
    case wire::Status::kStale:
      need.own_room_by = reply.now + kOwnRoomTime;
      [[fallthrough]];
    default:
      WriteWindow::on_setback(i, reply, outcome);
  }
}

void PutWindow::reserve_and_route(size_t i, Unsent& unsent) {
  send_unreserved(unsent);
  const Write& write = writes_[i];
  if (write.floors.in_doubt()) return retry_without_room(i, unsent);
  const bool may_exist = items_[i].options.if_absent && !terms_.keys_are_new;
  if (may_exist) {
    bool present = false;
    ahead_of_reserved(unsent, [&] { present = is_present(i); });
    if (write.done) return;
    // Only the head can tell a repeat of a part from the first of another item with that name.
    if (present && wire::PartKey::parse(keys_[i])) return retry_without_room(i, unsent);
    if (present) return settle(i, std::optional<Version>());
  }
  const Reservations::Put put{i,
                              write.id,
                              needs_[i].size,
                              unsent.routes.map.partition_of(write.hash),
                              keys_[i],
                              items_[i].options.retention.reads,
                              may_exist,
                              terms_.spill};
  const bool in_cluster = unsent.routes.map.members.size() > 1;
  if (put.size >= kReserveFirst && in_cluster) return queue_beside_others(put, unsent);
  send_alone(put, unsent);
}

// An earlier attempt may have stored the value, and then it needs no more room.
void PutWindow::retry_without_room(size_t i, Unsent& unsent) {
  send_reserved(unsent);
  route(unsent.routes, i, unsent.reserved);
  send_reserved(unsent);
}

// Joins the puts that have room, or else sends them and begins the next group.
void PutWindow::queue_beside_others(const Reservations::Put& put, Unsent& unsent) {
  if (!unsent.rooms.empty() && unsent.rooms.add(put))
    return route(unsent.routes, put.item, unsent.reserved);
  begin_group(put, unsent);
}

void PutWindow::send_alone(const Reservations::Put& put, Unsent& unsent) {
  begin_group(put, unsent);
  send_reserved(unsent);
}

// The last group goes first, since a call that holds room may not wait for more.
void PutWindow::begin_group(const Reservations::Put& put, Unsent& unsent) {
  send_reserved(unsent);
  if (wait_for_room(unsent.rooms, put)) return route(unsent.routes, put.item, unsent.reserved);
  end_group(unsent);  // Some of its copies may have given it room.
}

void PutWindow::send_reserved(Unsent& unsent) {
  unsent.reserved.run();
  end_group(unsent);
}

// Gives back the room of the puts that were not stored.
void PutWindow::end_group(Unsent& unsent) {
  unsent.rooms.end([&](size_t i) { return writes_[i].done && results_[i].ok() && *results_[i]; });
}

// The room that earlier items hold may crowd these out. They then get their turn after those.
void PutWindow::send_unreserved(Unsent& unsent) {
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
void PutWindow::ahead_of_reserved(Unsent& unsent, absl::FunctionRef<void()> step) {
  call_.when_held_up([&] { send_reserved(unsent); });
  step();
  call_.when_held_up({});
}

// Asked before reserving, since a reservation might evict the very key.
bool PutWindow::is_present(size_t i) {
  Found found;
  look_up(call_, {&keys_[i], 1}, {&found, 1}, Want::kPresence);
  if (found.error) settle(i, *found.error);
  return !found.error && found.present;
}

bool PutWindow::wait_for_room(Reservations& rooms, const Reservations::Put& put) {
  const Stopwatch::During phase(call_, Stopwatch::Phase::kRoom);
  const Result<> got =
      rooms.reserve(put, std::max(wait_ends(put.item), needs_[put.item].own_room_by));
  if (got.ok()) return true;
  const bool has_lost = put.if_absent && got.error().code == Errc::kFull && is_present(put.item);
  if (has_lost || writes_[put.item].done) return false;  // The next attempt settles it.
  // The node times a wait by its own clock, which may step ahead of this one.
  const bool early = got.error().code == Errc::kFull && boot_time() < wait_ends(put.item);
  attempt_.stuck |= early;
  if (!early) on_failure(put.item, got.error(), false);
  return false;
}

}  // namespace leasehold::client
