#include "queue/backlog.h"

#include "base/check.h"
#include "base/probe.h"

namespace leasehold::queue {
namespace {

using State = Item::State;

constexpr Duration kTimeToDrop = 200ms;
// A reply lists a checksum for each 64 KiB, so this bounds it.
constexpr uint64_t kMostBytesInATake = 16 * kGiB;

}  // namespace

Backlog::Places* Backlog::set_of(const Item& item) {
  switch (item.state) {
    case State::kArriving:
      return &arriving_;
    case State::kReady:
      return &ready_;
    case State::kHeld:
      return &held_;
    case State::kAside:
      return &aside_;
    case State::kIdle:
      break;
  }
  return nullptr;
}

Backlog::Place Backlog::place_of(ItemId id, const Item& item) {
  return {item.state == State::kHeld ? item.held_until : item.arrived, id.version, id.partition};
}

void Backlog::move(ItemId id, Item& item, State state, Time held_until) {
  if (Places* from = set_of(item)) LH_CHECK(from->erase(place_of(id, item)) == 1);
  item.state = state;
  item.held_until = held_until;
  if (Places* to = set_of(item)) to->insert(to->end(), place_of(id, item));
}

void Backlog::put_on_hold(ItemId id, Item& item, uint64_t claim, Time until) {
  item.claim = claim;
  item.unsent = false;
  move(id, item, State::kHeld, until);
}

void Backlog::release(ItemId id, Item& item) {
  item.claim = 0;
  item.fate = Item::Fate::kExpired;
  const bool worn_out = item.deliveries >= item.max_deliveries;
  move(id, item,
       !item.led || item.standby ? State::kIdle
       : worn_out                ? State::kAside
                                 : State::kReady);
}

void Backlog::set_led(Item& item, bool led) {
  if (std::exchange(item.led, led) == led) return;
  counts_.bytes += led ? item.size : -item.size;
  if (item.standby) counts_.standbys += led ? 1 : -1;
}

void Backlog::promote(ItemId standby) {
  Item* item = find(standby);
  if (item == nullptr || !std::exchange(item->standby, false)) return;
  counts_.standbys -= item->led ? 1 : 0;
  if (item->state != State::kHeld) release(standby, *item);
}

void Backlog::add(ItemId id, const Item& item) {
  const auto [entry, added] = items_.try_emplace(id, item);
  if (!added) return;
  set_led(entry->second, std::exchange(entry->second.led, false));
  const bool arriving = item.led && !item.standby && item.awaits_confirmation(item.arrived);
  arriving ? move(id, entry->second, State::kArriving) : release(id, entry->second);
}

void Backlog::confirm(ItemId id) {
  Item* item = find(id);
  if (item == nullptr) return;
  item->confirmed = true;
  if (item->state == State::kArriving) release(id, *item);
}

void Backlog::admit_arrivals(Time by) {
  while (!arriving_.empty() && arriving_.begin()->time <= by) {
    const ItemId id = arriving_.begin()->id();
    release(id, items_.at(id));
  }
}

void Backlog::remove(ItemId id) {
  const auto entry = items_.find(id);
  if (entry == items_.end()) return;
  Item& item = entry->second;
  move(id, item, State::kIdle);
  if (item.led && !item.standby) {
    ++(item.fate == Item::Fate::kDone      ? counts_.done
       : item.fate == Item::Fate::kDropped ? counts_.dropped
                                           : counts_.expired);
  }
  set_led(item, false);
  items_.erase(entry);
}

Item* Backlog::find(ItemId id) {
  const auto entry = items_.find(id);
  return entry == items_.end() ? nullptr : &entry->second;
}

Backlog::Picks Backlog::pick(const wire::Take& request, uint32_t count, Time now, Duration lease) {
  Picks picks;
  const Places& from = request.set_aside ? aside_ : ready_;
  picks.taken.reserve(std::min<size_t>(count, from.size()));
  for (uint64_t bytes = 0; !from.empty() && picks.taken.size() < count &&
                           picks.stale.size() < wire::kMaxTake && bytes < kMostBytesInATake;) {
    const ItemId id = from.begin()->id();
    Item& item = items_.at(id);
    if (item.step < request.min_step) {
      put_on_hold(id, item, 0, now + kTimeToDrop);
      picks.stale.push_back({id, item});
      continue;
    }
    if (!request.set_aside) item.max_deliveries = request.max_deliveries;
    if (item.deliveries < UINT16_MAX) ++item.deliveries;
    put_on_hold(id, item, request.claim, now + lease);
    item.unsent = true;
    picks.taken.push_back({id, item});
    bytes += item.size;
  }
  return picks;
}

bool Backlog::commit(ItemId id, uint64_t claim, bool again) {
  Item* item = find(id);
  if (item == nullptr || item->claim != claim) return false;
  item->unsent = false;
  ++counts_.delivered;
  counts_.redelivered += again ? 1 : 0;
  return true;
}

void Backlog::withhold(ItemId id, Time until) {
  Item* item = find(id);
  if (item == nullptr || item->claim == 0) return;
  --item->deliveries;
  put_on_hold(id, *item, 0, until);
}

void Backlog::hold(const wire::Held& held, Time now) {
  Item* item = find(held.item);
  if (item == nullptr || held.claim == 0) return;
  const bool own = item->claim == held.claim;
  if (!own && (item->claim != 0 || held.time <= 0s)) return;
  // Another taker may have had it since, and this one's hand-back will not count that.
  item->inherited |= !own;
  item->deliveries = own ? held.deliveries : std::max(item->deliveries, held.deliveries);
  if (held.time <= 0s) return release(held.item, *item);
  put_on_hold(held.item, *item, held.claim, now + held.time);
}

void Backlog::abandon(uint64_t claim) {
  std::vector<ItemId> ids;
  for (const Place& place : held_) {
    if (items_.at(place.id()).claim == claim) ids.push_back(place.id());
  }
  for (const ItemId id : ids) {
    Item& item = items_.at(id);
    item.deliveries -= item.deliveries > 0 ? 1 : 0;
    release(id, item);
  }
}

void Backlog::expire(Time now) {
  admit_arrivals(now - kConfirmTime);
  while (!held_.empty() && held_.begin()->time <= now) {
    const ItemId id = held_.begin()->id();
    Item& item = items_.at(id);
    if (item.claim != 0) LH_PROBE("queue.lease_expired");
    release(id, item);
  }
}

void Backlog::lead(PartitionId partition, std::optional<Time> from) {
  for (auto entry = items_.lower_bound({partition, 0});
       entry != items_.end() && entry->first.partition == partition; ++entry) {
    auto& [id, item] = *entry;
    item.inherited = true;
    set_led(item, true);
    if (item.state != State::kHeld) from ? put_on_hold(id, item, 0, *from) : release(id, item);
  }
}

std::vector<wire::Held> Backlog::resign(PartitionId partition, Time now) {
  std::vector<wire::Held> leases;
  for (auto entry = items_.lower_bound({partition, 0});
       entry != items_.end() && entry->first.partition == partition; ++entry) {
    auto& [id, item] = *entry;
    if (item.claim != 0 && !item.unsent && item.held_until > now)
      leases.push_back({id, item.claim, item.held_until - now, item.deliveries});
    set_led(item, false);
    release(id, item);
  }
  return leases;
}

QueueStats Backlog::stats(Time now) const {
  QueueStats stats = counts_;
  stats.ready = ready_.size() + arriving_.size();
  stats.taken = held_.size();
  stats.set_aside = aside_.size();
  stats.oldest = oldest(now);
  return stats;
}

}  // namespace leasehold::queue
