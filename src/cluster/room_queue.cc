#include "cluster/room_queue.h"

#include "base/probe.h"
#include "replication/admission.h"

namespace leasehold::cluster {
namespace {

using replication::why_full;

constexpr size_t kMaxWaiting = 65536;
constexpr int kRenewalsInAHold = 4;
// Those that a promise holds up are told to try again, so it must end well within their timeout.
constexpr Duration kLongestPromise = 2s;
// For those that are being sent, in place of a job's. It ends well within a request's reprieve.
constexpr Duration kLongestWaitForVictims = kEarmarkTime / 2;
constexpr uint64_t kPlenty = 16;
constexpr uint64_t kMostEvicted = 4;  // Outside the lock, in times the size asked for.

// The victims of one step: with the lock, by the request's own thread without it, and by the timer.
constexpr uint64_t kLockedVictims = 2048;
constexpr uint64_t kOwnVictims = 32768;
constexpr uint64_t kTimerVictims = 32768;
constexpr Duration kScatteredPause = 100ms;
constexpr int kPauseInTries = 10;
// A trainer frees a whole batch at once, and only the first few puts into that room have waited.
constexpr Duration kShortestSharing = 1ms;
constexpr Duration kLongestSharing = 1min;

}  // namespace

void RoomQueue::recount() {
  size_t least = 0;
  auto request = queue_.begin();
  for (size_t asked = 0; request != queue_.end() && asked < kClaims; ++request, ++asked)
    least = std::max(least, request->claim.obstacle());
  for (const auto other : smaller_) least = std::max(least, other->claim.obstacle());
  least_obstacle_ = static_cast<Obstacle>(least);
  waiting_ = queue_.size();
  holding_ = reserved_.size();
}

std::optional<store::Room> RoomQueue::take(store::Evictor& evictor, uint64_t id, uint64_t size,
                                           const Retention& retention, bool* was_set_aside,
                                           Unreserved unreserved) {
  if (may_hold(id)) {
    const Lock lock(mutex_);
    std::optional<Landing> landing =
        borrow(id, [&](const Landing& it) { return it.room.size() == size; });
    reserved_.erase(id);
    recount();
    if (landing) return std::move(landing->room);
  }
  // Outside the lock, `waiting_` also counts a request that is about to be served.
  const bool shared = repair_wants_ > 0;
  if ((waiting_ > 0 && obstacle_of(retention) <= least_obstacle_) || shared) {
    const Lock lock(mutex_);
    serve_locked(evictor);
    const uint64_t more = size - (was_set_aside != nullptr ? std::min(size, set_aside_) : 0);
    if (more > 0 && !may_pass(queue_.end(), more, obstacle_of(retention))) return std::nullopt;
  }
  store::Effort effort{.victims = unreserved.may_evict ? UINT64_MAX : 0,
                       .spares_jobs = unreserved.spares_jobs,
                       .tidies = !is_a_loads(id),
                       .can_wait = unreserved.must_reserve != nullptr || unreserved.comes_again};
  const bool unpromised = leaves_promised(size);
  std::optional<store::Room> room =
      unpromised ? store_.reserve(size, evictor, effort) : std::nullopt;
  const bool has_tried_all = unpromised && unreserved.may_evict && !effort.awaits_victims;
  if (!room && unreserved.must_reserve != nullptr && !has_tried_all)
    *unreserved.must_reserve = size <= open_to_others().back();
  if (room) repay(evictor, store::footprint(size));
  if (!room || !shared) return room;
  const Lock lock(mutex_);
  if (was_set_aside != nullptr) {
    *was_set_aside = set_aside_ >= store::footprint(size);
    if (*was_set_aside) set_aside_ -= store::footprint(size);
  } else {
    share_with_repair(size);
  }
  return room;
}

void RoomQueue::share_with_repair(uint64_t size) {
  if (clock_.now() < share_until_)
    set_aside_ = std::min<uint64_t>(set_aside_ + store::footprint(size), repair_wants_);
}

void RoomQueue::share_with_repair(const Request& served) {
  const auto promised = promises_.find(served.id);
  if (promised != promises_.end() && promised->second.awaited_by) return;  // It has done so.
  if (served.held_up_since != kNever) {
    const Time now = clock_.now();
    const Duration waited =
        std::clamp(now - served.held_up_since, kShortestSharing, kLongestSharing);
    share_until_ = std::max(share_until_, now + waited);
  }
  share_with_repair(served.size);
}

void RoomQueue::set_repair_wants(uint64_t bytes) {
  if (repair_wants_.exchange(bytes) == bytes) return;
  const Lock lock(mutex_);
  set_aside_ = std::min(set_aside_, bytes);
}

// A victim may be far larger than the put, and then pays for later puts too.
void RoomQueue::repay(store::Evictor& evictor, uint64_t taken) {
  const uint64_t needed = evicting_for_;
  if (needed == 0 || store_.free_for(needed) >= store::footprint(needed)) return;
  const int64_t debt = debt_ += static_cast<int64_t>(taken);
  if (debt <= 0) return;
  debt_ -= static_cast<int64_t>(store_.evict_bytes(std::min<uint64_t>(debt, taken), evictor));
}

void RoomQueue::reserve(store::Evictor& evictor, const wire::Reserve& request, Waiter waiter) {
  if (request.only_ask && request.held_up <= 0s) return answer_question(request, waiter);
  // Evicting for a large put takes milliseconds. Where room is plentiful, no one need wait for it,
  // unless they take most of what it frees. It then joins the queue, which holds them back.
  bool plenty = !request.only_ask && waiting_ == 0 && repair_wants_ == 0 &&
                request.size < store_.usage().evictable / kPlenty && leaves_promised(request.size);
  if (plenty) {
    const Lock lock(mutex_);
    plenty = !holds_locked(request.id) && earmark(request.id, request.size);
  }
  const bool surveyed = surveys_.end(request.id, request.size);
  store::Effort effort{.victims = kOwnVictims,
                       .bytes = kMostEvicted * request.size,
                       .few_enough_pieces = surveyed,
                       .tidies = !is_a_loads(request.id),
                       .can_wait = true};
  std::optional<store::Room> room =
      plenty ? store_.reserve(request.size, evictor, effort) : std::nullopt;
  const Lock lock(mutex_);
  if (room && !holds_locked(request.id)) grant(request.id, std::move(*room), waiter.outlet);
  if (holds_locked(request.id)) {
    reserved_.at(request.id).deadline = clock_.now() + hold_;
    return waiter.reply(wire::Status::kOk);
  }
  if (resume(request, waiter)) return;
  serve_locked(evictor);
  const auto last = queue_.insert(queue_.end(), {request.id,
                                                 request.size,
                                                 clock_.now() + request.wait,
                                                 std::move(waiter),
                                                 {request.size, store_, open_to_others()},
                                                 clock_.now(),
                                                 ++requests_,
                                                 request.only_ask});
  last->effort.few_enough_pieces = surveyed;
  if (request.held_up > 0s)
    last->held_up_since = last->asked_at - std::min(request.held_up, kLongestSharing);
  recount();
  if (!try_to_serve(evictor, last)) {
    if (last->stage == Stage::kWaiting)
      last->held_up_since = std::min(last->held_up_since, last->asked_at);
    const bool stays = request.wait > 0s || last->stage == Stage::kEvicting || last->reprieved;
    if (stays && queue_.size() <= kMaxWaiting) return;
    end_promise(request.id);
    last->waiter.reply(wire::Status::kFull, 0, why_full(store_, request.size));
  }
  queue_.erase(last);
  recount();
}

void RoomQueue::answer_question(const wire::Reserve& request, const Waiter& waiter) {
  const Lock lock(mutex_);
  if (holds_locked(request.id)) return waiter.reply(wire::Status::kOk);
  if (const auto made = promises_.find(request.id); request.size == 0 && made != promises_.end()) {
    end_earmark(made->second);
    earmarks_.remove_in_job(request.id);
    promise(request.id, made->second.bytes);
    return waiter.reply(wire::Status::kOk);
  }
  if (!is_promised(request.id, request.size)) {
    end_promise(request.id);
    if (request.size > open_to_others().back() ||
        !may_pass(queue_.end(), request.size, Obstacle::kKeep))
      return deny_room(store_, request, waiter);
    if (!leaves_promised(request.size)) {
      if (request.wait > 0s) return deny_room(store_, request, waiter);
      return waiter.reply(wire::Status::kBusy, 0,
                          "the room that is left is promised to other puts");
    }
  }
  if (!earmark(request.id, request.size)) return deny_room(store_, request, waiter);
  if (request.size > 0) promises_.at(request.id).asked_by = waiter.outlet;
  if (!store_.may_need_too_many_pieces(store::footprint(request.size)))
    return waiter.reply(wire::Status::kOk);
  if (!surveys_.ask(request, waiter)) end_promise(request.id);
}

void RoomQueue::promise(uint64_t id, uint64_t size, std::shared_ptr<Outlet> awaited_by) {
  if (!is_promised(id, size)) {
    end_promise(id);
    if (size == 0 || promises_.size() >= kMaxWaiting) return;
    promised_ += promises_[id].bytes = store::footprint(size);
  }
  Promise& made = promises_[id];
  if (awaited_by && !std::exchange(made.awaited_by, std::move(awaited_by))) awaited_ += made.bytes;
  made.deadline = clock_.now() + (made.awaited_by ? hold_ : std::min(hold_, kLongestPromise));
}

bool RoomQueue::earmark(uint64_t id, uint64_t size) {
  const uint64_t bytes = store::footprint(size);
  const bool promised = is_promised(id, size);
  if (bytes == 0) return true;
  if (!promised || promises_.at(id).earmarked_until == kNever) {
    if (!promised && promises_.size() >= kMaxWaiting) return false;
    if (bytes > open_room(store_).back() || !earmarks_.add(bytes)) return false;
  }
  promise(id, size);
  promises_.at(id).earmarked_until = clock_.now() + kEarmarkTime;
  return true;
}

void RoomQueue::end_earmark(Promise& made) {
  if (std::exchange(made.earmarked_until, kNever) != kNever) earmarks_.remove(made.bytes);
}

bool RoomQueue::is_promised(uint64_t id, uint64_t size) const {
  const auto found = promises_.find(id);
  return found != promises_.end() && found->second.bytes == store::footprint(size);
}

void RoomQueue::end_promise(uint64_t id) {
  auto ended = promises_.extract(id);
  if (!ended) return;
  end_earmark(ended.mapped());
  promised_ -= ended.mapped().bytes;
  if (ended.mapped().awaited_by) awaited_ -= ended.mapped().bytes;
}

OpenRoom RoomQueue::open_to_others() const {
  OpenRoom open = open_room(store_);
  open.back() -= std::min<uint64_t>(open.back(), awaited_);
  return open;
}

bool RoomQueue::leaves_promised(uint64_t size) const {
  const uint64_t promised = promised_;
  return promised == 0 || store::footprint(size) + promised <= open_room(store_).back();
}

bool RoomQueue::resume(const wire::Reserve& request, Waiter& waiter) {
  const auto found = answered_.find(request.id);
  if (found == answered_.end() || found->second->size != request.size) return false;
  Request& queued = *answered_.extract(found).mapped();
  queued.asked_at = clock_.now();
  queued.deadline = queued.asked_at + request.wait;
  queued.waiter = std::move(waiter);
  queued.only_ask = request.only_ask;
  queued.answered = false;
  return true;
}

auto RoomQueue::dequeue(std::list<Request>::iterator request) -> std::list<Request>::iterator {
  if (request->answered) answered_.erase(request->id);
  if (!request->only_ask) end_promise(request->id);
  std::erase(smaller_, request);
  return queue_.erase(request);
}

size_t RoomQueue::without_room() {
  const Lock lock(mutex_);
  return queue_.size() - std::ranges::count(queue_, Stage::kEvicting, &Request::stage);
}

bool RoomQueue::holds(uint64_t id) {
  if (!may_hold(id)) return false;
  const Lock lock(mutex_);
  return holds_locked(id);
}

bool RoomQueue::may_evict_for(uint64_t id) {
  const Lock lock(mutex_);
  const auto waiting = answered_.find(id);
  return holds_locked(id) || (waiting != answered_.end() && !waiting->second->only_ask);
}

// Room that is lent may never come back.
bool RoomQueue::holds_locked(uint64_t id) const {
  const auto found = reserved_.find(id);
  return found != reserved_.end() && found->second.landing;
}

std::optional<Landing> RoomQueue::borrow(uint64_t id,
                                         absl::FunctionRef<bool(const Landing&)> suits) {
  if (!holds_locked(id)) return std::nullopt;
  std::optional<Landing>& landing = reserved_.at(id).landing;
  return suits(*landing) ? std::exchange(landing, std::nullopt) : std::nullopt;
}

std::optional<Landing> RoomQueue::lend(uint64_t id, uint64_t offset, uint64_t size) {
  const Lock lock(mutex_);
  std::optional<Landing> landing = borrow(id, [&](const Landing& it) {
    return (offset == 0 || offset == it.size) && size <= it.room.size() - offset;
  });
  if (landing && offset == 0) {
    landing->size = 0;
    landing->chunker = {};
  }
  return landing;
}

void RoomQueue::give_back(uint64_t id, Landing landing) {
  const Lock lock(mutex_);
  const auto found = reserved_.find(id);
  if (found == reserved_.end() || found->second.landing) return;
  found->second.landing = std::move(landing);
  found->second.deadline = clock_.now() + hold_;
}

std::optional<Landing> RoomQueue::take_landed(uint64_t id, uint64_t size, uint64_t digest) {
  const Lock lock(mutex_);
  std::optional<Landing> landing = borrow(id, [&](const Landing& it) {
    return it.size == size && it.room.size() == size && it.chunker.digest() == digest;
  });
  if (landing) reserved_.erase(id);
  recount();
  return landing;
}

void RoomQueue::grant(uint64_t id, store::Room room, const std::shared_ptr<Outlet>& outlet) {
  end_promise(id);
  Reservation& reservation = reserved_[id];
  ++reservations_like(id);
  reservation.counted_in.reset(&reservations_like(id));
  reservation.landing.emplace(std::move(room));
  reservation.deadline = clock_.now() + hold_;
  reservation.outlet = outlet;
  holding_ = reserved_.size();
}

void RoomQueue::cancel(uint64_t id) {
  surveys_.end(id);
  const Lock lock(mutex_);
  end_promise(id);
  reserved_.erase(id);
  if (const auto found = std::ranges::find(queue_, id, &Request::id); found != queue_.end()) {
    if (!found->answered) found->waiter.reply(wire::Status::kFull, 0, "the wait was cancelled");
    dequeue(found);
  }
  recount();
}

void RoomQueue::serve(store::Evictor& evictor) {
  if (waiting_ == 0 || about_to_serve_.exchange(true)) return;
  const Lock lock(mutex_);
  about_to_serve_.exchange(false);  // So it sees all that those who have left it to this one freed.
  serve_locked(evictor);
}

bool RoomQueue::may_pass(std::list<Request>::iterator end, uint64_t size, Obstacle becomes) {
  if (repair_wants_ > 0) {
    size += set_aside_;
    if (store::footprint(size) > open_room(store_).back()) return false;
  }
  const Time now = clock_.now();
  auto earlier = queue_.begin();
  for (size_t asked = 0; earlier != end && asked < kClaims; ++earlier, ++asked) {
    if (!earlier->claim.allows(size, becomes, now)) return false;
  }
  if (earlier == end) return true;
  const uint64_t end_number = end == queue_.end() ? UINT64_MAX : end->number;
  return std::ranges::all_of(smaller_, [&](auto other) {
    return other->number < earlier->number || other->number >= end_number ||
           other->claim.allows(size, becomes, now);
  });
}

// A reservation does not say how long its value will stay.
bool RoomQueue::try_to_serve(store::Evictor& evictor, std::list<Request>::iterator request) {
  if (request->stage != Stage::kWaiting) return false;
  if (!is_promised(request->id, request->size) &&
      !(may_pass(request, request->size, Obstacle::kKeep) && leaves_promised(request->size)))
    return false;
  if (!earmark(request->id, request->size)) return false;
  if (request->only_ask) {
    share_with_repair(*request);
    promise(request->id, request->size, request->waiter.outlet);
    if (!request->answered) request->waiter.reply(wire::Status::kOk);
    return true;
  }
  request->began = clock_.now();
  store::Effort effort{.victims = kLockedVictims,
                       .few_enough_pieces = request->effort.few_enough_pieces,
                       .tidies = !is_a_loads(request->id),
                       .can_wait = request->began < request->asked_at + kLongestWaitForVictims};
  std::optional<store::Room> room = store_.reserve(request->size, evictor, effort);
  return conclude(*request, std::move(room), std::move(effort));
}

bool RoomQueue::conclude(Request& request, std::optional<store::Room> room, store::Effort effort) {
  const Time now = clock_.now();
  if (room) {
    share_with_repair(request);
    grant(request.id, std::move(*room), request.waiter.outlet);
    if (!request.answered) request.waiter.reply(wire::Status::kOk);
    return true;
  }
  const bool unfinished = effort.victims == 0;
  request.stage = unfinished        ? Stage::kEvicting
                  : effort.met_dust ? Stage::kScattered
                                    : Stage::kWaiting;
  if (request.stage == Stage::kScattered) end_promise(request.id);
  // Its victims were there. Those that are being sent to another copy will soon be back.
  if (request.stage == Stage::kWaiting && !std::exchange(request.reprieved, true))
    request.deadline = std::max(request.deadline, now + kEarmarkTime);
  request.effort = unfinished ? std::move(effort) : store::Effort{};
  request.try_at = now + std::max(kScatteredPause, kPauseInTries * (now - request.began));
  return false;
}

void RoomQueue::evict_for_waiter(store::Evictor& evictor) {
  if (const std::optional<uint64_t> denied = surveys_.step(kTimerVictims)) {
    const Lock lock(mutex_);
    end_promise(*denied);
  }
  if (waiting_ == 0) {
    evicting_for_ = 0;
    return;
  }
  store::Effort effort;
  uint64_t number = 0;
  uint64_t size = 0;
  {
    const Lock lock(mutex_);
    const Time now = clock_.now();
    const auto request = std::ranges::find_if(queue_, [&](const Request& each) {
      return each.stage == Stage::kEvicting ||
             (each.stage == Stage::kScattered && each.try_at <= now && now < each.deadline);
    });
    const bool evicting = request != queue_.end() && request->stage == Stage::kEvicting;
    evicting_for_ = evicting ? request->size : 0;
    debt_ = 0;
    if (request == queue_.end()) return;
    if ((!is_promised(request->id, request->size) &&
         !may_pass(request, request->size, Obstacle::kKeep)) ||
        !earmark(request->id, request->size)) {
      request->stage = Stage::kWaiting;
      return;
    }
    number = request->number;
    size = request->size;
    if (!evicting) request->began = now;
    effort = std::move(request->effort);
  }
  effort.victims = kTimerVictims;
  std::optional<store::Room> room = store_.reserve(size, evictor, effort);
  const Lock lock(mutex_);
  const auto request = std::ranges::find(queue_, number, &Request::number);
  if (request == queue_.end() || !conclude(*request, std::move(room), std::move(effort))) return;
  dequeue(request);
  recount();
  evicting_for_ = 0;
}

void RoomQueue::choose_smaller() {
  smaller_.clear();
  uint64_t least = UINT64_MAX;
  size_t place = 0;
  for (auto request = queue_.begin(); request != queue_.end() && smaller_.size() < kClaims;
       ++request) {
    if (place++ >= kClaims && request->size < least) smaller_.push_back(request);
    least = std::min(least, request->size);
  }
}

void RoomQueue::serve_locked(store::Evictor& evictor) {
  if (queue_.empty()) return;
  const Time now = clock_.now();
  OpenRoom open = open_to_others();
  const size_t most = std::exchange(reach_, kClaims);
  size_t passed = 0;
  for (auto request = queue_.begin(); request != queue_.end() && passed < most;) {
    if (request->waiter.outlet->closed()) {
      request = dequeue(request);
    } else if (request->size <= open.back() + awaited_ && try_to_serve(evictor, request)) {
      request = dequeue(request);
      open = open_to_others();
      for (auto earlier = queue_.begin(); earlier != request && passed <= kClaims; ++earlier)
        earlier->claim.update(open, now);
    } else {
      request++->claim.update(open, now);
      ++passed;
    }
  }
  for (size_t i = 0; i < smaller_.size();) {
    const auto other = smaller_[i];
    if (other->size <= open.back() + awaited_ && try_to_serve(evictor, other)) {
      dequeue(other);
      open = open_to_others();
    } else {
      other->claim.update(open, now);
      ++i;
    }
  }
  recount();
}

void RoomQueue::expire() {
  if (waiting_ == 0 && holding_ == 0 && promised_ == 0) return;
  const Lock lock(mutex_);
  const Time now = clock_.now();
  // Only the first of those that evict takes steps.
  for (const Request& request : queue_) {
    if (request.stage == Stage::kEvicting) earmark(request.id, request.size);
  }
  for (auto next = promises_.begin(); next != promises_.end();) {
    auto& [id, made] = *next++;
    if (now >= made.earmarked_until) end_earmark(made);
    if (now >= made.deadline || (made.awaited_by && made.awaited_by->closed())) end_promise(id);
  }
  for (auto request = queue_.begin(); request != queue_.end();) {
    const Duration silence = now - request->asked_at;
    const bool evicting = request->stage == Stage::kEvicting;
    // One that was to be sent again must hear its refusal, or it would begin anew.
    if (request->waiter.outlet->closed() ||
        (request->answered ? silence >= hold_ : now >= request->deadline && !evicting)) {
      if (!request->answered)
        request->waiter.reply(wire::Status::kFull, 0, why_full(store_, request->size));
      request = dequeue(request);
      continue;
    }
    // One that is about to evict has promises elsewhere that it has not waited for.
    const Duration renewal =
        (request->only_ask ? hold_ : std::min(hold_, 2 * kLongestPromise)) / kRenewalsInAHold;
    if (!request->answered &&
        silence >= (evicting ? std::min(renewal, kProgressInterval) : renewal)) {
      LH_PROBE("room.told_to_ask_again");
      request->waiter.reply(evicting ? wire::Status::kMakingRoom : wire::Status::kQueued, 0,
                            "there is no room yet");
      request->answered = true;
      request->asked_at = now;
      answered_[request->id] = request;
    }
    ++request;
  }
  absl::erase_if(reserved_, [&](const auto& entry) {
    if (now < entry.second.deadline && !entry.second.outlet->closed()) return false;
    LH_PROBE("room.reservation_reclaimed");
    return true;
  });
  reach_ = SIZE_MAX;
  choose_smaller();
  recount();
}

}  // namespace leasehold::cluster
