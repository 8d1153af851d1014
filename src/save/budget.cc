#include "save/budget.h"

#include "base/error.h"
#include "base/prefixed.h"
#include "save/queues.h"
#include "store/accounts.h"
#include "store/table.h"

namespace leasehold::save {
namespace {

uint64_t record_size_of(const Entry& entry) {
  const bool has_terms =
      entry.retention.reads > 0 || entry.retention.ttl > 0s || !queue_of(entry.key).empty();
  const store::Description description{.key = entry.key,
                                       .flags = has_terms ? store::kHasTerms : uint8_t{0},
                                       .terms = {.reads = entry.retention.reads}};
  return store::record_size(description, entry.size, 1);
}

uint64_t cost_to_job(const Entry& entry, const wire::Cut& node) {
  const store::Prices prices({node.memory, node.slots, node.heap_bytes});
  return prices.cost(entry.size, prices.slots(entry.key, entry.retention.reads));
}

bool is_overfull(const wire::TableRoom& shard) { return shard.slots < 0 || shard.record_bytes < 0; }

}  // namespace

void Budget::add(const Entry& entry, PartitionId partition, int64_t times) {
  for (const Copy& copy : routes_->partition(partition).chain) {
    wire::Cut& room = rooms_[copy.member];
    if (room.shards.empty()) continue;  // It is down.
    wire::TableRoom& shard = room.shards[partition % room.shards.size()];
    room.bytes += times * static_cast<int64_t>(store::footprint(entry.size));
    shard.slots += times;
    shard.record_bytes += times * static_cast<int64_t>(record_size_of(entry));
    if (const wire::JobRoom* job = job_of(room.jobs, entry.key))
      room.jobs[job - room.jobs.data()].bytes +=
          times * static_cast<int64_t>(cost_to_job(entry, room));
  }
}

void Budget::credit(const Entry& entry) {
  if (entry.retention.keep || entry.retention.reads > 0)
    add(entry, routes_->map.partition_of(hash_key(entry.key)), 1);
}

bool Budget::is_overdrawn(const Entry& item, PartitionId partition) const {
  return std::ranges::any_of(routes_->partition(partition).chain, [&](const Copy& copy) {
    const wire::Cut& room = rooms_[copy.member];
    if (const wire::JobRoom* job = job_of(room.jobs, item.key); job != nullptr && job->bytes < 0)
      return true;
    return !room.shards.empty() &&
           (room.bytes < 0 || is_overfull(room.shards[partition % room.shards.size()]));
  });
}

// If no partition has room, it overdraws one.
PartitionId Budget::take_room_anywhere(const Entry& item) {
  for (uint32_t tried = 1;; ++tried) {
    const PartitionId partition = turn_++ % kPartitions;
    add(item, partition, -1);
    if (tried == kPartitions || !is_overdrawn(item, partition)) return partition;
    add(item, partition, 1);
  }
}

Result<> Budget::place(Entries& entries, absl::FunctionRef<uint64_t()> new_id) {
  const PartitionMap& map = routes_->map;
  for (const Entry& entry : entries) {
    if (map.hashing != Hashing::kByGroup && wire::PartKey::parse(entry.key)) {
      return Error{Errc::kInvalidArgument,
                   "items of parts need a cluster that has groups of keys turned on"};
    }
    if (!whole_item(entry)) add(entry, map.partition_of(hash_key(entry.key)), -1);
  }
  LH_TRY(verdict());
  bool fits = true;
  for (Entry& entry : entries) {
    std::optional<wire::ItemKey> item = whole_item(entry);
    if (!item) continue;
    const PartitionId partition = fits ? take_room_anywhere(entry) : turn_++ % kPartitions;
    if (!fits) add(entry, partition, -1);
    fits = fits && !is_overdrawn(entry, partition);
    item->id = new_id();  // Under its old one, the cluster may have a receipt.
    entry.key = item->in(partition, map.hashing);
  }
  return verdict();
}

Result<> Budget::verdict() const {
  for (size_t member = 0; member < rooms_.size(); ++member) {
    const std::string& node = routes_->endpoints[member]->address();
    if (rooms_[member].bytes < 0) {
      return fail(Errc::kFull, "the save does not fit: {} would need {} more", node,
                  format_size(-rooms_[member].bytes));
    }
    if (std::ranges::any_of(rooms_[member].shards, is_overfull))
      return fail(Errc::kFull, "the save does not fit: {} would pass its --max-objects", node);
    for (const wire::JobRoom& job : rooms_[member].jobs) {
      if (job.bytes >= 0) continue;
      return fail(Errc::kFull, "the save does not fit: the job '{}' would need {} more of {}",
                  printable(job.prefix), format_size(-job.bytes), node);
    }
  }
  return {};
}

}  // namespace leasehold::save
