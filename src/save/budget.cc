#include "save/budget.h"

#include "base/error.h"
#include "base/prefixed.h"
#include "save/queues.h"
#include "store/accounts.h"
#include "store/table.h"

namespace leasehold::save {

uint64_t record_size_of(const Entry& entry) {
  const bool has_terms =
      entry.retention.reads > 0 || entry.retention.ttl > 0s || !queue_of(entry.key).empty();
  const store::Description description{.key = entry.key,
                                       .flags = has_terms ? store::kHasTerms : uint8_t{0},
                                       .terms = {.reads = entry.retention.reads}};
  return store::record_size(description, entry.size, 1);
}

uint64_t cost_to_job(const Entry& entry, const NodeRoom& node) {
  const store::Prices prices(node.geometry);
  return prices.cost(entry.size, prices.slots(entry.key, entry.retention.reads));
}

bool is_evictable(const Entry& entry) {
  return !entry.retention.keep && entry.retention.reads == 0;
}

bool add_to_room(wire::Space& room, const NodeRoom& node, const Entry& entry, PartitionId partition,
                 int64_t times) {
  if (room.shards.empty()) return true;  // It is down.
  bool fits = true;
  const auto change = [&](int64_t& amount, uint64_t by) {
    amount += times * static_cast<int64_t>(by);
    fits = fits && amount >= 0;
  };
  wire::TableRoom& shard = room.shards[partition % room.shards.size()];
  change(room.bytes, store::footprint(entry.size));
  change(shard.slots, 1);
  change(shard.record_bytes, record_size_of(entry));
  if (const wire::JobRoom* job = job_of(room.jobs, entry.key))
    change(room.jobs[job - room.jobs.data()].bytes, cost_to_job(entry, node));
  return fits;
}

namespace {

bool is_overfull(const wire::TableRoom& shard) { return shard.slots < 0 || shard.record_bytes < 0; }

}  // namespace

// A node that is to have an evictable key would evict that before another job's.
void Budget::reset(const Entries& entries) {
  std::vector<bool> gets_evictable(census_.rooms.size());
  for (const Entry& entry : entries) {
    if (!is_evictable(entry)) continue;
    for (const Copy& copy : chain_of(partition_of(entry))) gets_evictable[copy.member] = true;
  }
  rooms_.clear();
  for (const NodeRoom& node : census_.rooms) {
    wire::Space room = node.*room_;
    if (gets_evictable[rooms_.size()]) room.merge(node.sheltered, std::minus());
    // What is overdrawn already matters only if the load needs some of it.
    room.merge(room, [](int64_t own, int64_t /*same*/) { return std::max<int64_t>(own, 0); });
    rooms_.push_back(std::move(room));
  }
}

PartitionId Budget::partition_of(const Entry& entry) const {
  return census_.routes->map.partition_of(hash_key(entry.key));
}

bool Budget::add(const Entry& entry, PartitionId partition, Chain copies, int64_t times) {
  bool fits = true;
  for (const Copy& copy : copies)
    fits &= add_to_room(rooms_[copy.member], census_.rooms[copy.member], entry, partition, times);
  return fits;
}

bool Budget::add(const Entry& entry, int64_t times) {
  const PartitionId partition = partition_of(entry);
  return add(entry, partition, chain_of(partition), times);
}

bool Budget::take_if_free(const Entry& entry, PartitionId partition, Chain copies) {
  if (add(entry, partition, copies, -1)) return true;
  add(entry, partition, copies, 1);
  return false;
}

// Takes room for every copy that cannot be evicted, and for the head's of each that can.
Result<> Budget::place(Entries& entries, const Entries& last, absl::FunctionRef<uint64_t()> new_id,
                       Dealing dealing) {
  reset(entries);
  for (const Entry& entry : last) add(entry, -1);
  const Hashing hashing = census_.routes->map.hashing;
  for (const Entry& entry : entries) {
    if (hashing != Hashing::kByGroup && wire::PartKey::parse(entry.key)) {
      return Error{Errc::kInvalidArgument,
                   "items of parts need a cluster that has groups of keys turned on"};
    }
    if (whole_item(entry) || may_overdraw(entry)) continue;
    const PartitionId partition = partition_of(entry);
    const Chain chain = chain_of(partition);
    add(entry, partition, is_evictable(entry) ? chain.first(1) : chain, -1);
  }
  LH_TRY(verdict());
  const auto overdraw = [&] {
    for (const Entry& entry : entries) {
      if (may_overdraw(entry)) add(entry, -1);
    }
  };
  if (dealing != Dealing::kFirst) overdraw();
  const bool items_stay = dealing != Dealing::kEvenly;
  bool fits = true;
  for (Entry& entry : entries) {
    std::optional<wire::ItemKey> item = whole_item(entry);
    if (!item) continue;
    const auto take = [&](PartitionId id) { return take_if_free(entry, id, chain_of(id)); };
    if (!entry.home) entry.home = partition_of(entry);
    const bool single = is_single(*entry.home);
    std::optional<PartitionId> found;
    if (fits)
      found =
          items_stay && take(*entry.home) ? entry.home : dealer_.deal(item->queue, single, take);
    fits = found.has_value();
    const PartitionId partition = found ? *found : dealer_.any(single);
    if (!fits) add(entry, partition, chain_of(partition), -1);
    item->id = new_id();  // Under its old one, the cluster may have a receipt.
    entry.key = item->in(partition, hashing);
  }
  if (!fits) return verdict();
  if (dealing == Dealing::kFirst) {
    overdraw();
    std::stable_partition(entries.begin(), entries.end(),
                          [](const Entry& each) { return !is_queued(each) || whole_item(each); });
  }
  return {};
}

Budget::Surplus Budget::place_other_copies(const Entries& entries) {
  Surplus surplus;
  for (const Entry& entry : entries) {
    if (!is_evictable(entry)) continue;
    const PartitionId partition = partition_of(entry);
    for (const Copy& copy : chain_of(partition).subspan(1)) {
      if (!take_if_free(entry, partition, {&copy, 1})) surplus[entry.key].push_back(copy.member);
    }
  }
  return surplus;
}

// If the entry does not fit yet, it begins a stage.
Result<> Budget::take_in_turn(const Entry& entry, const std::optional<Entry>& mark,
                              std::vector<Stage>& stages) {
  if (add(entry, -1)) return {};
  if (may_overdraw(entry)) {
    // It overdraws a node as its last part arrives, so that part must overtake no other put.
    const size_t end = stages.back().end;
    if (stages[stages.size() - 2].end + 1 < end) {
      --stages.back().end;
      stages.push_back({end});
    }
    return {};
  }
  for (const auto& [stored, copy] : std::exchange(to_evict_, {})) {
    add(*stored, partition_of(*stored), {&copy, 1}, 1);
    stages.back().surplus[census_.routes->endpoints[copy.member]].emplace_back(stored->key);
  }
  if (mark && !add(entry, 0) && std::exchange(has_mark_, false)) {
    add(*mark, 1);
    stages.back().removes_mark = true;
  }
  stages.push_back({stages.back().end});
  return add(entry, 0) ? Result<>() : verdict();
}

Result<std::vector<Stage>> Budget::plan(Entries& entries, const Entries& last,
                                        const std::optional<Entry>& mark,
                                        absl::FunctionRef<uint64_t()> new_id) {
  // Items that are dealt out evenly may not fit on nodes that had room for them where they were.
  if (!place(entries, last, new_id, Dealing::kEvenly).ok() &&
      !place(entries, last, new_id, Dealing::kWhereTheyWere).ok())
    LH_TRY(place(entries, last, new_id, Dealing::kFirst));
  if (mark) add(*mark, -1);  // It comes before any copy that the load can do without.
  const Surplus surplus = place_other_copies(entries);
  std::stable_partition(entries.begin(), entries.end(),
                        [&](const Entry& each) { return surplus.contains(each.key); });

  reset(entries);
  has_mark_ = mark && take_if_free(*mark, partition_of(*mark), chain_of(partition_of(*mark)));
  std::vector<Stage> stages{{.removes_mark = !has_mark_}, {}};
  for (const Entry& entry : entries) {
    LH_TRY(take_in_turn(entry, mark, stages));
    ++stages.back().end;
    const auto members = surplus.find(entry.key);
    if (members == surplus.end()) continue;
    for (const uint16_t member : members->second) to_evict_.emplace_back(&entry, Copy{member});
  }
  for (const Entry& entry : last) LH_TRY(take_in_turn(entry, mark, stages));
  return stages;
}

Result<> Budget::verdict() const {
  for (size_t member = 0; member < rooms_.size(); ++member) {
    const std::string& node = census_.routes->endpoints[member]->address();
    if (rooms_[member].bytes < 0) {
      return fail(Errc::kFull, "the save does not fit: {} would need {} more", node,
                  format_size(-rooms_[member].bytes));
    }
    if (std::ranges::any_of(rooms_[member].shards, is_overfull))
      return Error{Errc::kFull,
                   fmt::format("the save does not fit: {} would pass its --max-objects", node),
                   Reason::kNoPlace};
    for (const wire::JobRoom& job : rooms_[member].jobs) {
      if (job.bytes >= 0) continue;
      return Error{Errc::kFull,
                   fmt::format("the save does not fit: the job '{}' would need {} more of {}",
                               printable(job.prefix), format_size(-job.bytes), node),
                   Reason::kJobLimit};
    }
  }
  return {};
}

}  // namespace leasehold::save
