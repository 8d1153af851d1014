#include "store/snapshots.h"

#include <absl/container/flat_hash_map.h>

namespace leasehold::store {
namespace {

constexpr size_t kSureSnapshots = 4;  // For each job, whatever others hold.
constexpr size_t kMostSnapshots = 64;

}  // namespace

Past Past::of(Object object) {
  if (!object.counted()) return {object, object.version()};
  const uint32_t reads = object.terms().reads;
  return {object, object.version(), reads - std::min(object.terms().known(), reads)};
}

void Snapshot::hold(PartitionId partition, Time until) {
  if (is_cut(partition) || part(partition).held_until != Time(0)) return;
  part(partition).held_until = until;
}

void Snapshot::stop_holding_uncut() {
  for (Part& each : parts_) {
    if (each.cut_at == kNever) each.held_until = Time(0);
  }
}

void Snapshot::cut(PartitionId partition, Version first, Version last, Time now,
                   std::vector<ItemState> items, uint32_t term) {
  std::ranges::sort(items, {}, &ItemState::version);
  part(partition) = {.cut_in = term,
                     .cut_at = now,
                     .first = first,
                     .last = last,
                     .saved_below = 0,
                     .items = std::move(items)};
}

void Snapshot::await_writes(PartitionId partition, Keys keys, Time until) {
  part(partition).held_until = keys.empty() ? Time(0) : until;
  part(partition).in_flight = std::move(keys);
}

void Snapshot::note(PartitionId partition, uint64_t position, Object entry) {
  if (noted_.try_emplace(entry.id(), Past::of(entry)).second)
    order_.emplace(partition, position, entry.id());
}

ItemState Snapshot::item(PartitionId partition, Version version) const {
  const std::vector<ItemState>& items = part(partition).items;
  const auto found = std::ranges::lower_bound(items, version, {}, &ItemState::version);
  return found != items.end() && found->version == version ? *found : ItemState{};
}

std::vector<Object> Snapshot::saved_below(PartitionId partition, uint64_t position) {
  part(partition).saved_below = std::max(part(partition).saved_below, position);
  const auto first = order_.lower_bound({partition, 0, 0});
  const auto end = order_.lower_bound({partition, position, 0});
  std::vector<Object> saved;
  for (auto each = first; each != end; ++each)
    saved.push_back(noted_.extract(std::get<2>(*each)).mapped().object);
  order_.erase(first, end);
  return saved;
}

bool Snapshot::has_noted(PartitionId partition) const {
  return order_.lower_bound({partition, 0, 0}) != order_.lower_bound({partition, kEndPosition, 0});
}

bool Snapshot::covers(PartitionId partition, uint64_t position, Object entry) const {
  const Part& own = part(partition);
  return position >= own.saved_below && entry.state() == State::kLive && !entry.has(kMirror) &&
         entry.version() >= own.first && entry.version() <= own.last &&
         entry.key().starts_with(prefix) && !own.in_flight.contains(entry.key());
}

// A partition that has left the node and come back has a value both noted and live, or noted twice.
// The one with more reads left was noted first.
std::vector<Past> Snapshot::between(PartitionId partition, uint64_t from, uint64_t to,
                                    std::span<const Object> entries) const {
  std::vector<Past> found;
  absl::flat_hash_map<std::string_view, size_t> keys;  // With their places in `found`.
  const auto end = order_.lower_bound({partition, to, 0});
  for (auto each = order_.lower_bound({partition, from, 0}); each != end; ++each) {
    const Past& past = noted_.at(std::get<2>(*each));
    const auto [known, is_new] = keys.try_emplace(past.object.key(), found.size());
    if (is_new) found.push_back(past);
    if (Past& first = found[known->second]; past.reads_left > first.reads_left) first = past;
  }
  for (const Object entry : entries) {
    if (covers(partition, from, entry) && !keys.contains(entry.key()))
      found.push_back(Past::of(entry));
  }
  return found;
}

Snapshot* Snapshots::find(uint64_t id, std::string_view prefix) {
  for (Snapshot& each : all_) {
    if (each.id == id && each.prefix == prefix) return &each;
  }
  return nullptr;
}

Snapshot* Snapshots::open(uint64_t id, std::string_view prefix, uint64_t asker) {
  if (Snapshot* known = find(id, prefix)) return known;
  const auto own = static_cast<size_t>(std::ranges::count(all_, asker, &Snapshot::asker));
  if (own >= kMostSnapshots ||
      (own >= kSureSnapshots && asker != 0 && all_.size() >= kMostSnapshots))
    return nullptr;
  all_.emplace_back(id, prefix).asker = asker;
  return &all_.back();
}

std::vector<Object> Snapshots::expire_one(Time now) {
  const auto ended =
      std::ranges::find_if(all_, [&](const Snapshot& each) { return each.expiry <= now; });
  if (ended == all_.end()) return {};
  std::vector<Object> noted;
  for (const auto& [partition, position, slot] : ended->order_)
    noted.push_back(ended->noted_.at(slot).object);
  all_.erase(ended);
  return noted;
}

bool Snapshots::hold(PartitionId partition, std::string_view key, Time now) const {
  return std::ranges::any_of(all_, [&](const Snapshot& each) {
    return each.is_held(partition, now) && key.starts_with(each.prefix) &&
           (!each.is_cut(partition) || each.in_flight(partition).contains(key));
  });
}

bool Snapshots::cover(PartitionId partition, uint64_t position, Object entry) const {
  return entry && std::ranges::any_of(all_, [&](const Snapshot& each) {
           return each.covers(partition, position, entry);
         });
}

void Snapshots::before_change(PartitionId partition, uint64_t position, Object entry) {
  for (Snapshot& each : all_) {
    if (each.covers(partition, position, entry)) each.note(partition, position, entry);
  }
}

bool Snapshots::keep(Object object) const {
  return std::ranges::any_of(
      all_, [&](const Snapshot& each) { return each.noted_.contains(object.id()); });
}

bool Snapshots::forget(PartitionId partition, uint64_t position, uint32_t slot) {
  bool noted = false;
  for (Snapshot& each : all_) {
    noted |= each.noted_.erase(slot) > 0;
    each.order_.erase({partition, position, slot});
  }
  return noted;
}

}  // namespace leasehold::store
