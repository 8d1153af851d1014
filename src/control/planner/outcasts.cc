// Members that are running, but hold up writes: they cannot reach their peers, or keep stalling.
// Such a member is shunned. It is marked down, and leaves and returns as after a restart.
#include <set>

#include "base/probe.h"
#include "control/planner/draft.h"
#include "control/planner/machines.h"

namespace leasehold::control {
namespace {

constexpr size_t kMembersForEachOutcast = 20;

// What the members say of one, and it of them.
struct Score {
  std::set<MemberIndex> parties;  // Those that it does not reach, or that do not reach it.
  int accusations = 0;
  int suspects = 0;         // Running members that do not answer its pings.
  bool in_dispute = false;  // There is a complaint by or about it.
  bool overdue = false;     // One has lasted kComplaintWait.

  std::pair<size_t, int> rank() const { return {parties.size(), accusations}; }
};

// Only unanswered writes are a reason to act. Unanswered pings show which end is at fault, however
// few the writes are.
std::vector<Score> score_members(const Draft& draft) {
  const PartitionMap& map = draft.map;
  std::vector<Score> scores(map.members.size());
  const auto accuse = [&](MemberIndex from, MemberIndex about) {
    scores[from].parties.insert(about);
    scores[about].parties.insert(from);
    ++scores[about].accusations;
  };
  for (size_t from = 0; from < map.members.size(); ++from) {
    const Presence* node = draft.presence(map.members[from]);
    if (node == nullptr || !map.members[from].up) continue;
    for (const NodeId id : node->suspects) {
      const auto about = map.find(id);
      if (!about || !map.members[*about].up || draft.running(id) == nullptr) continue;
      accuse(from, *about);
      ++scores[from].suspects;
    }
    for (const NodeId id : node->report.unreachable) {
      const auto about = map.find(id);
      if (!about || !map.members[*about].up) continue;
      accuse(from, *about);
      const Duration age = draft.timers.age(Timers::Kind::kComplaint, node->member.id, id);
      for (Score* score : {&scores[from], &scores[*about]}) {
        score->overdue |= age >= kComplaintWait;
        score->in_dispute = true;
      }
    }
  }
  return scores;
}

// If one member is plainly at fault, there is no need to wait and see who else is dying. A busy
// one is waited for: its own pings are answered.
std::optional<MemberIndex> find_cut_off(const Draft& draft) {
  const std::vector<Score> scores = score_members(draft);
  const auto worst = std::ranges::max_element(
      scores, {}, [](const Score& score) { return std::pair(score.in_dispute, score.rank()); });
  if (worst == scores.end()) return std::nullopt;
  const bool plain =
      worst->in_dispute && worst->accusations > 0 && worst->suspects >= 2 &&
      std::ranges::all_of(scores, [&](const Score& other) {
        return &other == &*worst || 2 * other.parties.size() <= worst->parties.size();
      });
  if (!worst->overdue && !plain) return std::nullopt;
  return worst - scores.begin();
}

Pace pace_of(const Draft& draft, const Member& member) {
  const Presence* node = draft.presence(member);
  return node != nullptr ? node->pace : Pace::kUneven;
}

bool stands_out_as_slow(const Draft& draft, const Member& member) {
  if (pace_of(draft, member) != Pace::kStalling) return false;
  size_t others = 0;
  size_t steady = 0;
  for (const Member& other : draft.map.members) {
    if (!other.up || other.id == member.id) continue;
    ++others;
    steady += pace_of(draft, other) == Pace::kSteady ? 1 : 0;
  }
  return 3 * steady >= 2 * others;
}

// Whether the other members that are up are enough to take writes.
bool leaves_enough(const PartitionMap& map, MemberIndex member) {
  const Machines machines(map);
  return machines.places(machines.limit(), [&](const Member& other) {
    return other.up && other.id != map.members[member].id;
  }) >= map.copies;
}

bool is_better_left_out(const Draft& draft, MemberIndex member) {
  return stands_out_as_slow(draft, draft.map.members[member]) && can_be_spared(draft.map, member);
}

std::optional<MemberIndex> find_staller(const Draft& draft) {
  const std::vector<Member>& members = draft.map.members;
  const size_t out = std::ranges::count_if(members, [&](const Member& member) {
    return member.shunned && draft.presence(member) != nullptr;
  });
  if (out >= most_outcasts(draft.map)) return std::nullopt;
  for (size_t i = 0; i < members.size(); ++i) {
    if (!members[i].up || !is_better_left_out(draft, i)) continue;
    LH_PROBE("control.staller_found");
    return i;
  }
  return std::nullopt;
}

}  // namespace

bool can_be_spared(const PartitionMap& map, MemberIndex member) {
  const auto serves = [&](const Copy& copy) {
    return copy.member != member && map.members[copy.member].up && copy.state == CopyState::kInSync;
  };
  return leaves_enough(map, member) &&
         std::ranges::all_of(map.partitions, [&](const Partition& partition) {
           return !holds(partition, member) ||
                  (partition.dormant.empty() && std::ranges::any_of(partition.chain, serves));
         });
}

size_t most_outcasts(const PartitionMap& map) {
  return std::max<size_t>(map.members.size() / kMembersForEachOutcast, 1);
}

void shun_worst(Draft& draft) {
  std::optional<MemberIndex> worst = find_cut_off(draft);
  if (!worst) worst = find_staller(draft);
  // With no node to spare, shunning one would not let writes go on.
  if (!worst || !leaves_enough(draft.map, *worst)) return;
  LH_PROBE("control.shunned");
  Member& member = draft.map.members[*worst];
  draft.set_up(member, false);
  member.shunned = true;
  count_failure(member.shuns);
}

bool may_end_shunning(const Draft& draft, MemberIndex index) {
  const Member& member = draft.map.members[index];
  return draft.presence(member)->reconnected == member.changed &&
         draft.time_in_state(member) >=
             std::min(back_off(kFirstShunWait, member.shuns), kLongestShunWait) &&
         !is_better_left_out(draft, index);
}

}  // namespace leasehold::control
