#include "queue/loose_counts.h"

namespace leasehold::queue {

void LooseCounts::adopt(const PartitionMap& map) {
  epoch_ = map.epoch;
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    const Partition& partition = map.partitions[id];
    has_past_holders_[id] = !partition.fallback.old_copies.empty() || !partition.dormant.empty();
  }
  absl::erase_if(for_all_, [&](const auto& each) {
    const Partition& partition = map.partitions[each.first];
    return partition.term >= each.second.term && partition.dormant.empty();
  });
  absl::erase_if(counts_,
                 [&](const auto& each) { return is_needless(each.first, each.second.epoch); });
  std::vector<bool> needed = has_past_holders_;
  for (const auto& [id, count] : counts_) needed[id.partition] = true;
  saved_.keep_only(needed);
  std::erase_if(forgotten_, [&](const auto& each) { return !needed[each.first]; });
}

wire::CountBounds LooseCounts::forgotten(PartitionId partition) const {
  const auto bounds = forgotten_.find(partition);
  return bounds == forgotten_.end() ? wire::CountBounds{} : bounds->second;
}

// Only the newest head's word on a lease can take a delivery back.
void LooseCounts::note(std::string_view queue, const wire::Passed& word, uint32_t epoch) {
  const wire::ItemId id = word.lease.item;
  if (id.partition >= kAllPartitions || is_needless(id, epoch)) return;
  Count& count = counts_[id];
  const bool overrules = word.lease.claim != 0 && word.term >= count.word.term;
  if (!overrules && word.lease.deliveries < count.word.lease.deliveries) return;
  count = {std::string(queue),
           {.lease = {.item = id, .deliveries = word.lease.deliveries},
            .max_deliveries = word.max_deliveries,
            .term = std::max(word.term, count.word.term)},
           std::max(epoch, count.epoch)};
  saved_.save(id, std::max(word.lease.deliveries, bound_for(forgotten(id.partition), id.version)));
}

std::optional<wire::Passed> LooseCounts::take(wire::ItemId id) {
  const auto count = counts_.extract(id);
  const auto all = for_all_.find(id.partition);
  const uint16_t bound = all == for_all_.end() || id.version >= first_version(all->second.term)
                             ? 0
                             : bound_for(all->second.forgotten, id.version);
  if (count && count.mapped().word.lease.deliveries >= bound) return count.mapped().word;
  if (bound == 0) return std::nullopt;
  return wire::Passed{{.item = id, .deliveries = bound}, UINT16_MAX};
}

void LooseCounts::note(const wire::Resigned& word) {
  if (word.partition >= kAllPartitions) return;
  wire::Resigned& all = for_all_[word.partition];
  all.term = std::max(all.term, word.term);
  include(all.forgotten, word.forgotten);
}

std::vector<std::pair<std::string_view, wire::Passed>> LooseCounts::in(
    PartitionId partition) const {
  std::vector<std::pair<std::string_view, wire::Passed>> found;
  for (auto entry = counts_.lower_bound({partition, 0});
       entry != counts_.end() && entry->first.partition == partition; ++entry)
    found.emplace_back(entry->second.queue, entry->second.word);
  return found;
}

}  // namespace leasehold::queue
