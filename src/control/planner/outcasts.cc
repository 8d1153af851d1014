// Members that are running, but hold up writes: they cannot reach their peers, keep stalling, or
// are far slower than the rest. Such a member is shunned. It is marked down, and leaves and returns
// as after a restart.
#include "base/probe.h"
#include "control/planner/judge.h"
#include "control/planner/machines.h"

namespace leasehold::control {
namespace {

constexpr size_t kMembersForEachOutcast = 20;

bool is_stalling(const Draft& draft, const Member& member) {
  const Presence* node = draft.presence(member);
  return node != nullptr && node->pace == Pace::kStalling;
}

bool is_better_left_out(const Draft& draft, const Judge& judge, MemberIndex member) {
  const Member& listed = draft.map.members[member];
  return (listed.slow.stage == Slowness::Stage::kOut ||
          (is_stalling(draft, listed) && judge.counts_against(lateness_at(Pace::kStalling)))) &&
         can_be_spared(draft.map, member);
}

std::optional<MemberIndex> find_staller(const Draft& draft, const Judge& judge) {
  const std::vector<Member>& members = draft.map.members;
  const size_t out = std::ranges::count_if(
      members, [&](const Member& member) { return member.shunned && is_stalling(draft, member); });
  if (!may_shun_another(draft) || out >= most_at_fault(draft.map)) return std::nullopt;
  for (size_t i = 0; i < members.size(); ++i) {
    if (!members[i].up || !is_better_left_out(draft, judge, i)) continue;
    LH_PROBE("control.staller_found");
    return i;
  }
  return std::nullopt;
}

bool has_served_its_wait(const Draft& draft, const Member& member) {
  return draft.time_in_state(member) >=
         std::min(back_off(kFirstShunWait, member.shuns), kLongestShunWait);
}

// Its own copies would not be given back to it across such a link.
bool is_missed(const Draft& draft, const Member& member) {
  const auto misses = [&](const Member& from, const Member& to) {
    const Presence* node = draft.presence(from);
    return node != nullptr && std::ranges::count(node->survey.missed, to.id) > 0;
  };
  return std::ranges::any_of(draft.map.members, [&](const Member& other) {
    return other.up && (misses(other, member) || misses(member, other));
  });
}

// They return in the edit that takes their opponent out. Otherwise too few would be up for fresh
// copies when its chains stop.
void recall_those_needed(Draft& draft) {
  PartitionMap& map = draft.map;
  if (can_take_writes(map, [&](MemberIndex each) { return map.members[each].up; })) return;
  const auto is_up = [&](NodeId id) { return map.find(id) && map.members[*map.find(id)].up; };
  for (Member& member : map.members) {
    const Presence* node = draft.presence(member);
    if (member.changed != map.epoch && node != nullptr &&
        std::ranges::none_of(node->survey.missed, is_up))
      member.shunned = false;
  }
}

}  // namespace

bool can_take_writes(const PartitionMap& map, absl::FunctionRef<bool(MemberIndex)> test) {
  const Machines machines(map);
  return machines.places(machines.limit(), [&](const Member& member) {
    return test(&member - map.members.data());
  }) >= map.copies;
}

bool can_be_spared(const PartitionMap& map, MemberIndex member) {
  const auto serves = [&](const Copy& copy) {
    return copy.member != member && map.members[copy.member].up && copy.state == CopyState::kInSync;
  };
  const auto stays = [&](MemberIndex other) { return other != member && map.members[other].up; };
  return can_take_writes(map, stays) &&
         std::ranges::all_of(map.ordinary(), [&](const Partition& partition) {
           return !holds(partition, member) ||
                  (partition.dormant.empty() && std::ranges::any_of(partition.chain, serves));
         });
}

size_t most_outcasts(const PartitionMap& map) {
  return std::max<size_t>(map.members.size() / kMembersForEachOutcast, 1);
}

bool may_shun_another(const Draft& draft) {
  const size_t out = std::ranges::count_if(draft.map.members, [&](const Member& member) {
    return member.shunned && draft.presence(member) != nullptr;
  });
  return out < most_outcasts(draft.map);
}

void shun(Draft& draft, MemberIndex index) {
  LH_PROBE("control.shunned");
  Member& member = draft.map.members[index];
  draft.set_up(member, false);
  member.shunned = true;
  count_failure(member.shuns);
  recall_those_needed(draft);
}

void shun_worst(Draft& draft, const Judge& judge) {
  auto [worst, returning] = remedy_cuts(draft, judge);
  for (const MemberIndex index : returning) {
    Member& member = draft.map.members[index];
    if (!has_served_its_wait(draft, member) || is_better_left_out(draft, judge, index)) continue;
    LH_PROBE("control.recalled_in_a_cut");
    member.shunned = false;
  }
  if (!worst) worst = find_staller(draft, judge);
  if (worst) shun(draft, *worst);
}

bool may_end_shunning(const Draft& draft, MemberIndex index) {
  const Member& member = draft.map.members[index];
  return draft.presence(member)->reconnected == member.changed &&
         has_served_its_wait(draft, member) && !is_missed(draft, member) &&
         !is_better_left_out(draft, Judge(draft), index);
}

}  // namespace leasehold::control
