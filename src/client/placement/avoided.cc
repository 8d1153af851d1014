#include "client/placement/avoided.h"

#include "base/units.h"

namespace leasehold::client {

NodeSet nodes_of(const Routes& routes, PartitionId partition) {
  NodeSet nodes;
  for (const Copy& copy : routes.partition(partition).chain)
    nodes.push_back(routes.map.members[copy.member].id);
  std::ranges::sort(nodes);
  return nodes;
}

void Avoided::add(const NodeSet& nodes, Time until, Time now, uint64_t size) {
  if (nodes.empty()) return;  // It would stand for every chain.
  const Lock lock(mutex_);
  std::erase_if(entries_, [&](const Entry& each) { return now >= each.until; });
  const uint64_t least = size - size % kMiB;
  const auto known = std::ranges::find_if(
      entries_, [&](const Entry& each) { return each.nodes == nodes && each.least_size == least; });
  Entry& entry =
      known != entries_.end() ? *known : entries_.emplace_back(Entry{nodes, until, least});
  entry.until = std::max(entry.until, until);
  last_end_ = std::max(last_end_.load(), until);
}

void Avoided::remove(const NodeSet& nodes) {
  const Lock lock(mutex_);
  std::erase_if(entries_, [&](const Entry& each) { return each.nodes == nodes; });
  last_end_ = entries_.empty() ? Time(0) : std::ranges::max(entries_, {}, &Entry::until).until;
}

Time Avoided::until(const NodeSet& chain, Time now) const {
  if (!any(now)) return now;
  Time latest = now;
  const Lock lock(mutex_);
  for (const Entry& each : entries_) {
    if (std::ranges::includes(chain, each.nodes)) latest = std::max(latest, each.until);
  }
  return latest;
}

uint64_t Avoided::least_size(const NodeSet& chain, Time now) const {
  uint64_t least = UINT64_MAX;
  if (!any(now)) return least;
  const Lock lock(mutex_);
  for (const Entry& each : entries_) {
    if (now < each.until && std::ranges::includes(chain, each.nodes))
      least = std::min(least, each.least_size);
  }
  return least;
}

}  // namespace leasehold::client
