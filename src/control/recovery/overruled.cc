// Invariant: a partition is taken up only if the map has it at rest on an overruled voter whose
// copy has every write of theirs. The holders of a layer are compared before it is used, so what
// that one has taken meanwhile prevails.
#include "control/recovery/overruled.h"

#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

bool has_whole_copy(const std::vector<Copy>& copies, MemberIndex member) {
  return std::ranges::any_of(copies, [member](const Copy& copy) {
    return copy.member == member && !is_joining(copy) && !copy.sparse;
  });
}

// Which of a Custody's lists, if any.
using List = std::vector<PartitionId> Custody::*;

List list_for(const Partition& partition, MemberIndex member, bool has_taken_any) {
  if (partition.dormant.empty() && has_whole_copy(partition.chain, member)) return &Custody::whole;
  if (partition.dormant.size() == 1 && has_whole_copy(partition.dormant[0], member)) {
    if (partition.chain.empty()) return &Custody::whole;
    if (partition.chain[0].sparse) return &Custody::beneath;
  }
  const OldCopy* old = partition.fallback.find(member);
  if (old != nullptr && old->has_claim()) return &Custody::outdated;
  if (has_taken_any) return &Custody::partial;
  const auto copy = std::ranges::find(partition.chain, member, &Copy::member);
  return copy != partition.chain.end() && !is_joining(*copy) ? &Custody::unused : nullptr;
}

struct OverruledVoter {
  const Presence* node = nullptr;
  std::optional<MemberIndex> member;  // In the map that is put back, if its segment is that one's.
  bool is_undone = false;

  bool lists(List list, PartitionId id) const {
    return std::ranges::binary_search(node->vote.custody.*list, id);
  }
  bool has_had_all(PartitionId id) const {
    return lists(&Custody::whole, id) || lists(&Custody::outdated, id) ||
           lists(&Custody::beneath, id);
  }
  bool has_any(PartitionId id) const { return has_had_all(id) || lists(&Custody::partial, id); }
  bool rests_in(const Partition& partition) const {
    return member && partition.dormant.size() == 1 && has_whole_copy(partition.dormant[0], *member);
  }
};

// Whether the map's own chain, if it has one, is of fresh copies that have taken nothing.
bool is_untouched(const PartitionMap& map, PartitionId id,
                  const std::vector<const Presence*>& followers) {
  const std::vector<Copy>& chain = map.partitions[id].chain;
  const auto is_unused = [&](const Copy& copy) {
    const Member& member = map.members[copy.member];
    return copy.sparse && !is_joining(copy) &&
           std::ranges::any_of(followers, [&](const Presence* node) {
             return node->member.id == member.id &&
                    (node->member.incarnation == member.incarnation ||
                     node->ancestry.continues(member)) &&
                    std::ranges::binary_search(node->vote.custody.unused, id);
           });
  };
  return chain.empty() ||
         (map.partitions[id].fallback.merging == 0 && std::ranges::any_of(chain, is_unused));
}

bool take_up_partition(Partition& partition, PartitionId id,
                       const std::vector<OverruledVoter>& voters) {
  std::vector<const Vote*> given_up;  // The layer is going to have none of what these have.
  for (const OverruledVoter& voter : voters) {
    if (voter.rests_in(partition) ? !voter.has_had_all(id) : voter.has_any(id))
      given_up.push_back(&voter.node->vote);
  }
  const auto is_unused = [id](const auto& voter) { return voter.lists(&Custody::unused, id); };
  const bool nothing_is_above = given_up.empty() && std::ranges::any_of(voters, is_unused);
  const auto is_whole = [&](const OverruledVoter& voter) {
    return voter.lists(&Custody::whole, id) ||
           (voter.lists(&Custody::beneath, id) && nothing_is_above);
  };
  // Its own map may be older than those under which the others took writes.
  const auto has_every_write = [&](const OverruledVoter& voter) {
    return voter.rests_in(partition) && is_whole(voter) &&
           std::ranges::all_of(given_up, [&](const Vote* other) {
             return includes(voter.node->vote.lineage, other->changed);
           });
  };
  if (std::ranges::none_of(voters, has_every_write)) return false;
  for (const OverruledVoter& voter : voters) {
    if (!voter.rests_in(partition) || is_whole(voter)) continue;
    Layer& layer = partition.dormant[0];
    const auto holder = std::ranges::find(layer, *voter.member, &Copy::member);
    if (voter.has_had_all(id)) set_aside(partition, *holder);
    layer.erase(holder);
  }
  if (!given_up.empty()) {  // Some writes may now be on one copy, so no merge is sure to be right.
    partition.fallback.margin = 0;
    partition.fallback.lost.clear();
  }
  return true;
}

}  // namespace

Custody custody_of(const PartitionMap& map, NodeId node,
                   absl::FunctionRef<bool(PartitionId)> has_taken_any) {
  const auto member = map.find(node);
  Custody custody;
  for (PartitionId id = 0; member && id < map.partition_count(); ++id) {
    if (!has_data(map.partitions[id], *member)) continue;
    if (const List list = list_for(map.partitions[id], *member, has_taken_any(id)))
      (custody.*list).push_back(id);
  }
  return custody;
}

std::vector<const Presence*> take_up_copies(PartitionMap& map,
                                            const std::vector<const Presence*>& followers,
                                            const std::vector<const Presence*>& overruled) {
  std::vector<OverruledVoter> voters;
  for (const Presence* node : overruled) {
    const auto member = map.find(node->member.id);
    const bool continues = member && node->ancestry.continues(map.members[*member]);
    voters.push_back({node, continues ? member : std::nullopt});
  }
  for (size_t id = 0; id < map.partitions.size(); ++id) {
    Partition& partition = map.partitions[id];
    // The oldest layer may have versions of the other map's terms.
    if (Fallback& fallback = partition.fallback;
        fallback.layered_in != 0 && fallback.merging == 0 &&
        std::ranges::any_of(voters, [&](const auto& voter) { return voter.rests_in(partition); }))
      fallback.layered_in = partition.term;
    if (is_untouched(map, id, followers) && take_up_partition(partition, id, voters)) continue;
    for (OverruledVoter& voter : voters)
      voter.is_undone |= voter.has_any(id) || (voter.member && has_data(partition, *voter.member));
  }
  std::vector<const Presence*> undone;
  for (const OverruledVoter& voter : voters) {
    if (voter.is_undone && !includes(map.lineage, voter.node->vote.changed))
      undone.push_back(voter.node);
  }
  return undone;
}

bool take_up_jobs(PartitionMap& map, const std::vector<const Presence*>& overruled) {
  bool all_stand = true;
  for (auto voter = overruled.begin(); voter != overruled.end(); ++voter) {
    const Vote& vote = (*voter)->vote;
    // Each way is taken up once, from its newest map.
    const auto is_as_new = [&](const Presence* other) {
      return includes(other->vote.lineage, vote.lineage);
    };
    const auto is_newer = [&](const Presence* other) {
      return is_as_new(other) && epoch_of(other->vote.lineage) > epoch_of(vote.lineage);
    };
    if (std::any_of(overruled.begin(), voter, is_as_new) ||
        std::any_of(voter, overruled.end(), is_newer))
      continue;
    all_stand &= merge_jobs(map.jobs, vote.jobs, fork_of(map.lineage, vote.lineage), map.epoch);
  }
  return all_stand;
}

}  // namespace leasehold::control
