#include "queue/backlog.h"

#include "base/check.h"
#include "base/probe.h"
#include "queue/saved_counts.h"

namespace leasehold::queue {
namespace {

using wire::Return;
using Lease = Claim::Lease;
using State = Item::State;

constexpr Duration kTimeToDrop = 200ms;
constexpr Duration kLookAgainAfter = 100ms;
constexpr Duration kRefreshRecordsEvery = 12h;
// A reply lists a checksum for each 64 KiB, so this bounds it.
constexpr uint64_t kMostBytesInATake = 16 * kGiB;

}  // namespace

wire::Passed Backlog::count_of(ItemId id, const Item& item, bool unsure) {
  return {.lease = {.item = id, .deliveries = item.deliveries},
          .max_deliveries = item.max_deliveries,
          .unsure = unsure,
          .seen = item.seen};
}

void Backlog::set_lease(ItemId id, Item& item, uint64_t claim, Claim::Lease lease) {
  if (item.claimed()) claimed_.erase({item.claim.id, id});
  item.claim.id = claim;
  item.claim.lease = lease;
  if (item.claimed()) claimed_.emplace(claim, id);
  item.saved.claimed |= item.claimed();
}

// Its delivery is the last in the count if it raises that, or if no other claim accounts for it.
void Backlog::take_up(ItemId id, Item& item, const wire::Held& held) {
  item.claim.counted =
      held.deliveries > item.deliveries ||
      (item.claim.id == 0 && held.deliveries == item.deliveries && held.deliveries > 0);
  set_lease(id, item, held.claim, Lease::kLapsed);
  item.claim.take = Claim::Take::kMayHaveEnded;
  item.deliveries = std::max(item.deliveries, held.deliveries);
}

// A lease from a head with a longer TTL keeps its length, since its taker may not know of ours.
void Backlog::extend(ItemId id, Item& item, Time until) {
  if (item.claim.lease == Lease::kLive) {
    until = std::max(until, item.held_until);
  } else {
    set_lease(id, item, item.claim.id, Lease::kLive);
  }
  order_.move(id, item, item.led() ? State::kHeld : State::kIdle, until);
}

void Backlog::end_lease(ItemId id, Item& item, Return why) {
  const bool told = item.claim.lease != Lease::kUnsent;
  set_lease(id, item, item.claim.id, Lease::kReturned);
  if (std::exchange(item.claim.counted, false) && why != Return::kFailed) --item.deliveries;
  if (told) tell(id, item);
  release(id, item);
}

void Backlog::save(ItemId id, Item& item) {
  const bool recounted =
      std::exchange(item.saved.deliveries, item.deliveries_to_save()) != item.deliveries_to_save();
  const bool freed = !item.claimed() && std::exchange(item.saved.claimed, false);
  const bool newly_seen = std::exchange(item.saved.seen, item.seen) != item.seen;
  if (recounted || freed || newly_seen) unsaved_.push_back(id);
}

// Until an item is open, a copy may know better who holds it. But this node may not last so long.
void Backlog::tell(ItemId id, const Item& item) {
  if (!item.led() || item.claim.lease == Lease::kUnsent ||
      (item.claim.id == 0 && item.deliveries == 0))
    return;
  if (item.closed()) return news_.push_back(count_of(id, item, true));
  const Time until = item.claimed() ? item.held_until : Time(0);
  news_.push_back({.lease = {id, item.claim.id, until, item.deliveries},
                   .max_deliveries = item.max_deliveries,
                   .returned = item.claim.lease == Lease::kReturned,
                   .lapsed = item.claim.lease == Lease::kLapsed,
                   .seen = item.seen});
}

void Backlog::inherit_flags(const wire::Passed& passed) {
  if (!passed.seen && !passed.confirmed) return;
  const ItemId last = passed.lease.item;
  const Version from = passed.from != 0 ? passed.from : last.version;
  bool is_news = false;
  for (auto entry = items_.lower_bound({last.partition, from});
       entry != items_.end() && entry->first <= last; ++entry) {
    auto& [id, item] = *entry;
    catch_up(id, item);
    if ((item.seen || !passed.seen) && (item.confirmed || !passed.confirmed)) continue;
    item.saved.seen = item.seen |= passed.seen;
    item.confirmed |= passed.confirmed;
    unsaved_.push_back(id);
    is_news |= item.led();
  }
  if (is_news) {
    news_.push_back(
        {.lease = {last}, .seen = passed.seen, .confirmed = passed.confirmed, .from = from});
  }
}

std::vector<wire::Passed> Backlog::take_news(Time now) {
  for (wire::Passed& each : news_) each.lease.time -= std::min(each.lease.time, now);
  return std::exchange(news_, {});
}

void Backlog::release(ItemId id, Item& item) {
  if (item.claimed()) set_lease(id, item, item.claim.id, Lease::kLapsed);
  save(id, item);
  if (!item.led() || item.standby) return order_.move(id, item, State::kIdle);
  if (item.closed() || item.stalled) return order_.move(id, item, State::kHeld, kNever);
  order_.move(id, item, item.deliveries >= item.max_deliveries ? State::kAside : State::kReady);
}

void Backlog::set_custody(Item& item, Custody custody) {
  LH_CHECK(custody == Custody::kCopy || custody == Custody::kClosed || item.closed());
  count(item, false);
  item.custody = custody;
  count(item, true);
}

void Backlog::count(const Item& item, bool in) {
  if (!item.led()) return;
  counts_.bytes += in ? item.size : -item.size;
  if (item.standby) counts_.standbys += in ? 1 : -1;
}

void Backlog::promote(ItemId standby) {
  Item* item = find(standby);
  if (item == nullptr || !std::exchange(item->standby, false)) return;
  counts_.standbys -= item->led() ? 1 : 0;
  if (item->state != State::kHeld) release(standby, *item);
}

void Backlog::add(ItemId id, const Item& item) {
  const auto [entry, added] = items_.try_emplace(id, item);
  if (!added) return;
  entry->second.steps_taken = arrears_.for_a_new_item(id.partition);
  bytes_by_partition_[id.partition] += item.size;
  if (item.claimed()) return void(claimed_.emplace(item.claim.id, id));  // From before a restart.
  count(item, true);
  const bool arriving = item.led() && !item.standby && item.awaits_confirmation(item.arrived);
  arriving ? order_.move(id, entry->second, State::kArriving) : release(id, entry->second);
}

void Backlog::confirm(ItemId id) {
  Item* item = find(id);
  if (item == nullptr || item->parts > 0) return;
  inherit_flags({.lease = {id}, .confirmed = true});
  if (item->state == State::kArriving) release(id, *item);
}

void Backlog::admit_arrivals(Time by) {
  while (const std::optional<ItemId> id = order_.first(State::kArriving, by)) {
    if (Item& item = at(*id); item.state == State::kArriving) release(*id, item);
  }
}

void Backlog::remove(ItemId id, bool ttl_ended) {
  const auto entry = items_.find(id);
  if (entry == items_.end()) return;
  Item& item = entry->second;
  catch_up(id, item);
  // A copy that has left is erased, so a later run would lack this item, or span it.
  for (Step& step : arrears_.pending_in(id.partition)) {
    if (step.kind != Step::Kind::kResign) continue;
    step.heir.gets_confirmations = false;
    if (item.seen)
      legacies_.push_back({step.heir, {.lease = {id}, .seen = true, .from = id.version}});
  }
  order_.move(id, item, State::kIdle);
  set_lease(id, item, 0, Lease::kNone);
  if (item.led() && !item.standby) {
    const Item::Fate fate = ttl_ended ? Item::Fate::kExpired : item.fate;
    counts_.done += fate == Item::Fate::kDone ? 1 : 0;
    counts_.dropped += fate == Item::Fate::kDropped ? 1 : 0;
    counts_.expired += fate == Item::Fate::kExpired ? 1 : 0;
  }
  set_custody(item, Custody::kCopy);
  if ((bytes_by_partition_[id.partition] -= item.size) == 0)
    bytes_by_partition_.erase(id.partition);
  items_.erase(entry);
}

uint64_t Backlog::bytes_in(std::span<const PartitionId> partitions) const {
  uint64_t total = 0;
  for (const PartitionId partition : partitions) {
    const auto found = bytes_by_partition_.find(partition);
    if (found != bytes_by_partition_.end()) total += found->second;
  }
  return total;
}

Item* Backlog::find(ItemId id) {
  const auto entry = items_.find(id);
  if (entry == items_.end()) return nullptr;
  catch_up(id, entry->second);
  return &entry->second;
}

Item& Backlog::at(ItemId id) {
  Item* const item = find(id);
  LH_CHECK(item != nullptr);
  return *item;
}

std::vector<uint64_t> Backlog::lowest_steps(size_t most) {
  order_by_step();
  return order_.lowest_steps(most);
}

Backlog::Picks Backlog::pick(const wire::Take& request, uint32_t count, Time now, Duration lease) {
  if (request.by_step) order_by_step();
  return pick(request, count, now, lease, [&] {
    return request.by_step ? order_.lowest_step(request.max_step)
                           : order_.first(request.set_aside ? State::kAside : State::kReady);
  });
}

Backlog::Picks Backlog::pick(const wire::Take& request, uint32_t count, Time now, Duration lease,
                             absl::FunctionRef<std::optional<ItemId>()> next) {
  Picks picks;
  const State from = request.set_aside ? State::kAside : State::kReady;
  picks.taken.reserve(std::min<size_t>(count, order_.count(from)));
  for (uint64_t bytes = 0, parts = 0, passed_over = 0;
       order_.count(from) > 0 && passed_over < kSlice && parts < wire::kMaxTake &&
       picks.taken.size() < count && picks.stale.size() < wire::kMaxTake &&
       bytes < kMostBytesInATake;) {
    const std::optional<ItemId> found = next();
    if (!found) break;
    const ItemId id = *found;
    Item& item = at(id);
    if (item.state != from) {
      ++passed_over;
      continue;
    }
    if (item.step < request.min_step) {
      order_.move(id, item, State::kHeld, now + kTimeToDrop);
      picks.stale.push_back({id, item});
      continue;
    }
    if (!request.set_aside && (!request.keeps_limits || item.deliveries == 0))
      item.max_deliveries = request.max_deliveries;
    if (!request.set_aside && item.deliveries >= item.max_deliveries) {  // It came with no limit.
      release(id, item);
      continue;
    }
    if (item.deliveries < UINT16_MAX) ++item.deliveries;
    item.claim.counted = true;
    item.claim.take = Claim::Take::kUntold;
    set_lease(id, item, request.claim, Lease::kUnsent);
    order_.move(id, item, State::kHeld, now + lease);
    picks.taken.push_back({id, item});
    bytes += item.size + item.parts_size;
    parts += item.parts;
  }
  return picks;
}

bool Backlog::commit(ItemId id, uint64_t claim, bool again) {
  Item* item = find(id);
  if (item == nullptr || item->claim.id != claim || item->claim.lease != Lease::kUnsent)
    return false;
  item->claim.lease = Lease::kLive;
  tell(id, *item);
  ++counts_.delivered;
  counts_.redelivered += again ? 1 : 0;
  return true;
}

void Backlog::withhold(ItemId id, uint64_t claim, Time until) {
  Item* item = find(id);
  if (item == nullptr || item->claim.id != claim || item->claim.lease != Lease::kUnsent) return;
  end_lease(id, *item, Return::kUnread);
  order_.move(id, *item, State::kHeld, until);
}

// A claim that is not known is from an earlier head, or its taker has woken after another's turn.
// Only the head can lengthen a lease, but its taker can end it anywhere.
void Backlog::hold(const wire::Held& held, Time now) {
  Item* item = find(held.item);
  if (item == nullptr || held.claim == 0 || (!item->led() && held.time > 0s)) return;
  item->seen |= held.why == Return::kDeclined;
  if (held.shared && item->standing_of(held.claim) == wire::Standing::kEnded) return;
  if (item->claim.id != held.claim) {
    if (item->claimed() && !(item->closed() && held.deliveries > item->deliveries)) return;
    take_up(held.item, *item, held);
  }
  if (item->claim.lease == Lease::kReturned) return;
  if (held.max_deliveries != 0) item->max_deliveries = held.max_deliveries;
  if (held.time <= 0s) return end_lease(held.item, *item, held.why);
  if (item->claim.take != Claim::Take::kMayHaveEnded)
    item->claim.take =
        held.why == Return::kUnread ? Claim::Take::kWaits : Claim::Take::kMayHaveEnded;
  extend(held.item, *item, now + held.time);
  tell(held.item, *item);
}

bool Backlog::abandon(uint64_t claim) {
  for (bool led = true;;) {
    const auto first = claimed_.lower_bound({claim, {}});
    if (first == claimed_.end() || first->first != claim) return led;
    const ItemId id = first->second;
    Item& item = at(id);
    if (!item.claimed()) continue;
    led &= item.led();
    end_lease(id, item, Return::kUnread);
  }
}

// A record's time wraps, so that of a very old item is moved up before it can.
void Backlog::refresh_old_records(Time now) {
  if (now < next_refresh_) return;
  next_refresh_ = now + kRefreshRecordsEvery;
  for (const auto& [id, item] : items_) {
    if ((now - item.arrived) / 1ms > wire::Deliveries::kLongestWait) unsaved_.push_back(id);
  }
}

void Backlog::expire(Time now) {
  refresh_old_records(now);
  admit_arrivals(now - kConfirmTime);
  while (const std::optional<ItemId> due = order_.first(State::kHeld, now)) {
    const ItemId id = *due;
    Item& item = at(id);
    if (item.state != State::kHeld || item.held_until > now) continue;
    const bool lapses = item.claimed();
    // The old head has yet to say whether it was renewed there.
    if (lapses && item.closed()) {
      order_.move(id, item, State::kHeld, now + kLookAgainAfter);
      continue;
    }
    release(id, item);
    if (!lapses) continue;
    LH_PROBE("queue.lease_expired");
    tell(id, item);
  }
}

// The taker's own word may have come first. So may that of an earlier taker, who has woken late.
bool Backlog::inherit(const wire::Passed& passed, Time now) {
  const wire::Held& held = passed.lease;
  inherit_flags(passed);
  Item* item = find(held.item);
  if (item == nullptr || passed.from != 0 ||
      (passed.unsure && item->claim.id != 0 && held.deliveries <= item->deliveries + 1))
    return true;
  if (passed.max_deliveries != UINT16_MAX) item->max_deliveries = passed.max_deliveries;
  if (held.claim == 0) {
    if (held.deliveries > item->deliveries) {
      item->deliveries = held.deliveries;
      item->claim.counted = false;  // The claim that this node knows of was not the last.
      if (item->led()) news_.push_back(count_of(held.item, *item));
    }
    if (item->state == State::kReady) release(held.item, *item);
    save(held.item, *item);
    return true;
  }
  const bool is_new = item->claim.id != held.claim;
  // A head that wakes after its failover knows nothing of what has happened since.
  if (passed.term < item->claim.term ||
      (is_new && item->claim.lease != Lease::kNone && item->led() && !item->closed()))
    return !item->led() || passed.returned || passed.lapsed;
  item->claim.term = passed.term;
  // The count that comes with a return may leave out that claim's own delivery.
  const auto at_most = static_cast<uint16_t>(held.deliveries + (passed.returned ? 1 : 0));
  if (is_new) take_up(held.item, *item, {.claim = held.claim, .deliveries = at_most});
  if (item->claim.lease == Lease::kReturned) return true;
  if (passed.returned) {
    item->deliveries =
        std::max<uint16_t>(item->deliveries - (item->claim.counted ? 1 : 0), held.deliveries);
    end_lease(held.item, *item, Return::kFailed);
    return true;
  }
  if (passed.lapsed && !item->led()) {
    release(held.item, *item);
    return true;
  }
  extend(held.item, *item, now + held.time);
  save(held.item, *item);
  if (is_new) tell(held.item, *item);
  return true;
}

// A delivery that is under way has not failed, so it does not count.
void Backlog::add_states(PartitionId partition, std::vector<store::ItemState>& states) {
  each_in(partition, [&](ItemId id, const Item& item) {
    const uint16_t ended = item.deliveries - (item.claimed() && item.claim.counted ? 1 : 0);
    const bool with_caller =
        item.claim.lease == Lease::kLive && item.claim.take != Claim::Take::kWaits;
    states.push_back({id.version, item.arrived, ended, item.max_deliveries,
                      ended > 0 || with_caller || item.seen});
  });
}

void Backlog::raise_counts(ItemId end, const wire::CountBounds& bounds, Time now) {
  each_in(end.partition, [&](ItemId id, const Item& /*item*/) {
    if (id < end)
      inherit({{.item = id, .deliveries = bound_for(bounds, id.version)}, UINT16_MAX}, now);
  });
}

QueueStats Backlog::stats(Time now) const {
  QueueStats stats = counts_;
  stats.ready = ready() + order_.count(State::kArriving);
  stats.taken = order_.count(State::kHeld);
  stats.set_aside = order_.count(State::kAside);
  stats.oldest = oldest(now);
  return stats;
}

}  // namespace leasehold::queue
