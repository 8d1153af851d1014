#include "control/fake/map_rules.h"

#include <set>

#include "base/error.h"
#include "control/planner/absent_copies.h"
#include "control/planner/machines.h"
#include "control/recovery/votes.h"

namespace leasehold::control {
namespace {

// A copy, named so that it can be found in another map.
struct Place {
  size_t layer;  // 0 for the chain.
  NodeId id;
  uint64_t incarnation;
  Term since;
  bool joining;
  bool operator==(const Place&) const = default;
};

std::vector<Place> places_of(const PartitionMap& map, PartitionId id) {
  const Partition& partition = map.partitions[id];
  std::vector<Place> places;
  for (size_t layer = 0; layer <= partition.dormant.size(); ++layer) {
    for (const Copy& copy : layer == 0 ? partition.chain : partition.dormant[layer - 1]) {
      const Member& member = map.members[copy.member];
      places.push_back(
          {layer, member.id, member.incarnation, copy.since, copy.state == CopyState::kJoining});
    }
  }
  return places;
}

const char* fault_in(const Partition& partition, const std::vector<Place>& places) {
  std::set<NodeId> seen;
  for (const Place& place : places) {
    if (!seen.insert(place.id).second) return "a member holds it twice";
    if (place.since == 0 || place.since > partition.term) return "a copy's `since` is impossible";
    if (place.layer > 0 && place.joining) return "a layer has a joiner";
  }
  const auto in_sync = [](const Copy& copy) { return copy.state != CopyState::kJoining; };
  const std::vector<Copy>& chain = partition.chain;
  if (!chain.empty() && !in_sync(chain[0])) return "its head is joining";
  if (!std::is_partitioned(chain.begin(), chain.end(), in_sync)) return "a joiner is not last";
  for (const OldCopy& old : partition.fallback.old_copies) {
    const bool joins = std::any_of(chain.begin(), chain.end(), [&](const Copy& copy) {
      return copy.member == old.member && is_joining(copy);
    });
    if (!joins && (old.checked || holds(partition, old.member)))
      return "an old copy is in sync, or was checked outside the chain";
  }
  if (has_lost_layer(partition) && partition.fallback.covers())
    return "a layer is lost, though other holders would make up for it";
  return nullptr;
}

const char* fault_in_arrivals(const std::vector<Place>& before, const std::vector<Place>& after,
                              Term term) {
  auto next_survivor = before.begin();
  bool recruited = false;
  for (const Place& place : after) {
    if (place.layer > 0) break;
    if (place.since == term) {
      recruited = true;
      if (!place.joining && after[0].since != term) return "a recruit is in sync at once";
      continue;
    }
    next_survivor = std::find_if(next_survivor, before.end(), [&](const Place& old) {
      return old.id == place.id && old.since == place.since;
    });
    if (next_survivor == before.end() || recruited) return "survivors did not keep their order";
    // One edit may both make a layer and revive it.
    const bool revived =
        next_survivor->layer > 0 || next_survivor->incarnation != place.incarnation;
    if (revived && (&place != after.data() || next_survivor->joining)) {
      return "a revived copy is not the head, or was never in sync";
    }
    if (revived) next_survivor = before.end();
  }
  return nullptr;
}

// For each holder, the term from which its data counts.
std::map<NodeId, Term> holders_of(const PartitionMap& map, PartitionId id) {
  std::map<NodeId, Term> holders;
  for (const Place& place : places_of(map, id)) holders[place.id] = place.since;
  for (const OldCopy& old : map.partitions[id].fallback.old_copies)
    holders[map.members[old.member].id] = old.since;
  return holders;
}

// Whether it has left the cluster, only stood in, and said in its farewell that it took nothing.
bool was_an_unused_stand_in(const PartitionMap& from, const PartitionMap& to, PartitionId id,
                            NodeId holder, std::span<const Presence> nodes) {
  if (to.find(holder)) return false;
  const Partition& partition = from.partitions[id];
  const auto index = *from.find(holder);
  const auto took_nothing = [&](const Presence& node) {
    return node.stopped && node.member.incarnation == from.members[index].incarnation &&
           std::ranges::count(node.last_versions, id, &PartitionVersion::partition) == 0;
  };
  if (std::ranges::none_of(nodes, took_nothing)) return false;
  const auto stands_in = [&](const Copy& copy) {
    return copy.member == index && (copy.sparse || is_joining(copy));
  };
  const OldCopy* old = partition.fallback.find(index);
  return (old != nullptr && !old->has_claim()) || std::ranges::any_of(partition.chain, stands_in) ||
         std::ranges::any_of(partition.dormant, [&](const Layer& layer) {
           return std::ranges::any_of(layer, stands_in);
         });
}

// Whether the loss of both is one loss, since the partition's writes were never only there.
bool is_one_loss(const Partition& partition, const Machine& lost, const Member& member) {
  return same_machine(lost, member) ||
         (lost.rack == member.rack && partition.fallback.spread.per_rack != Spread().per_rack);
}

// A holder may lose its data only to the margin, or once enough others have all that it has.
bool erases_too_soon(const PartitionMap& from, const PartitionMap& to, PartitionId id,
                     std::span<const Presence> nodes) {
  const Partition& partition = to.partitions[id];
  if (!partition.fallback.covers() || is_whole(to, partition)) return false;
  const Partition& old = from.partitions[id];
  const std::map<NodeId, Term> after = holders_of(to, id);
  int erased = 0;
  for (const auto& [holder, since] : holders_of(from, id)) {
    const auto index = *from.find(holder);
    const bool left = std::any_of(old.chain.begin(), old.chain.end(), [&](const Copy& copy) {
      return copy.member == index && copy.state == CopyState::kLeaving;
    });
    const bool kept = after.contains(holder) &&
                      (after.at(holder) == since || old.fallback.find(index) != nullptr);
    const auto had_it = [&](const Machine& lost) {
      return is_one_loss(old, lost, from.members[index]);
    };
    const bool lost = !to.find(holder) && std::ranges::any_of(partition.fallback.lost, had_it);
    erased += kept || left || lost || was_an_unused_stand_in(from, to, id, holder, nodes) ? 0 : 1;
  }
  return erased > std::max(0, old.fallback.margin - partition.fallback.margin);
}

// The map does not name its losses, but none is of a partition that has margin left.
bool may_be_counted_lost(const PartitionMap& from, const PartitionMap& to, PartitionId id) {
  if (is_single(id)) return to.partitions[id].given_up_in() > from.partitions[id].given_up_in();
  return to.lost_partitions > from.lost_partitions && !to.partitions[id].fallback.covers();
}

// Whether a copy that was once complete is given up though its node is there with its data, the
// partition is not whole, and no loss is counted.
bool erases_an_intact_copy(const PartitionMap& from, const PartitionMap& to, PartitionId id) {
  if (may_be_counted_lost(from, to, id) || is_whole(to, to.partitions[id])) return false;
  const std::map<NodeId, Term> after = holders_of(to, id);
  const auto is_erased = [&](const auto& copy) {
    const Member& member = from.members[copy.member];
    const auto index = to.find(member.id);
    // A single partition gives up a member that stays down.
    return index && to.members[*index].incarnation == member.incarnation &&
           (to.members[*index].up || member.up || !is_single(id)) && !after.contains(member.id);
  };
  const Partition& old = from.partitions[id];
  for (const Layer& layer : old.dormant) {
    for (const Copy& holder : layer) {
      if (!holder.sparse && is_erased(holder)) return true;
    }
  }
  return std::ranges::any_of(old.fallback.old_copies, [&](const OldCopy& copy) {
    return copy.has_claim() && is_erased(copy);
  });
}

// Whether an operator, an empty machine, a snapshot or damage may have ended the node's copies.
bool may_have_lost_its_data(const PartitionMap& from, const PartitionMap& to, NodeId node) {
  const auto was = from.find(node);
  const auto is = to.find(node);
  if (!is) return std::ranges::count(to.absentees, node, &Absentee::id) == 0;
  return !was || from.members[*was].incarnation != to.members[*is].incarnation;
}

// A single partition loses values for good only with the data of a node that had some of it, or
// when its record of removals is full. Any other copy that it goes on without stays as an absent
// one.
const char* fault_in_only_copies(const PartitionMap& from, const PartitionMap& to, PartitionId id) {
  const Partition& old = from.partitions[id];
  const Partition& partition = to.partitions[id];
  std::map<NodeId, Term> before = holders_of(from, id);
  std::map<NodeId, Term> after = holders_of(to, id);
  for (const AbsentCopy& copy : old.absent) before[copy.node] = copy.since;
  for (const AbsentCopy& copy : partition.absent) {
    if (!after.emplace(copy.node, copy.since).second) return "an absent copy's node has another";
  }
  const auto is_lost = [&](const auto& holder) {
    return may_have_lost_its_data(from, to, holder.first);
  };
  if (std::ranges::any_of(before, is_lost) || (old.no_room && old.dormant.empty())) return nullptr;
  if (partition.lost_in != old.lost_in) return "values were lost, though every holder has its data";
  const auto stays = [&](NodeId node) {
    return after.contains(node) && after.at(node) == before.at(node);
  };
  if (!std::ranges::all_of(old.absent, stays, &AbsentCopy::node))
    return "an absent copy was erased";
  for (const Layer& layer : old.dormant) {
    const auto node_of = [&](const Copy& holder) { return from.members[holder.member].id; };
    const bool was_merged =
        &layer == old.dormant.data() && !old.chain.empty() && old.fallback.merging != 0;
    if (!layer.empty() && !was_merged && std::ranges::none_of(layer, stays, node_of))
      return "a layer was erased, though its node has its data";
  }
  return nullptr;
}

// For a partition that had no chain, and now has one.
const char* fault_in_reopening(const PartitionMap& from, const PartitionMap& to, PartitionId id) {
  const Partition& old = from.partitions[id];
  const Partition& partition = to.partitions[id];
  if (!old.chain.empty() || partition.chain.empty()) return nullptr;
  const Copy& head = partition.chain[0];
  if (head.since == partition.term && !partition.dormant.empty()) {
    if (old.fallback.had_fresh_copies && !old.single)
      return "a second chain of fresh copies was started";
    return is_outnumbered(to) ? "fresh copies were started with most members down" : nullptr;
  }
  // A joiner of a chain that stopped later had no part in this layer.
  const auto is_absent = [&](const auto& copy) {
    const auto index = to.find(from.members[copy.member].id);
    if (index && is_single(id) && !has_data(partition, *index)) return false;  // It was given up.
    return index && !to.members[*index].up && copy.stopped_in != 0 &&
           std::ranges::any_of(old.dormant[0], [&](const Copy& holder) {
             return copy.stopped_in <= holder.stopped_in;
           });
  };
  const auto awaits = [&](const auto& copies) { return std::ranges::any_of(copies, is_absent); };
  const auto is_uncompared = [](const Layer& layer) {
    return std::ranges::count(layer, 0U, &Copy::stopped_in) == 0;
  };
  if (partition.dormant.empty() && head.since != partition.term && old.dormant.size() == 1 &&
      is_uncompared(old.dormant[0]) && (awaits(old.dormant[0]) || awaits(old.fallback.old_copies)))
    return "it reopened without a member of its last chain";
  return nullptr;
}

// What a fallback may revive: any holder, as it was.
std::vector<Place> as_layers(const PartitionMap& map, PartitionId id) {
  std::vector<Place> places;
  for (const auto& [holder, since] : holders_of(map, id))
    places.push_back({1, holder, 0, since, false});
  return places;
}

const char* fault_in_step(const PartitionMap& from, const PartitionMap& to, PartitionId id,
                          std::span<const Presence> nodes) {
  const Partition& partition = to.partitions[id];
  const std::vector<Place> after = places_of(to, id);
  if (const char* fault = fault_in(partition, after)) return fault;
  if (id >= from.partition_count()) return nullptr;
  if (const char* fault = fault_in_reopening(from, to, id)) return fault;
  if (const char* fault = is_single(id) ? fault_in_only_copies(from, to, id) : nullptr)
    return fault;
  if (erases_too_soon(from, to, id, nodes) || erases_an_intact_copy(from, to, id))
    return "a copy was given up before the partition was whole";
  const std::vector<Place> before = places_of(from, id);
  const Partition& old = from.partitions[id];
  if (old.handover && partition.term == old.term && !partition.handover) {
    return "a handover ended within its term";
  }
  if (partition.term == old.term) return before == after ? nullptr : "it changed within a term";
  if (partition.term < old.term) return "its term fell";
  if (partition.term != old.term + 1 && from.hashing == to.hashing)
    return "its term did not rise by one";
  if (old.handover &&
      std::is_permutation(before.begin(), before.end(), after.begin(), after.end())) {
    return nullptr;
  }
  for (size_t i = 0; i < old.chain.size(); ++i) {
    const auto stays = [&](const Place& was) {
      return was.layer == 0 && std::ranges::any_of(after, [&](const Place& place) {
               return place.layer == 0 && place.id == was.id && place.since == was.since;
             });
    };
    // It still takes writes, so a copy that stays must be there to refuse them.
    const auto has_departed = [&](const Presence& node) {
      return node.evidence.departing && node.member.incarnation == before[i].incarnation &&
             std::ranges::any_of(before, stays);
    };
    if (!stays(before[i]) && old.chain[i].state == CopyState::kInSync &&
        from.members[old.chain[i].member].up && std::ranges::none_of(nodes, has_departed)) {
      return "a copy that was answering reads left the chain";
    }
  }
  // A fallback or an operator may revive any holder, if no copy is left in the chain.
  const bool fell_back =
      partition.fallback.margin < old.fallback.margin || may_be_counted_lost(from, to, id) ||
      std::ranges::any_of(from.members, [&](const Member& member) {
        const auto had_it = [&](const Machine& lost) { return is_one_loss(old, lost, member); };
        return (!to.find(member.id) && std::ranges::any_of(old.fallback.lost, had_it)) ||
               was_an_unused_stand_in(from, to, id, member.id, nodes);
      });
  if (fell_back && fault_in_arrivals(as_layers(from, id), after, partition.term) == nullptr)
    return nullptr;
  return fault_in_arrivals(before, after, partition.term);
}

// One that was put back lacks the last edits, or the last such map, if no node had adopted them.
// Two that were put back in turn may be any number of epochs apart.
bool is_put_back_over(const PartitionMap& from, const PartitionMap& to) {
  const auto was_put_back = [](const PartitionMap& map) {
    return map.epoch > kRecoveryGap && last_put_back(map.lineage) == map.epoch;
  };
  return was_put_back(to) && (to.epoch <= from.epoch || to.epoch > from.epoch + kRecoveryGap / 2 ||
                              (was_put_back(from) && !includes(to.lineage, from.lineage)));
}

}  // namespace

Result<> check_step(const PartitionMap& from, const PartitionMap& to,
                    std::span<const Presence> nodes) {
  if (well_formed(to) && is_put_back_over(from, to)) return {};
  if (!well_formed(to) || to.epoch != from.epoch + 1) {
    return fail(Errc::kInvalidArgument, "epoch {} is malformed", to.epoch);
  }
  const bool same_members = from.members == to.members;
  for (PartitionId id = 0; id < to.partition_count(); ++id) {
    if (same_members && id < from.partition_count() && from.partitions[id] == to.partitions[id])
      continue;
    if (const char* fault = fault_in_step(from, to, id, nodes)) {
      return fail(Errc::kInvalidArgument, "epoch {}, partition {}: {}", to.epoch, id, fault);
    }
  }
  return {};
}

bool is_whole(const PartitionMap& map) {
  const Spread limit = Machines(map).limit();
  const auto whole = [&](const Partition& partition) {
    return partition.dormant.empty() && !has_returned_copies(map, partition) &&
           partition.chain.size() == map.copies_of(partition) &&
           count_apart(map, partition.chain, limit, std::not_fn(is_joining)) ==
               map.copies_of(partition) &&
           std::all_of(partition.chain.begin(), partition.chain.end(), [&](const Copy& copy) {
             return copy.state == CopyState::kInSync && map.members[copy.member].up;
           });
  };
  return !map.partitions.empty() &&
         std::all_of(map.partitions.begin(), map.partitions.end(), whole);
}

}  // namespace leasehold::control
