#include "queue/heads.h"

#include <set>

#include "wire/queue_messages.h"

namespace leasehold::queue {
namespace {

Heads::Head head_in(const PartitionMap& map, const Partition& partition, const Member& self) {
  Heads::Head head{.term = partition.term, .since = partition.term};
  head.unmerged = first_version(partition.fallback.merging);
  const auto is_own = [&](const Copy& copy) {
    return map.members[copy.member].id == self.id && copy.state != CopyState::kJoining;
  };
  head.in_sync = std::ranges::any_of(partition.chain, is_own);
  for (const Layer& layer : partition.dormant) head.in_sync |= std::ranges::any_of(layer, is_own);
  if (partition.chain.empty()) return head;
  const Member& member = map.members[partition.chain[0].member];
  head.node = member.id;
  head.incarnation = member.incarnation;
  head.up = member.up && partition.chain[0].state != CopyState::kJoining;
  head.up_since = member.changed;
  head.whole = head.up && partition.dormant.empty();
  head.self = head.up && member.id == self.id && member.incarnation == self.incarnation;
  return head;
}

}  // namespace

bool Heads::Head::up_in(const PartitionMap& map) const {
  const std::optional<uint16_t> member = map.find(node);
  return up && member && map.members[*member].up && map.members[*member].incarnation == incarnation;
}

std::vector<Heads::Change> Heads::adopt(const PartitionMap& map, const Member& self) {
  std::vector<Change> changes;
  headed_whole_ = {};
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    Head& now = heads_[id];
    const Head was = std::exchange(now, head_in(map, map.partitions[id], self));
    // A term that this node has not seen may have had another head.
    if (was.self && now.self && now.term <= was.term + 1) now.since = was.since;
    if (now.self && now.whole) headed_whole_[id / kPartitions] += wire::mark_of(id);
    // One that has been down meanwhile may have had a successor.
    if (was.up == now.up &&
        (!now.up || (was.incarnation == now.incarnation && was.up_since == now.up_since)))
      continue;
    const bool planned = was.up_in(map) && was.node != now.node && now.term <= was.term + 1;
    changes.push_back({id, was, now, planned});
  }
  return changes;
}

std::vector<NodeId> Heads::nodes() const {
  std::set<NodeId> nodes;
  for (const Head& head : heads_) {
    if (head.up) nodes.insert(head.node);
  }
  return {nodes.begin(), nodes.end()};
}

}  // namespace leasehold::queue
