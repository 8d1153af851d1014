// How a shard evicts: for the store's evictor, which wants bytes, and for its own table, which
// wants a slot and a record.
#include <algorithm>

#include "base/probe.h"
#include "store/shard.h"

namespace leasehold::store {
namespace {

// In times a record's size: how much is freed in the order of age, in the hope of a hole that fits,
// and how far the search for neighbours then goes.
constexpr uint64_t kScatteredRecords = 4;
constexpr uint64_t kNeighbourhood = 64;
// A search reads every slot. After one that finds nothing, the gaps are followed for a few times as
// long. They miss only a change in which values leave tombstones.
constexpr Duration kRestForEachSlot = 500ns;

uint64_t start_of_record(Object object) { return uint64_t{object.slot().record} * 4; }

// Holes are found only to within their bin.
uint64_t run_for(uint64_t record) { return record + record / 16; }

}  // namespace

Object Shard::create(const Description& description, uint64_t size, std::span<const Extent> extents,
                     Need need) {
  const uint64_t record = record_size(description, size, extents.size());
  const bool is_mirror = (description.flags & kMirror) != 0;
  const uint64_t slots_at_first = table_.free_slots();
  const uint64_t bytes_at_first = table_.record_bytes();
  const auto create_if = [&](bool may) {
    const Object object = may ? table_.create(description, size, extents, need) : Object{};
    if (object) leases_.reset(object.slot().lease);
    if (object && gaps_) note_in_gaps(object);
    return object;
  };
  for (int evicted = 0; evicted < kEvictionsForASlot; ++evicted) {
    // A table may lack its reserve, as an earlier release's does. Each new key then adds to it.
    const bool may = table_.has_room(need, record) || table_.free_slots() >= slots_at_first + 2;
    if (const Object object = create_if(may)) return object;
    LH_PROBE("store.table_full");
    if (may && bytes_at_first - table_.record_bytes() >= kScatteredRecords * record) break;
    if (evicted == 0 && !could_create(need, record)) return {};
    const Object oldest = victim_for_slot();
    if (!oldest || (is_mirror && places_.is_owned(oldest))) return {};
    mender_.check(oldest);
    if (spared_.any() && spared_[index_of(hash_key(oldest.key()), oldest.has(kMirror))]) {
      refile(oldest);
    } else {
      ++counters_[kEvictionCandidates];
      evict(oldest);
    }
  }
  return create_if(!is_mirror && table_.free_slots() > slots_at_first && evict_neighbours(record));
}

bool Shard::could_create(Need need, uint64_t record) {
  const bool has_hole = table_.has_hole(need, record);
  if (has_hole && table_.has_free_slot() && table_.has_room(need, record)) return true;
  const int64_t victims = evictable().slots;
  if (victims == 0 || (victims == 1 && !table_.has_room(need, 0, 1))) return false;
  if (has_hole || oldest_hold(record)) return true;
  if (gaps_ && gaps_->longest() < run_for(record)) return false;
  if (find_neighbours(record)) return true;
  measure_gaps();
  return false;
}

void Shard::measure_gaps() {
  gaps_ = std::make_unique<RecordGaps>(table_.end_of_open_heap());
  gaps_until_ = now_ + kRestForEachSlot * table_.slots_used();
  for (const auto& [record, id] : records_between(0, table_.end_of_open_heap()))
    note_in_gaps(table_.at(id));
}

void Shard::note_in_gaps(Object entry) {
  gives_up_record(entry) ? gaps_->may_go(start_of_record(entry))
                         : gaps_->stays(start_of_record(entry), entry.record_size());
}

bool Shard::gives_up_record(Object entry) const {
  return is_queue(entry.place()) && !leaves_tombstone(entry, hash_key(entry.key()));
}

void Shard::destroy(Object entry) {
  if (gaps_) gaps_->may_go(start_of_record(entry));
  table_.destroy(entry);
}

// Whether one of the next few victims has a record that is as large.
bool Shard::oldest_hold(uint64_t record) {
  uint64_t freed = 0;
  Object next = victim_for_slot();
  for (int i = 1; next && i < kEvictionsForASlot && freed < kScatteredRecords * record; ++i) {
    mender_.check(next);
    if (next.record_size() >= record) return true;
    freed += next.record_size();
    next = places_.behind(next);
  }
  return false;
}

// It shortens the list rather than take room that the table cannot spare.
bool Shard::make_ledger_hold(Object object, Tally& tally) {
  const auto fits = [&] {
    return object.has_ledger() ? tally.shorten_to(object.ledger_capacity() - 1)
                               : std::ranges::none_of(tally.latest, &AddedCount::must_stay);
  };
  const auto grow = [&](bool must) {
    if (gaps_) gaps_->may_go(start_of_record(object));
    const uint64_t lacking = places_.resize(
        object, [&] { return table_.grow_ledger(object, tally.latest.size(), must); });
    if (gaps_) note_in_gaps(object);
    return lacking;
  };
  if (!tally.latest.empty() && tally.latest.size() >= object.ledger_capacity()) grow(false);
  if (fits()) return true;
  const uint64_t record = grow(true);
  if (record > 0 && !is_queue(object.place()) && evict_neighbours(record)) grow(true);
  return fits();
}

// The policy's choice, in objects and within this shard. Here a turnover is the read queue's wait.
Place Shard::queue_for_slot() const {
  const Object unread = places_.front(Place::kUnread);
  const Object read = places_.front(Place::kRead);
  if (!unread || !read) return read ? Place::kRead : Place::kUnread;
  const auto age = [&](Object object) { return full_queue_time(now_) - places_.queued_at(object); };
  const bool few = places_.occupancy().objects[static_cast<size_t>(Place::kUnread)] <
                   options_.policy->spared_share * table_.slots_used();
  return age(unread) <= age(read) * (few ? kYoungTurnovers : 1) ? Place::kRead : Place::kUnread;
}

Object Shard::victim_for_slot() {
  const Object unread = front_of_no_job(Place::kUnread);
  const Object read = front_of_no_job(Place::kRead);
  return unread || read ? places_.front(queue_for_slot()) : places_.front_of_greediest_job();
}

// A record is one piece, and those of the oldest objects may lie anywhere. So this finds a run of
// them: from the oldest's on if it can, and with other jobs' among them only if it must.
Shard::Run Shard::find_neighbours(uint64_t record) {
  const Object oldest = victim_for_slot();
  if (!oldest) return std::nullopt;
  mender_.check(oldest);
  const uint64_t wanted = run_for(record);
  const uint64_t end = table_.end_of_open_heap();
  const uint64_t reach = kNeighbourhood * wanted;
  const uint64_t from = start_of_record(oldest) + reach <= end ? start_of_record(oldest) : 0;
  const auto is_in_turn = [&](Object object) {
    const Account* owner = account_for(object);
    return owner == nullptr || owner == account_for(oldest);
  };
  Run run = find_run(wanted, from, std::min(from + reach, end), is_in_turn);
  if (!run) run = find_run(wanted, 0, end, is_in_turn);
  if (!run && owners_) run = find_run(wanted, 0, end, [](Object /*any*/) { return true; });
  return run;
}

// In order. No index leads from a record to its slot, so it reads all the slots.
Shard::Records Shard::records_between(uint64_t from, uint64_t to) {
  const auto is_near = [&](Object object) {
    return start_of_record(object) >= from && start_of_record(object) < to;
  };
  Records near;
  for (uint32_t id = 0; id < table_.slots_used(); ++id) {
    const Object object = table_.at(id);
    if (object.is_vacant() || !is_near(object)) continue;
    mender_.check(object);
    places_.check(object);
    if (is_near(object)) near.emplace_back(object.slot().record, id);
  }
  std::ranges::sort(near);
  return near;
}

Shard::Run Shard::find_run(uint64_t length, uint64_t from, uint64_t to, const auto& may_go) {
  std::vector<Object> run;
  uint64_t run_start = from;
  for (const auto& [record, id] : records_between(from, to)) {
    const Object object = table_.at(id);
    if (start_of_record(object) >= run_start + length) break;
    run.push_back(object);
    if (gives_up_record(object) && may_go(object)) continue;
    run.clear();
    run_start = start_of_record(object) + object.record_size();
  }
  return run_start + length <= to ? Run(std::move(run)) : std::nullopt;
}

bool Shard::evict_neighbours(uint64_t record) {
  const Run run = find_neighbours(record);
  if (!run) return false;
  for (const Object victim : *run) evict(victim);
  return true;
}

TableRoom Shard::vacancy(const Account* owner) const {
  const TableRoom free = table_.room_for_new_keys();
  const int64_t allowed =
      owner != nullptr && owners_ ? places_.slots_left_to(*owner, *owners_) : INT64_MAX;
  return {std::min(free.slots + evictable().slots, allowed),
          free.record_bytes + evictable().record_bytes};
}

Duration Shard::idle_time(Object object) const {
  if (!is_queue(object.place())) return {};
  return Duration((full_queue_time(now_) - places_.queued_at(object)) << kQueueTimeShift);
}

void Shard::backdate(Object object, Duration idle) {
  if (idle > 0s && is_queue(object.place())) places_.backdate(object, full_queue_time(idle));
}

// Each pass reads what the one before has fetched. Nothing is acted on here.
void Shard::prefetch_victims(Object first, const EvictionLimits& limits) const {
  absl::InlinedVector<std::pair<Object, uint64_t>, EvictionLimits::kMostVictims> victims;
  uint64_t bytes = 0;
  for (Object next = first; next; next = places_.behind(next)) {
    fetch(next.id());
    if (victims.size() == limits.victims || places_.queued_at(next) > limits.newest) break;
    bytes += footprint(next.size());
    if (!victims.empty() && bytes > limits.bytes) break;
    by_prefix_.prefetch_entry(next.id());
    victims.emplace_back(next, 0);
  }
  for (auto& [victim, hash] : victims) {
    if (table_.within_bounds(victim)) hash = hash_key(victim.key());
    prefetch_to_read(&indexes_[index_of(hash, false)]);
    by_prefix_.prefetch_for_erase(victim.id());
  }
  for (const auto& [victim, hash] : victims)
    indexes_[index_of(hash, false)].prefetch(position_of(hash));
}

Victims Shard::evict_front(const auto& front_of_queue, const EvictionLimits& limits) {
  prefetch_victims(front_of_queue(), limits);
  Victims victims{.time = full_queue_time(now_)};
  for (; victims.count < limits.victims; ++victims.count) {
    const Object front = front_of_queue();
    if (!front || places_.queued_at(front) > limits.newest) break;
    mender_.check(front);
    const uint64_t cost =
        places_.is_owned(front) ? places_.cost_of(front) : footprint(front.size());
    victims.met_larger = footprint(front.size()) > limits.largest;
    if (victims.met_larger || (victims.count > 0 && victims.cost + cost > limits.bytes)) break;
    victims.cost += cost;
    victims.bytes += footprint(front.size());
    if (front.size() > 0) victims.offset = start_of(front);
    evict(front);
  }
  counters_[kEvictionCandidates] += std::max(victims.count, 1U);
  return victims;
}

Victims Shard::evict(Place queue, const EvictionLimits& limits) {
  return evict_front([&] { return front_of_no_job(queue); }, limits);
}

Victims Shard::evict(const Account& account, const EvictionLimits& limits) {
  return evict_front([&] { return places_.front(account); }, limits);
}

}  // namespace leasehold::store
