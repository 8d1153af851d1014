#include "save/dealer.h"

#include "base/prefixed.h"
#include "client/queue/queue_limit.h"
#include "wire/item_key.h"

namespace leasehold::save {
namespace {

size_t holders_of(const NarrowQueue& queue, const client::Routes& routes,
                  const std::vector<JobInfo>& jobs) {
  if (queue.limit == 0) return queue.heads;
  const JobInfo* job = job_of(jobs, wire::queue_prefix(queue.name));
  return client::Limit(queue.limit, job == nullptr ? 0 : job->options.limit, queue.item_size,
                       routes)
      .holders;
}

}  // namespace

Dealer::Dealer(const client::Placement& placement,
               const std::shared_ptr<const client::Routes>& routes,
               std::span<const NarrowQueue> narrow, const std::vector<JobInfo>& jobs) {
  for (PartitionId id = 0; id < kAllPartitions; ++id)
    hands_[id / kPartitions].all.partitions.push_back(id);
  for (const NarrowQueue& queue : narrow) {
    const size_t holders = holders_of(queue, *routes, jobs);
    client::Placement::Members homes = placement.homes_within_limit(*routes, queue.name, holders);
    homes.resize(std::min(homes.size(), holders));
    for (const size_t kind : {0, 1})
      hands_[kind].narrow[queue.name].partitions =
          placement.chains(routes, kind == 1)->in_turns(homes);
  }
}

std::optional<PartitionId> Dealer::Hand::deal(absl::FunctionRef<bool(PartitionId)> take) {
  for (size_t left = partitions.size(); left > 0; --left) {
    if (const PartitionId partition = next(); take(partition)) return partition;
  }
  return std::nullopt;
}

std::optional<PartitionId> Dealer::deal(std::string_view queue, bool single,
                                        absl::FunctionRef<bool(PartitionId)> take) {
  auto& [all, narrow] = hands_[single ? 1 : 0];
  if (const auto own = narrow.find(queue); own != narrow.end()) {
    if (const std::optional<PartitionId> partition = own->second.deal(take)) return partition;
    narrow.erase(own);
  }
  return all.deal(take);
}

}  // namespace leasehold::save
