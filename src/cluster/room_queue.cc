#include "cluster/room_queue.h"

#include "base/probe.h"
#include "replication/admission.h"

namespace leasehold::cluster {
namespace {

using replication::why_full;

constexpr size_t kMaxWaiting = 65536;
constexpr uint64_t kPlenty = 16;
constexpr uint64_t kMostEvicted = 4;  // Outside the lock, in times the size asked for.

}  // namespace

void RoomQueue::recount() {
  waiting_ = queue_.size();
  holding_ = reserved_.size();
}

std::optional<store::Room> RoomQueue::take(store::Evictor& evictor, uint64_t id, uint64_t size) {
  if (holding_ > 0) {
    const Lock lock(mutex_);
    std::optional<Landing> landing =
        borrow(id, [&](const Landing& it) { return it.room.size() == size; });
    reserved_.erase(id);
    recount();
    if (landing) return std::move(landing->room);
  }
  // Outside the lock, `waiting_` also counts a request that is about to be served.
  if (waiting_ > 0) {
    const Lock lock(mutex_);
    serve_locked(evictor);
    if (!queue_.empty() && size > 0) return std::nullopt;
  }
  return store_.reserve(size, evictor);
}

void RoomQueue::reserve(store::Evictor& evictor, const wire::Reserve& request, Waiter waiter) {
  // Evicting for a large put takes milliseconds. Where room is plentiful, no one need wait for it,
  // unless they take most of what it frees. It then joins the queue, which holds them back.
  const bool plenty =
      waiting_ == 0 && request.size < store_.usage().evictable / kPlenty && !holds(request.id);
  std::optional<store::Room> room =
      plenty ? store_.reserve(request.size, evictor, kMostEvicted * request.size) : std::nullopt;
  const Lock lock(mutex_);
  if (holds_locked(request.id)) return waiter.reply(wire::Status::kOk);
  if (room) return grant(request.id, std::move(*room), waiter);
  queue_.push_back({request.id, request.size, clock_.now() + request.wait, std::move(waiter)});
  recount();
  serve_locked(evictor);
  if (queue_.empty() || (request.wait > 0s && queue_.size() <= kMaxWaiting)) return;
  queue_.back().waiter.reply(wire::Status::kFull, 0, why_full(store_, request.size));
  queue_.pop_back();
  recount();
}

bool RoomQueue::holds(uint64_t id) {
  const Lock lock(mutex_);
  return holds_locked(id);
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

void RoomQueue::grant(uint64_t id, store::Room room, const Waiter& waiter) {
  Reservation& reservation = reserved_[id];
  reservation.landing.emplace(std::move(room));
  reservation.deadline = clock_.now() + hold_;
  reservation.outlet = waiter.outlet;
  holding_ = reserved_.size();
  waiter.reply(wire::Status::kOk);
}

void RoomQueue::cancel(uint64_t id) {
  const Lock lock(mutex_);
  reserved_.erase(id);
  recount();
}

void RoomQueue::serve(store::Evictor& evictor) {
  if (waiting_ == 0) return;
  const Lock lock(mutex_);
  serve_locked(evictor);
}

void RoomQueue::serve_locked(store::Evictor& evictor) {
  for (; !queue_.empty(); queue_.pop_front()) {
    const Request& first = queue_.front();
    if (first.waiter.outlet->closed()) continue;
    std::optional<store::Room> room = store_.reserve(first.size, evictor);
    if (!room) break;
    grant(first.id, std::move(*room), first.waiter);
  }
  recount();
}

void RoomQueue::expire() {
  if (waiting_ == 0 && holding_ == 0) return;
  const Lock lock(mutex_);
  const Time now = clock_.now();
  std::erase_if(queue_, [&](const Request& request) {
    if (now < request.deadline && !request.waiter.outlet->closed()) return false;
    request.waiter.reply(wire::Status::kFull, 0, why_full(store_, request.size));
    return true;
  });
  absl::erase_if(reserved_, [&](const auto& entry) {
    if (now < entry.second.deadline && !entry.second.outlet->closed()) return false;
    LH_PROBE("room.reservation_reclaimed");
    return true;
  });
  recount();
}

}  // namespace leasehold::cluster
