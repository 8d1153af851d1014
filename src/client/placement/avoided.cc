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

void Avoided::add_silent(const NodeSet& nodes, Time now) {
  const bool is_avoided = has(nodes, now);
  Time until{};
  {
    const Lock lock(mutex_);
    std::erase_if(spells_, [&](const auto& each) {
      return now >= each.second.began + each.second.length + kAvoidSilentAtMost;
    });
    const auto [last, is_first] = spells_.try_emplace(nodes, Spell{now, kAvoidSilent});
    Spell& spell = last->second;
    if (!is_first && !is_avoided) spell = {now, std::min(2 * spell.length, kAvoidSilentAtMost)};
    until = std::max(spell.began + spell.length, now + kAvoidSilent);
  }
  add(nodes, until, now);
}

void Avoided::note_answer(const NodeSet& nodes, bool was_prompt) {
  const Lock lock(mutex_);
  if (was_prompt) spells_.erase(nodes);
  if (const auto last = spells_.find(nodes);
      last != spells_.end() && last->second.length > kAvoidSilent)
    return;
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
