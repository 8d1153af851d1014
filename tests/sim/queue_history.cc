#include "queue_history.h"

namespace leasehold::sim {
namespace {

// A reply that comes sooner has not given up on any copy.
constexpr Duration kPromptReply = 350ms;

// A loss of its own key's partition may take a receipt with it, as well as the item.
bool met_a_loss(const ItemHistory& item, const History& keys) {
  return std::any_of(item.keys.begin(), item.keys.end(),
                     [&](const std::string& key) { return !keys.keys.at(key).losses.empty(); });
}

std::set<uint64_t> processes_up(const PartitionMap& map) {
  std::set<uint64_t> up;
  for (const Member& member : map.members) {
    if (member.up) up.insert(member.incarnation);
  }
  return up;
}

// Whether the later head granted the lease or was in reach of it, and has been a copy ever since.
bool knew_of_lease(const Handout& earlier, const Handout& later, const History& keys,
                   const Maps& maps) {
  if (earlier.head != later.head && earlier.got - earlier.asked + keys.clock_jumps >= kPromptReply)
    return false;
  return earlier.epoch_when_asked != 0 && earlier.epoch <= later.epoch &&
         std::ranges::all_of(maps, [&](const auto& each) {
           const PartitionMap& map = each.second;
           if (map.epoch < earlier.epoch_when_asked || map.epoch > later.epoch) return true;
           return std::ranges::any_of(map.partitions[earlier.partition].chain,
                                      [&](const Copy& copy) {
                                        const Member& member = map.members[copy.member];
                                        return member.up && member.incarnation == later.head &&
                                               copy.state == CopyState::kInSync;
                                      });
         });
}

// A lease that no copy knows of goes with a process that is taken for dead. That may have had it
// from an earlier head.
bool met_a_failover(const Handout& earlier, const Handout& later, const Maps& maps) {
  if (earlier.head == later.head && earlier.epoch == later.epoch) return false;
  if (maps.empty()) return earlier.head != later.head;
  std::set<uint64_t> seen{earlier.head};
  auto each = maps.upper_bound(earlier.asked);
  if (each != maps.begin()) --each;
  for (; each != maps.end() && each->first <= later.got; ++each) {
    const std::set<uint64_t> up = processes_up(each->second);
    if (!std::ranges::includes(up, seen)) return true;
    seen = up;
  }
  return false;
}

const char* broken_by(const Handout& earlier, const Handout& later, const History& keys,
                      const Maps& maps) {
  if (earlier.key != later.key) return "was delivered under two keys";
  if (earlier.unread || earlier.got > later.asked) return nullptr;
  if (!later.redelivered) return "was delivered again, and did not say so";
  // A forward step of a node's clock ends its leases early.
  if (later.got + keys.clock_jumps < earlier.held_until &&
      (!met_a_failover(earlier, later, maps) ||
       (!maps.empty() && knew_of_lease(earlier, later, keys, maps))))
    return "had two takers at once";
  return nullptr;
}

const char* broken_by(const ItemHistory& item, const History& keys, const Maps& maps) {
  if (item.put == Call::Answer::kRefused && !item.handouts.empty())
    return "was refused, and yet delivered";
  if (met_a_loss(item, keys)) return nullptr;
  if (item.dones.size() > 1) return "was done twice";
  if (item.put == Call::Answer::kYes && item.dones.empty() && !item.done_in_doubt && !item.stale &&
      !item.still_stored)
    return "was acknowledged, and lost";
  for (size_t i = 0; i < item.handouts.size(); ++i) {
    if (!item.dones.empty() && item.handouts[i].asked > item.dones[0])
      return "was delivered after it was done";
    for (size_t earlier = 0; earlier < i; ++earlier) {
      if (const char* what = broken_by(item.handouts[earlier], item.handouts[i], keys, maps))
        return what;
    }
  }
  return nullptr;
}

}  // namespace

void check(const QueueHistory& items, const History& keys, const Maps& maps, World& world) {
  for (const auto& [value, item] : items) {
    if (const char* what = broken_by(item, keys, maps))
      world.violate("queue: item {} {}", value, what);
  }
}

}  // namespace leasehold::sim
