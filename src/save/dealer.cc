#include "save/dealer.h"

namespace leasehold::save {

Dealer::Dealer(const client::Placement& placement, const client::Routes& routes,
               std::span<const NarrowQueue> narrow) {
  for (PartitionId id = 0; id < kPartitions; ++id) all_.partitions.push_back(id);
  for (const auto& [name, heads] : narrow) {
    client::Placement::Members homes = placement.homes_within_limit(routes, name, heads);
    homes.resize(std::min<size_t>(homes.size(), heads));
    std::ranges::copy_if(
        all_.partitions, std::back_inserter(narrow_[name].partitions),
        [&](PartitionId id) { return std::ranges::count(homes, routes.way(id).head) > 0; });
  }
}

std::optional<PartitionId> Dealer::Hand::deal(absl::FunctionRef<bool(PartitionId)> take) {
  for (size_t left = partitions.size(); left > 0; --left) {
    if (const PartitionId partition = next(); take(partition)) return partition;
  }
  return std::nullopt;
}

std::optional<PartitionId> Dealer::deal(std::string_view queue,
                                        absl::FunctionRef<bool(PartitionId)> take) {
  if (const auto own = narrow_.find(queue); own != narrow_.end()) {
    if (const std::optional<PartitionId> partition = own->second.deal(take)) return partition;
    narrow_.erase(own);
  }
  return all_.deal(take);
}

}  // namespace leasehold::save
