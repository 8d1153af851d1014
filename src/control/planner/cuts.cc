// Chooses whom to take out when running members cannot reach each other.
//
// All their reports make one graph of cut links, which includes the members that are out already.
// From it comes a small set of members without which no cut link is left. One of those goes out if
// a write waits for one of its links, or if it keeps out a member that is not in the set. So a
// choice that more evidence proves wrong is undone.
//
// A member with a last complete copy stays, and the other ends of its links go if they are few. It
// goes only if they are many, and its partner was taken out in its place.
//
// Members of the set that are cut from most others, and have all the complete copies of a partition
// between them, stay together. Any of them that is out returns, and so does a member that is cut
// only from those that stay. Chains go round the cut links that are left: see detours.cc.
//
// While the cluster is overloaded, late answers look like cuts. A member then goes only once writes
// have waited as long as the Judge asks, and at first only a few go that may merely be busy.
#include <set>

#include "control/planner/judge.h"
#include "control/planner/sponsors.h"

namespace leasehold::control {
namespace {

constexpr Duration kLongestForTheBusy = 4 * kLongestPatience;

enum class Urgency : uint8_t { kPingsFail, kWritesWait, kOverdue };
enum class LastCopy : uint8_t { kNone, kAsItsPartnerIsOut, kOnly };

struct Links {
  std::map<MemberIndex, Urgency> cut;  // In either direction.
  Duration waited{0};                  // The age of the oldest complaint about any of them.
  int accusations = 0;
  int suspects = 0;  // Running members that its failure detector has challenged.

  Urgency urgency() const {
    Urgency highest = Urgency::kPingsFail;
    for (const auto& [other, each] : cut) highest = std::max(highest, each);
    return highest;
  }
};

class Cuts {
 public:
  Cuts(const Draft& draft, Judge judge)
      : draft_(draft), map_(draft.map), judge_(std::move(judge)), all_(map_.members.size()) {
    for (size_t i = 0; i < all_.size(); ++i) {
      if (takes_part(i)) hear(i, *draft.presence(map_.members[i]));
    }
    left_ = all_;
    if (!secrets_differ(draft)) find_islanders();
  }

  std::optional<MemberIndex> next_to_go() {
    for (size_t i = 0; i < all_.size(); ++i) {
      if (!all_[i].cut.empty() && map_.members[i].up) last_copies_[i] = last_copy_on(i);
    }
    for (const MemberIndex member : spared_ = islanders_) drop_links(member);
    for (const auto& [member, kind] : last_copies_) {
      if (kind != LastCopy::kNone && !islanders_.contains(member)) spare(member, kind);
    }
    choose_the_rest();
    for (const auto& [member, urgency] : chosen_) {
      if (urgency != Urgency::kPingsFail && may_be_busy(member))
        judge_.note(member, all_[member].waited);
    }
    for (const auto& [member, urgency] : chosen_) {
      if (!map_.members[member].up || is_excused(member)) continue;
      const bool is_due = urgency == Urgency::kOverdue || has_been_in_the_way(member) ||
                          (urgency == Urgency::kWritesWait && is_plainly_at_fault(member));
      const auto stays = [&, goes = member](MemberIndex other) {
        return other != goes && (map_.members[other].up || is_to_return(other));
      };
      if (is_due && can_take_writes(map_, stays) && !awaits_a_companion(member)) return member;
      if (urgency == Urgency::kWritesWait) break;
    }
    return std::nullopt;
  }

  // Call after next_to_go().
  std::vector<MemberIndex> to_recall() const {
    std::vector<MemberIndex> out;
    if (secrets_differ(draft_)) return out;
    for (size_t i = 0; i < all_.size(); ++i) {
      if (!map_.members[i].up && (islanders_.contains(i) || is_cut_only_from_spared(i)))
        out.push_back(i);
    }
    return out;
  }

 private:
  using Choice = std::pair<MemberIndex, Urgency>;

  bool takes_part(MemberIndex index) const {
    const Member& member = map_.members[index];
    return (member.up || member.shunned) && draft_.presence(member) != nullptr;
  }

  void accuse(MemberIndex from, MemberIndex about, Urgency urgency) {
    Urgency& link = all_[from].cut[about];
    all_[about].cut[from] = link = std::max(link, urgency);
    ++all_[about].accusations;
  }

  void hear(MemberIndex from, const Presence& node) {
    std::set<NodeId> missed(node.survey.missed.begin(), node.survey.missed.end());
    missed.insert(node.suspects.begin(), node.suspects.end());
    for (const NodeId id : missed) {
      const auto about = map_.find(id);
      if (!about || !takes_part(*about)) continue;
      accuse(from, *about, Urgency::kPingsFail);
      all_[from].suspects += std::ranges::count(node.suspects, id) > 0 ? 1 : 0;
    }
    for (const NodeId id : node.report.unreachable) {
      const auto about = map_.find(id);
      if (!map_.members[from].up || !about || !map_.members[*about].up ||
          only_passes_on(from, *about))
        continue;
      const Duration age = draft_.timers.age(Timers::Kind::kComplaint, node.member.id, id);
      accuse(from, *about, age >= kComplaintWait ? Urgency::kOverdue : Urgency::kWritesWait);
      for (const MemberIndex end : {from, *about})
        all_[end].waited = std::max(all_[end].waited, age);
    }
  }

  // Whether `middle` is itself waiting for the next copy of a chain in which it follows `from`.
  bool only_passes_on(MemberIndex from, MemberIndex middle) const {
    const Presence* node = draft_.presence(map_.members[middle]);
    const std::vector<NodeId>& missed = draft_.presence(map_.members[from])->survey.missed;
    if (node == nullptr || node->report.unreachable.empty() ||
        std::ranges::count(missed, node->member.id) > 0)
      return false;
    // One that complains in turn is no end of the wait, or a ring of them would excuse each other.
    const auto holds_it_up = [&](const Member& next) {
      const Presence* last = draft_.presence(next);
      return std::ranges::count(node->report.unreachable, next.id) > 0 &&
             (last == nullptr || last->report.unreachable.empty() ||
              std::ranges::count(node->survey.missed, next.id) > 0);
    };
    return std::ranges::any_of(map_.ordinary(), [&](const Partition& partition) {
      const std::vector<Copy>& chain = partition.chain;
      const auto at = std::ranges::find(chain, from, &Copy::member);
      return chain.end() - at > 2 && at[1].member == middle &&
             holds_it_up(map_.members[at[2].member]);
    });
  }

  LastCopy last_copy_on(MemberIndex member) const {
    const auto is_last_of = [&](const std::vector<Copy>& copies) {
      return holds(copies, member) && std::ranges::all_of(copies, [&](const Copy& copy) {
               return (copy.member == member) == (draft_.is_up(copy) && !is_joining(copy));
             });
    };
    // One that is out as slow misses pings too, and would not return in its place.
    const auto is_out_for_it = [&](const auto& copy) {
      const Member& partner = map_.members[copy.member];
      return partner.shunned && all_[member].cut.contains(copy.member) &&
             !partner.slow.is_held_back() && takes_part(copy.member) &&
             draft_.presence(partner)->pace != Pace::kStalling;
    };
    LastCopy kind = LastCopy::kNone;
    for (const Partition& each : map_.ordinary()) {
      if (!is_last_of(each.chain) && std::ranges::none_of(each.dormant, is_last_of)) continue;
      if (std::ranges::none_of(each.chain, is_out_for_it) &&
          std::ranges::none_of(each.fallback.old_copies, is_out_for_it))
        return LastCopy::kOnly;
      kind = LastCopy::kAsItsPartnerIsOut;
    }
    return kind;
  }

  // Those that would go if no copy mattered, and are cut from most of the rest.
  std::set<MemberIndex> far_side() {
    choose_the_rest();
    std::set<MemberIndex> side;
    for (const auto& [member, urgency] : std::exchange(chosen_, {})) side.insert(member);
    left_ = all_;
    size_t rest = 0;
    for (size_t i = 0; i < all_.size(); ++i) rest += takes_part(i) && !side.contains(i) ? 1 : 0;
    std::erase_if(side, [&](MemberIndex member) { return 2 * all_[member].cut.size() <= rest; });
    return side;
  }

  // Those that are to hold the partition on that side, if they are enough and it has no complete
  // copy elsewhere.
  std::vector<MemberIndex> island_of(const Partition& partition,
                                     const std::set<MemberIndex>& side) const {
    std::vector<MemberIndex> island;
    const auto admit = [&](MemberIndex member) {
      const auto is_apart = [&](MemberIndex other) {
        return other == member || all_[member].cut.contains(other);
      };
      if (!side.contains(member) || std::ranges::any_of(island, is_apart)) return false;
      island.push_back(member);
      return true;
    };
    for (const Copy& copy : partition.chain) {
      if (draft_.is_up(copy) && !is_joining(copy) && !admit(copy.member)) return {};
    }
    if (island.empty()) return {};
    for (const OldCopy& old : partition.fallback.old_copies) {
      if (old.has_claim()) admit(old.member);
    }
    return island.size() >= map_.copies ? island : std::vector<MemberIndex>{};
  }

  void find_islanders() {
    const std::set<MemberIndex> side = far_side();
    if (side.size() < map_.copies) return;
    for (const Partition& partition : map_.ordinary()) {
      for (const MemberIndex member : island_of(partition, side)) islanders_.insert(member);
    }
  }

  void drop_links(MemberIndex member) {
    for (const auto& [other, urgency] : std::exchange(left_[member].cut, {}))
      left_[other].cut.erase(member);
  }

  void choose(MemberIndex member) {
    chosen_.emplace_back(member, left_[member].urgency());
    drop_links(member);
  }

  void spare(MemberIndex member, LastCopy kind) {
    const std::map<MemberIndex, Urgency>& ends = all_[member].cut;
    const bool are_few = ends.size() <= std::max<size_t>(most_outcasts(map_), 2) &&
                         can_take_writes(map_, [&](MemberIndex each) {
                           return takes_part(each) && !ends.contains(each);
                         });
    if (!are_few && kind == LastCopy::kAsItsPartnerIsOut) return;
    for (const auto& [other, urgency] : ends) {
      const bool may_go = !map_.members[other].up || last_copies_.at(other) == LastCopy::kNone;
      if (are_few && may_go && left_[member].cut.contains(other)) choose(other);
    }
    spared_.insert(member);
    if (!are_few) drop_links(member);
  }

  // The member with most cut links goes first.
  void choose_the_rest() {
    for (;;) {
      std::optional<MemberIndex> worst;
      const auto rank = [&](MemberIndex member) {
        return std::tuple(left_[member].cut.size(), map_.members[member].shunned,
                          left_[member].accusations);
      };
      for (size_t i = 0; i < left_.size(); ++i) {
        if (left_[i].cut.empty() || spared_.contains(i)) continue;
        if (!worst || rank(i) > rank(*worst)) worst = i;
      }
      if (!worst) return;
      choose(*worst);
    }
  }

  bool is_to_return(MemberIndex member) const {
    return map_.members[member].shunned && takes_part(member) && !islanders_.contains(member) &&
           std::ranges::count(chosen_, member, &Choice::first) == 0;
  }

  bool is_cut_only_from_spared(MemberIndex member) const {
    bool found = false;
    for (const auto& [other, urgency] : all_[member].cut) {
      if (!map_.members[other].up) continue;
      if (!spared_.contains(other)) return false;
      found = true;
    }
    return found && is_to_return(member);
  }

  // One that is missed across the same cut is challenged, and says nothing until it has registered
  // again or is down.
  bool awaits_a_companion(MemberIndex member) const {
    return std::ranges::any_of(map_.members, [&](const Member& other) {
      return other.up && draft_.presence(other) == nullptr &&
             std::ranges::any_of(all_[member].cut, [&](const auto& link) {
               const Presence* node = draft_.presence(map_.members[link.first]);
               return node != nullptr && std::ranges::count(node->survey.missed, other.id) > 0;
             });
    });
  }

  // A busy member's own pings are answered.
  bool may_be_busy(MemberIndex member) const {
    return all_[member].suspects == 0 && !is_unheard(draft_, map_.members[member]);
  }

  bool is_excused(MemberIndex member) const {
    if (!judge_.is_overloaded()) return false;
    const Duration waited = all_[member].waited;
    return !judge_.counts_against(std::max(waited, judge_.lateness_of(member))) ||
           (may_be_busy(member) && !may_shun_another(draft_) && waited < kLongestForTheBusy);
  }

  bool has_been_in_the_way(MemberIndex member) const {
    const bool is_now = has_another_secret(draft_, map_.members[member]) ||
                        std::ranges::any_of(all_[member].cut, [&](const auto& link) {
                          return is_to_return(link.first);
                        });
    return is_now &&
           draft_.timers.age(Timers::Kind::kInTheWay, map_.members[member].id) >= kComplaintWait;
  }

  // Then there is no need to wait and see who else is dying. A busy member is waited for: its own
  // pings are answered.
  bool is_plainly_at_fault(MemberIndex member) const {
    const Links& own = all_[member];
    for (size_t i = 0; i < all_.size(); ++i) {
      if (i != member && map_.members[i].up && 2 * all_[i].cut.size() > own.cut.size())
        return false;
    }
    return own.accusations > 0 && own.suspects >= 2;
  }

  const Draft& draft_;
  const PartitionMap& map_;
  Judge judge_;
  std::vector<Links> all_;
  std::vector<Links> left_;  // Without the links of those that have been chosen.
  std::map<MemberIndex, LastCopy> last_copies_;
  std::set<MemberIndex> islanders_;
  std::set<MemberIndex> spared_;
  std::vector<Choice> chosen_;
};

}  // namespace

CutRemedy remedy_cuts(const Draft& draft, const Judge& judge) {
  Cuts cuts(draft, judge);
  return {cuts.next_to_go(), cuts.to_recall()};
}

bool secrets_differ(const Draft& draft) {
  return std::ranges::any_of(draft.newest,
                             [](const auto& node) { return !node.second->survey.denied.empty(); });
}

bool has_another_secret(const Draft& draft, const Member& member) {
  const size_t denied = std::ranges::count_if(draft.newest, [&](const auto& node) {
    return std::ranges::count(node.second->survey.denied, member.id) > 0;
  });
  return 2 * denied >= draft.newest.size() && denied >= 2;
}

}  // namespace leasehold::control
