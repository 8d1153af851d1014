#include "store/places.h"

namespace leasehold::store {
namespace {

template <typename T>
void add(std::atomic<T>& counter, int64_t delta) {
  counter.store(counter.load(std::memory_order_relaxed) + delta, std::memory_order_relaxed);
}

uint64_t whole_ledger(Object object) {
  if (!object.counted()) return 0;
  const Description copy{.terms = object.terms()};
  return Ledger::size_for(std::max(object.ledger_capacity(), copy.ledger_capacity()));
}

// It is 0 for a new object.
uint16_t sum_of(Object object) {
  const Slot& slot = object.slot();
  const uint32_t timer = object.place() == Place::kLeased ? slot.queued : 0;
  const uint32_t folded = timer ^ timer >> 12 ^ timer >> 24;
  return folded << 4 | slot.pinned << 3 | (slot.place ^ static_cast<uint8_t>(Place::kNowhere));
}

}  // namespace

Places::Places(const Table& table, Duration tick, Newcomers* newcomers, uint32_t shard)
    : table_(table), tick_(tick), newcomers_(newcomers), shard_(shard) {
  for (uint32_t queue = 0; queue < kQueues; ++queue) {
    queues_[queue] = {{kHead + queue, kHead + queue}};
    occupancy_.oldest[queue] = kNoFront;
  }
}

Links& Places::links(uint32_t link) {
  return link >= kHead ? head(link - kHead).links : table_.at(link - 1).slot().links;
}

bool Places::leads_somewhere(uint32_t link) const {
  return link >= kHead ? link - kHead < kQueues + timer_heads_.size() : link - 1 < notes_.size();
}

void Places::exit_for_links(Object object) const {
  exit_for_damage("the links at or beside the object at offset", table_.stamp_offset(object.id()));
}

Places::Note& Places::note_of(Object object) {
  if (object.id() >= notes_.size()) notes_.resize(std::max(table_.slots_used(), object.id() + 1));
  return notes_[object.id()];
}

void Places::check(Object object) const {
  if (sum_of(object) != (object.id() < notes_.size() ? notes_[object.id()].sum : 0))
    exit_for_damage("the place of the object at offset", table_.stamp_offset(object.id()));
}

void Places::pin(Object object, bool pinned) {
  check(object);
  note_transit(object, -1);
  object.slot().pinned = pinned ? 1 : 0;
  note_transit(object, 1);
  note_of(object).sum = sum_of(object);
}

void Places::note_transit(Object object, int64_t sign) {
  if (object.slot().pinned != 0 && object.is_plain() && !is_owned(object))
    add(in_transit_, sign * static_cast<int64_t>(footprint(object.size())));
}

uint32_t Places::new_head() {
  if (spare_heads_.empty()) {
    spare_heads_.push_back(static_cast<uint32_t>(kQueues + timer_heads_.size()));
    timer_heads_.emplace_back();
  }
  const uint32_t list = spare_heads_.back();
  spare_heads_.pop_back();
  return list;
}

void Places::file_newest() {
  const uint32_t list = std::exchange(newest_, 0);
  if (list == 0) return;
  const Time rings = (head(list) = queues_[kQueues]).rings;
  none_filed_after_ = std::max(none_filed_after_, rings);
  LH_CHECK(timers_.emplace(rings, list).second);
  drop_timer_if_empty(list);
}

// Most leases are released before their shard's next one, which then takes over their timer.
uint32_t Places::timer_for(Time wake) {
  Head& newest = queues_[kQueues];
  if (newest_ != 0 && wake <= newest.rings && wake > newest.rings - tick_) return newest_;
  const Time rings = (wake + tick_ - 1ns) / tick_ * tick_;
  if (rings <= none_filed_after_) {
    if (const auto timer = timers_.find(rings); timer != timers_.end()) return timer->second;
  }
  if (newest_ == 0 || (newest.links.next < kHead && newest.rings != rings)) {
    file_newest();
    newest_ = new_head();
    newest = {{kHead + newest_, kHead + newest_}};
  }
  newest.rings = rings;
  none_rings_before_ = std::min(none_rings_before_, rings);
  return newest_;
}

// The newest stays, since the next lease would only make it again.
void Places::drop_timer_if_empty(uint32_t list) {
  if (list == newest_ || head(list).links.next < kHead) return;
  timers_.erase(head(list).rings);
  spare_heads_.push_back(list);
}

void Places::set_queued_at(Object object, QueueTime time) {
  note_of(object).wraps = static_cast<int16_t>(time >> 32);
  object.slot().queued = static_cast<uint32_t>(time);
}

void Places::account(Object object, int64_t sign) {
  if (object.place() == Place::kNowhere) return;
  const int64_t bytes = sign * static_cast<int64_t>(footprint(object.size()));
  const size_t place = object.slot().place;
  add(occupancy_.bytes[place], bytes);
  const size_t pieces = object.extents().size();
  const uint64_t before_ledger = object.extents_at() + pieces * sizeof(PackedExtent);
  const uint64_t record = before_ledger + Ledger::size_for(object.ledger_capacity());
  if (is_owned(object)) account_to_owner(object, sign, record);
  if (object.place() == Place::kLeased) head(object.slot().queued).leased_bytes += bytes;
  if (!is_queue(object.place())) return;
  held_.add(-sign, before_ledger + whole_ledger(object));
  evictable_.add(sign, record);
  add(occupancy_.objects[place], sign);
  add(occupancy_.queued_pieces, sign * static_cast<int64_t>(pieces));
  queued_sizes_.add(sign, footprint(object.size()), pieces);
}

void Places::note_live(Object object, int64_t sign) {
  held_.add(sign, object.ledger_at() + whole_ledger(object));
}

void Places::account_to_owner(Object object, int64_t sign, uint64_t record) {
  Account& owner = *tenant_of(object)->account;
  Account::Part& part = owner.parts[shard_];
  const bool leased = object.place() == Place::kLeased;
  const bool queued = is_queue(object.place());
  add(queued   ? part.evictable
      : leased ? part.leased
               : part.kept,
      sign * static_cast<int64_t>(cost_of(object)));
  if (object.place() == Place::kUnread)
    add(part.unread, sign * static_cast<int64_t>(cost_of(object)));
  if (queued) tenant_of(object)->queued_slots += sign * owned_[object.id()].slots;
  if (queued) tenant_of(object)->evictable.add(sign, record);
  if (!queued || sign < 0) return;
  last_owned_ = object.id() + 1;
  owner.note_room();
}

void Places::own(Object object, Account& owner, Charge charge) {
  if (object.id() >= owned_.size()) owned_.resize(table_.slots_used());
  if (owner.number >= tenants_.size()) tenants_.resize(owner.number + 1);
  if (Tenant& tenant = tenants_[owner.number]; tenant.account == nullptr) {
    tenant.account = &owner;
    tenant.list = new_head();
    head(tenant.list) = {{kHead + tenant.list, kHead + tenant.list}};
  }
  owned_[object.id()] = {owner.number,
                         prices_.slots(object.key(), object.counted() ? object.terms().reads : 0)};
  tenant_of(object)->slots += owned_[object.id()].slots;
  charge.pay(owner, cost_of(object));
  add(owner.parts[shard_].objects, 1);
}

void Places::disown(Object object) {
  Account& owner = *tenant_of(object)->account;
  add(owner.parts[shard_].objects, -1);
  tenant_of(object)->slots -= owned_[object.id()].slots;
  if (owned_[object.id()].unsaved != 0) --owner.unsaved;
  owner.give_back(cost_of(object));
  owned_[object.id()] = {};
}

void Places::note_unsaved(Object owned) {
  if (owned_[owned.id()].unsaved == 0) ++tenant_of(owned)->account->unsaved;
  owned_[owned.id()].unsaved = 1;
}

void Places::set_owner(Object object, Account* owner, Charge charge) {
  if (owner == (is_owned(object) ? tenant_of(object)->account : nullptr)) return;
  check(object);
  const bool queued = is_queue(object.place());
  account(object, -1);
  if (queued) unlink(object, 0);
  note_transit(object, -1);
  if (is_owned(object)) disown(object);
  if (owner != nullptr) own(object, *owner, std::move(charge));
  note_transit(object, 1);
  if (queued) {
    append(object, queue_list(object, object.place()));
    backdate(object, 0);
  }
  account(object, 1);
}

void Places::note_front_of_queue(Object queued) {
  Tenant* const tenant = tenant_of(queued);
  const Object first = tenant != nullptr ? front(*tenant->account) : front(queued.place());
  (tenant != nullptr ? tenant->account->parts[shard_].oldest
                     : occupancy_.oldest[queued.slot().place])
      .store(first ? queued_at(first) : kNoFront, std::memory_order_relaxed);
  if (tenant == nullptr) return;
  tenant->account->parts[shard_].oldest_is_unread.store(first && first.place() == Place::kUnread,
                                                        std::memory_order_relaxed);
}

void Places::append(Object object, uint32_t list) {
  Links& own = object.slot().links = {head(list).links.previous, kHead + list};
  links(own.previous).next = object.id() + 1;
  head(list).links.previous = object.id() + 1;
}

// `next_list` is the one that it is about to join, if any.
void Places::unlink(Object object, uint32_t next_list) {
  const Links own = std::exchange(object.slot().links, {});
  if (own.next != 0) {
    if (!leads_somewhere(own.previous) || !leads_somewhere(own.next)) exit_for_links(object);
    uint32_t& from_previous = links(own.previous).next;
    uint32_t& from_next = links(own.next).previous;
    if (from_previous != object.id() + 1 || from_next != object.id() + 1) exit_for_links(object);
    from_previous = own.next;
    from_next = own.previous;
    if (own.next >= kHead + kQueues && own.next != kHead + next_list && !is_queue(object.place()))
      drop_timer_if_empty(own.next - kHead);
  } else if (own.previous != 0) {
    exit_for_links(object);
  }
  if (!is_queue(object.place())) return;
  if (own.next == 0 && backdated_of(object).erase({queued_at(object), object.id()}) == 0)
    exit_for_links(object);
  if (own.next == 0 || own.previous >= kHead) note_front_of_queue(object);
}

void Places::move(Object object, Place place, Time wake, Time now) {
  check(object);
  Slot& slot = object.slot();
  const bool listed = is_queue(place) || wake != kNever;
  const uint32_t list = !listed ? 0 : is_queue(place) ? queue_list(object, place) : timer_for(wake);
  if (place == Place::kLeased && object.place() == place && slot.queued == list) return;

  account(object, -1);
  unlink(object, list);
  slot.place = static_cast<uint8_t>(place);
  if (listed) {
    slot.queued = list;
    if (is_queue(place)) set_queued_at(object, full_queue_time(now));
    append(object, list);
  }
  if (is_queue(place) && slot.links.previous >= kHead) note_front_of_queue(object);
  note_of(object).sum = sum_of(object);
  account(object, 1);
  if (newcomers_ != nullptr) newcomers_->note_moved(object);
}

void Places::backdate(Object object, QueueTime age) {
  const QueueTime time = queued_at(object) - age;
  const uint32_t previous = object.slot().links.previous;
  if (previous < kHead && queued_at(table_.at(previous - 1)) > time) {
    unlink(object, 0);
    backdated_of(object).emplace(time, object.id());
  }
  set_queued_at(object, time);
  note_front_of_queue(object);
}

Object Places::front(Place queue) const {
  const auto index = static_cast<size_t>(queue);
  return front(queues_[index].links.next, backdated_[index]);
}

Object Places::front(const Account& owner) const {
  if (owner.number >= tenants_.size() || tenants_[owner.number].account == nullptr) return {};
  const Tenant& tenant = tenants_[owner.number];
  return front(timer_heads_[tenant.list - kQueues].links.next, tenant.backdated);
}

Object Places::front_of_greediest_job() const {
  Object chosen;
  std::pair<bool, double> most;
  for (const Tenant& tenant : tenants_) {
    const Object first = tenant.account != nullptr ? front(*tenant.account) : Object{};
    if (!first) continue;
    const Account& owner = *tenant.account;
    const std::pair rank(owner.overcommitted.load(),
                         static_cast<double>(tenant.slots) / static_cast<double>(owner.share + 1));
    if (rank > most) chosen = first;
    most = std::max(most, rank);
  }
  return chosen;
}

int64_t Places::slots_left_to(const Account& owner, const Owners& all) const {
  if (all.size() == 1) return INT64_MAX;
  const auto held = [&](const Account& job) -> uint64_t {
    if (job.number >= tenants_.size()) return 0;
    return tenants_[job.number].slots - tenants_[job.number].queued_slots;
  };
  const auto part = [&](const Account& job) {
    return job.overcommitted ? 0 : prices_.slots_in_shard(job.share);
  };
  uint64_t left = table_.slots_for_new_keys();
  for (const Owner& other : all) {
    if (other.account != &owner)
      left -= std::min(left, std::max(held(*other.account), part(*other.account)));
  }
  return static_cast<int64_t>(std::max(left, part(owner)) - held(owner));
}

Object Places::front(uint32_t first_link, const Backdated& backdated) const {
  const Object first = first_link >= kHead ? Object{} : table_.at(first_link - 1);
  if (backdated.empty() || (first && queued_at(first) <= backdated.begin()->first)) return first;
  return table_.at(backdated.begin()->second);
}

Object Places::due(Time now) {
  if (now < none_rings_before_) return {};
  if (queues_[kQueues].rings <= now) file_newest();
  if (!timers_.empty() && timers_.begin()->first <= now) {
    const uint32_t list = timers_.begin()->second;
    const uint32_t first = head(list).links.next;
    LH_CHECK(first < kHead);
    if (links(first).previous != kHead + list) exit_for_links(table_.at(first - 1));
    return table_.at(first - 1);
  }
  none_rings_before_ = std::min(timers_.empty() ? kNever : timers_.begin()->first,
                                newest_ == 0 ? kNever : queues_[kQueues].rings);
  return {};
}

uint64_t Places::leased_bytes_waking_before(Time time) const {
  const Head& newest = queues_[kQueues];
  uint64_t bytes = newest_ != 0 && newest.rings < time ? newest.leased_bytes : 0;
  for (auto timer = timers_.begin(); timer != timers_.end() && timer->first < time; ++timer)
    bytes += timer_heads_[timer->second - kQueues].leased_bytes;
  return bytes;
}

}  // namespace leasehold::store
