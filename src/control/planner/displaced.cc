// Invariant: a member that was written off for its address erases no copy when it returns, unless
// another node has all of that partition, or an operator says so.
//
// A node on the same machine and address usually means that the segment is gone. But it may have
// been started on a wrong path. So the map remembers what the member held. If it returns after some
// of that was counted as lost, it waits outside for `recover`, which makes its copies layers.
#include "base/probe.h"
#include "control/planner/draft.h"
#include "control/planner/losses.h"

namespace leasehold::control {
namespace {

using State = Displaced::State;

constexpr size_t kClustersRemembered = 8;  // The list has up to as many copies as so many clusters.

bool has_running_holder(const Draft& draft, const std::vector<Copy>& copies) {
  return std::ranges::any_of(copies, [&](const Copy& copy) {
    return !is_joining(copy) && draft.running(draft.map.members[copy.member].id) != nullptr;
  });
}

// Whether running nodes have all of its chain and layers.
bool is_at_hand(const Draft& draft, const Partition& partition) {
  return (partition.chain.empty() || has_running_holder(draft, partition.chain)) &&
         std::ranges::all_of(partition.dormant,
                             [&](const Layer& layer) { return has_running_holder(draft, layer); });
}

// Beside an old copy, a miss leaves a tombstone and a listing a checkpoint. In a merge those would
// remove the very keys that it is to bring back. They go once the partition is whole.
bool may_hide_older_keys(const Draft& draft, PartitionId id) {
  const Partition& partition = draft.map.partitions[id];
  if (partition.dormant.empty() && !partition.fallback.old_copies.empty() &&
      are_enough(draft.map, partition, [](const Copy&) { return true; }))
    return true;
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    if (!has_data(partition, i)) continue;
    const Presence* node = draft.presence(draft.map.members[i]);
    if (node == nullptr) return true;
    const auto claim = std::ranges::lower_bound(node->swept, id, {}, &PartitionTerm::partition);
    if (claim == node->swept.end() || *claim != PartitionTerm{id, partition.term}) return true;
  }
  return false;
}

// For each partition, whether a member is back with a copy that was counted as lost.
std::vector<bool> lost_and_returned(const PartitionMap& map) {
  std::vector<bool> returned(map.partitions.size());
  for (const Displaced& member : map.displaced) {
    if (member.state == State::kAway) continue;
    for (const PartitionId id : member.lost) returned[id] = true;
  }
  return returned;
}

bool must_wait(const Draft& draft, const Displaced& member) {
  return (member.state != State::kToBeMerged && !member.lost.empty()) ||
         std::ranges::any_of(member.lost, std::bind_front(may_hide_older_keys, std::cref(draft))) ||
         std::ranges::any_of(member.held, [&](PartitionId id) {
           return !is_at_hand(draft, draft.map.partitions[id]);
         });
}

// Their loss has been counted already.
void merge_copies(Draft& draft, const Displaced& member, MemberIndex index) {
  LH_PROBE("control.displaced_copies_merged");
  for (const PartitionId id : member.lost) {
    Partition& partition = draft.map.partitions[id];
    draft.new_term(id);
    partition.fallback.void_before = 0;
    partition.dormant.push_back({{.member = index, .since = 1}});
    if (!has_lost_layer(partition)) fall_back(partition);
  }
}

}  // namespace

bool others_have_all_of(const Draft& draft, MemberIndex member) {
  const std::vector<Member>& members = draft.map.members;
  const auto runs = [&](const auto& copy) {
    return copy.member == member || draft.running(members[copy.member].id) != nullptr;
  };
  const auto all_run = [&](const auto& copies) { return std::ranges::all_of(copies, runs); };
  return std::ranges::all_of(draft.map.partitions, [&](const Partition& each) {
    return !has_data(each, member) || is_at_hand(draft, each) ||
           (each.fallback.margin > 0 && all_run(each.chain) && all_run(each.fallback.old_copies) &&
            std::ranges::all_of(each.dormant, all_run));
  });
}

void note_displaced(Draft& draft, MemberIndex member) {
  std::vector<Displaced>& all = draft.map.displaced;
  Displaced& added = all.emplace_back(Displaced{.id = draft.map.members[member].id});
  for (PartitionId id = 0; id < kPartitions; ++id) {
    if (has_data(draft.map.partitions[id], member)) added.held.push_back(id);
  }
  size_t copies = 0;
  const auto too_old = std::find_if(all.rbegin(), all.rend(), [&](const Displaced& each) {
    copies += each.held.size() + each.lost.size();
    return copies > kClustersRemembered * kPartitions * draft.map.copies;
  });
  all.erase(all.begin(), too_old.base());
}

void note_loss(PartitionMap& map, PartitionId id) {
  ++map.lost_partitions;
  for (Displaced& member : map.displaced) {
    if (std::erase(member.held, id) > 0) member.lost.push_back(id);
  }
}

void hold_back_displaced(Draft& draft) {
  std::vector<NodeId> waiting;
  for (Displaced& member : draft.map.displaced) {
    const Presence* node = draft.running(member.id);
    if (node == nullptr || node->report.objects_of == 0) {
      member.state = State::kAway;
      continue;
    }
    const std::optional<Verb> choice = choice_for_displaced(draft.situation, member.id);
    if (member.state == State::kWaiting && choice == Verb::kRecoverEmpty) member.lost.clear();
    if (member.state == State::kWaiting && choice == Verb::kRecover)
      member.state = State::kToBeMerged;
    if (!must_wait(draft, member)) continue;
    member.state = std::max(member.state, State::kWaiting);
    waiting.push_back(member.id);
  }
  for (const NodeId id : waiting) draft.newest.erase(id);
}

void settle_displaced(Draft& draft) {
  PartitionMap& map = draft.map;
  const auto whole = [&](PartitionId id) { return is_whole(map, map.partitions[id]); };
  for (Displaced& member : map.displaced) {
    const auto index = map.find(member.id);
    const bool admitted = index && !is_candidate(map.members[*index]);
    const bool given_up = member.state == State::kWaiting &&
                          choice_for_displaced(draft.situation, member.id) == Verb::kRecoverEmpty;
    if (admitted && member.state == State::kToBeMerged) merge_copies(draft, member, *index);
    if (admitted || given_up) member.lost.clear();
    if (admitted || std::ranges::all_of(member.held, whole)) member.held.clear();
  }
  std::erase_if(map.displaced,
                [](const Displaced& member) { return member.held.empty() && member.lost.empty(); });
}

std::vector<PartitionTerm> awaiting_displaced(const PartitionMap& map, NodeId node) {
  std::vector<PartitionTerm> own;
  const auto index = map.find(node);
  if (!index || map.displaced.empty()) return own;
  const std::vector<bool> returned = lost_and_returned(map);
  for (PartitionId id = 0; id < kPartitions; ++id) {
    if (returned[id] && has_data(map.partitions[id], *index))
      own.push_back({id, map.partitions[id].term});
  }
  return own;
}

size_t count_to_recover(const PartitionMap& map) {
  std::vector<bool> waits = lost_and_returned(map);
  for (size_t id = 0; id < waits.size(); ++id) {
    if (has_lost_layer(map.partitions[id])) waits[id] = true;
  }
  return std::count(waits.begin(), waits.end(), true);
}

}  // namespace leasehold::control
