#include "store/places.h"

namespace leasehold::store {
namespace {

template <typename T>
void add(std::atomic<T>& counter, int64_t delta) {
  counter.store(counter.load(std::memory_order_relaxed) + delta, std::memory_order_relaxed);
}

}  // namespace

Places::Places(const Table& table, Duration tick, Newcomers* newcomers)
    : table_(table), tick_(tick), newcomers_(newcomers) {
  for (uint32_t queue = 0; queue < kQueues; ++queue)
    queues_[queue] = {{kHead + queue, kHead + queue}};
}

Links& Places::links(uint32_t link) {
  return link >= kHead ? head(link - kHead).links : table_.at(link - 1).slot().links;
}

uint32_t Places::new_head() {
  if (spare_heads_.empty()) {
    spare_heads_.push_back(static_cast<uint32_t>(kQueues + timer_heads_.size()));
    timer_heads_.emplace_back();
  }
  const uint32_t list = spare_heads_.back();
  spare_heads_.pop_back();
  head(list) = {{kHead + list, kHead + list}};
  return list;
}

void Places::make_newest(uint32_t list, Time rings) {
  if (newest_ != 0) timer_heads_[newest_ - kQueues] = queues_[kQueues];
  if (list != 0) queues_[kQueues] = timer_heads_[list - kQueues];
  newest_ = list;
  newest_rings_ = rings;
}

uint32_t Places::timer_for(Time wake) {
  if (newest_ != 0 && wake <= newest_rings_ && wake > newest_rings_ - tick_) return newest_;
  const Time rings = (wake + tick_ - 1ns) / tick_ * tick_;
  const auto [timer, added] = timers_.try_emplace(rings);
  if (!added) return timer->second;
  const uint32_t list = timer->second = new_head();
  const uint32_t last = newest_;
  head(list).rings = rings;
  make_newest(list, rings);
  if (last != 0) drop_timer_if_empty(last);
  return list;
}

// The newest stays, since the next lease would only make it again.
void Places::drop_timer_if_empty(uint32_t list) {
  if (list == newest_ || head(list).links.next < kHead) return;
  timers_.erase(head(list).rings);
  spare_heads_.push_back(list);
}

void Places::set_queued_at(Object object, QueueTime time) {
  if (object.id() >= wraps_.size()) wraps_.resize(table_.slots_used());
  wraps_[object.id()] = static_cast<int16_t>(time >> 32);
  object.slot().queued = static_cast<uint32_t>(time);
}

void Places::account(Object object, int64_t sign) {
  if (object.place() == Place::kNowhere) return;
  const int64_t bytes = sign * static_cast<int64_t>(footprint(object.size()));
  const size_t place = object.slot().place;
  add(occupancy_.bytes[place], bytes);
  if (object.place() == Place::kLeased) head(object.slot().queued).leased_bytes += bytes;
  if (!is_queue(object.place())) return;
  add(occupancy_.objects[place], sign);
  const Links& own = object.slot().links;
  if (own.previous < kHead) return;
  const uint32_t front = sign > 0 ? object.id() + 1 : own.next;
  if (front < kHead) {
    occupancy_.oldest[place].store(queued_at(table_.at(front - 1)), std::memory_order_relaxed);
  }
}

void Places::move(Object object, Place place, Time wake, Time now) {
  Slot& slot = object.slot();
  const bool listed = is_queue(place) || wake != kNever;
  const uint32_t list = !listed           ? 0
                        : is_queue(place) ? static_cast<uint32_t>(place)
                                          : timer_for(wake);
  if (place == Place::kLeased && object.place() == place && slot.queued == list) return;

  account(object, -1);
  if (slot.links.next != 0) {
    links(slot.links.previous).next = slot.links.next;
    links(slot.links.next).previous = slot.links.previous;
    const uint32_t next = std::exchange(slot.links, {}).next;
    if (next >= kHead + kQueues && next != kHead + list) drop_timer_if_empty(next - kHead);
  }
  slot.place = static_cast<uint8_t>(place);
  if (listed) {
    slot.queued = list;
    if (is_queue(place)) set_queued_at(object, full_queue_time(now));
    slot.links = {head(list).links.previous, kHead + list};
    links(slot.links.previous).next = object.id() + 1;
    head(list).links.previous = object.id() + 1;
  }
  account(object, 1);
  if (newcomers_ != nullptr) newcomers_->note_moved(object);
}

void Places::backdate(Object object, uint32_t age) {
  const Slot& slot = object.slot();
  set_queued_at(object, queued_at(object) - age);
  if (slot.links.previous >= kHead)
    occupancy_.oldest[slot.place].store(queued_at(object), std::memory_order_relaxed);
}

Object Places::front(Place queue) const {
  const uint32_t first = queues_[static_cast<size_t>(queue)].links.next;
  return first >= kHead ? Object{} : table_.at(first - 1);
}

Object Places::due(Time now) {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    const uint32_t list = timers_.begin()->second;
    if (const uint32_t first = head(list).links.next; first < kHead) return table_.at(first - 1);
    make_newest(0, Time(0));  // No other timer is ever empty.
    drop_timer_if_empty(list);
  }
  return {};
}

uint64_t Places::leased_bytes_waking_before(Time time) const {
  uint64_t bytes = 0;
  for (auto timer = timers_.begin(); timer != timers_.end() && timer->first < time; ++timer) {
    bytes += (timer->second == newest_ ? queues_[kQueues] : timer_heads_[timer->second - kQueues])
                 .leased_bytes;
  }
  return bytes;
}

}  // namespace leasehold::store
