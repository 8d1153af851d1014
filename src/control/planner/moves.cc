// A move adds a joiner and marks the copy that it replaces. A partition has one move at a time.
// Each move for balance lowers the sum of the members' squared excesses. Regrouping keeps that sum,
// and raises the number of copies that are beside one of their replica set. So moving comes to an
// end.
#include <cmath>

#include "base/probe.h"
#include "control/planner/alike.h"
#include "control/planner/ledger.h"
#include "control/planner/replica_sets.h"
#include "control/planner/rounds.h"

namespace leasehold::control {
namespace {

constexpr double kRounding = 1e-6;
// How many more partitions than its share a member holds while it regroups. A full one evicts for
// them, and they may be larger than most.
constexpr double kRegroupShare = 1.0 / 64;
// Each round takes several edits, however few bytes it moves. So one with room takes fewer.
constexpr double kRoomyRegroupShare = 1.0 / 2;

std::optional<MemberIndex> misplaced_copy(const Draft& draft, const Ledger& ledger,
                                          PartitionId id) {
  std::optional<MemberIndex> worst;
  for (const Copy& copy : draft.map.partitions[id].chain) {
    if (!ledger.takes_copies(copy.member)) return copy.member;
    if (ledger.is_crowded(id, copy.member, copy.member) &&
        (!worst || ledger.excess(copy.member) > ledger.excess(*worst))) {
      worst = copy.member;
    }
  }
  return worst;
}

void move_misplaced(Draft& draft, Ledger& ledger) {
  for (PartitionId id = 0; id < kPartitions; ++id) {
    if (!is_quiet(draft, id)) continue;
    const auto donor = misplaced_copy(draft, ledger, id);
    if (!donor || !ledger.can_give(*donor)) continue;
    auto receiver = ledger.pick(id, Ledger::Fit::kGood, donor);
    // A drain that is stuck for room is started all the same, so that the statistics say why.
    if (!receiver && !ledger.takes_copies(*donor)) {
      receiver = ledger.pick(id, Ledger::Fit::kEvenIfFull, donor);
    }
    if (receiver && ledger.can_receive(*receiver)) ledger.move(id, *donor, *receiver);
  }
}

// Whether a partition that is short of copies is being filled on the member, or is going to be
// since its joiner is full. On full nodes, a move for balance would take the room that this needs.
bool is_needed_for_repair(const Draft& draft, const Ledger& ledger, PartitionId id,
                          MemberIndex member) {
  return std::ranges::any_of(draft.map.partitions[id].chain, [&](const Copy& copy) {
    return is_joining(copy) &&
           (copy.member == member || (draft.map.members[copy.member].full &&
                                      ledger.fits(id, member, Ledger::Fit::kGood, copy.member)));
  });
}

std::vector<PartitionId> short_of_copies(const PartitionMap& map) {
  std::vector<PartitionId> ids;
  for (PartitionId id = 0; id < kPartitions; ++id) {
    if (!are_enough(map, map.partitions[id], std::not_fn(is_joining))) ids.push_back(id);
  }
  return ids;
}

// The quiet partitions, from which moves are chosen. Each can be taken once.
class Movable {
 public:
  struct Move {
    Alike* from = nullptr;
    PartitionId id = 0;
    MemberIndex donor = 0;
    MemberIndex receiver = 0;
    int gain = 0;  // In copies that are beside one of their set.
  };
  // How good a donor is, or nothing if it may not give.
  using Rank = absl::FunctionRef<std::optional<double>(MemberIndex donor)>;

  Movable(const PartitionMap& map, Ledger& ledger)
      : map_(map), ledger_(ledger), mates_(mates_of(map)) {}

  const std::vector<MemberIndex>& mates(MemberIndex member) const { return mates_[member]; }

  // A move between those two that does least harm to the sets. Among those that tie, each partition
  // has the same chance.
  std::optional<Move> take(MemberIndex donor, MemberIndex receiver) {
    Alike* best = nullptr;
    std::pair<int, double> highest;
    size_t ties = 0;
    for (Alike* alike : held_by(donor)) {
      if (alike->empty()) continue;
      const std::pair rank(gain(*alike, donor, receiver), head_gain(*alike, donor));
      if ((best != nullptr && rank < highest) || !fits(*alike, donor, receiver)) continue;
      ties = (best != nullptr && rank == highest ? ties : 0) + alike->size();
      highest = rank;
      if (ledger_.draw(ties) < alike->size()) best = alike;
    }
    return take_from(best, donor, receiver);
  }

  // A move that brings the receiver to a stray partition of its set.
  std::optional<Move> take_stray(MemberIndex receiver, Rank rank_of) {
    Alike* best = nullptr;
    MemberIndex donor = 0;
    std::optional<double> highest;
    for (const MemberIndex mate : mates_[receiver]) {
      for (Alike* alike : held_by(mate)) {
        if (alike->empty() || holds(chain_of(*alike), receiver)) continue;
        for (const Copy& copy : chain_of(*alike)) {
          if (gain(*alike, copy.member, receiver) <= 0) continue;
          const std::optional<double> rank = rank_of(copy.member);
          if (rank <= highest || !fits(*alike, copy.member, receiver)) continue;
          std::tie(best, donor, highest) = std::tuple(alike, copy.member, rank);
        }
      }
    }
    return take_from(best, donor, receiver);
  }

  // The most partitions that a member has with the same others, who are usually its set.
  size_t most_alike(MemberIndex member) { return most_with_the_same_copies(map_, held_by(member)); }

  static void put_back(const Move& unused) { unused.from->push_back(unused.id); }

 private:
  const std::vector<Copy>& chain_of(const Alike& alike) const {
    return map_.partitions[alike.back()].chain;
  }

  bool fits(const Alike& alike, MemberIndex donor, MemberIndex receiver) const {
    return ledger_.fits(alike.back(), receiver, Ledger::Fit::kGood, donor);
  }

  int gain(const Alike& alike, MemberIndex donor, MemberIndex receiver) const {
    if (map_.members[donor].set == map_.members[receiver].set) return 0;
    return mates_in(map_, chain_of(alike), receiver) - mates_in(map_, chain_of(alike), donor);
  }

  // When a head leaves, the next copy takes its place. Where there are no sets, that can save a
  // handover.
  double head_gain(const Alike& alike, MemberIndex donor) const {
    const std::vector<Copy>& chain = chain_of(alike);
    if (chain.size() < 2 || chain[0].member != donor) return 0;
    return ledger_.head_excess(donor) - ledger_.head_excess(chain[1].member) - 1;
  }

  std::optional<Move> take_from(Alike* alike, MemberIndex donor, MemberIndex receiver) {
    if (alike == nullptr) return std::nullopt;
    std::swap(most_evening(*alike, donor, receiver), alike->back());
    const Move taken{alike, alike->back(), donor, receiver, gain(*alike, donor, receiver)};
    alike->pop_back();
    return taken;
  }

  // The one whose move leaves their shards most even. Ties are drawn by lot.
  PartitionId& most_evening(Alike& alike, MemberIndex donor, MemberIndex receiver) {
    const auto lead = [&](PartitionId id) {
      return ledger_.in_shard_of(id, donor) - ledger_.in_shard_of(id, receiver);
    };
    const int highest = lead(std::ranges::max(alike, {}, lead));
    size_t skipped = ledger_.draw(std::ranges::count(alike, highest, lead));
    return *std::ranges::find_if(
        alike, [&](PartitionId id) { return lead(id) == highest && skipped-- == 0; });
  }

  const std::vector<Alike*>& held_by(MemberIndex member) {
    if (held_.empty()) {
      all_ = quiet_partitions_by_holders(map_);
      held_.resize(map_.members.size());
      for (Alike& alike : all_) {
        for (const Copy& copy : chain_of(alike)) held_[copy.member].push_back(&alike);
      }
    }
    return held_[member];
  }

  const PartitionMap& map_;
  Ledger& ledger_;
  const std::vector<std::vector<MemberIndex>> mates_;
  std::vector<Alike> all_;  // These two are made when first needed.
  std::vector<std::vector<Alike*>> held_;
};

// A copy arrives before the one that makes room for it leaves.
bool can_regroup(const Draft& draft, const Ledger& ledger, MemberIndex member) {
  const double most = ledger.is_roomy(member) ? kRoomyRegroupShare : kRegroupShare;
  const double extra = std::max(ledger.incoming(member), ledger.outgoing(member)) +
                       std::max(0.0, std::floor(ledger.excess(member)));
  const Presence* node = draft.presence(draft.map.members[member]);
  return !draft.map.members[member].full && (node == nullptr || !node->room.evicts_for_copies) &&
         extra + 1 <= std::max(1.0, most * ledger.shares().target[member]);
}

class Balancer {
 public:
  // A member gives only while its excess is above `floor`. One with room takes an odd copy only if
  // the map was `at_rest`: a trickle of such moves would hold up its far larger rounds of rings.
  Balancer(Draft& draft, Ledger& ledger, Movable& movable, double floor, bool at_rest)
      : draft_(draft), ledger_(ledger), movable_(movable), floor_(floor), at_rest_(at_rest) {}

  // True if no move made the shares more even: such a move only passes an odd copy to the set that
  // has the rest of its partition. Its donor may then want one, in the same round.
  bool run() {
    do {
      find_members();
    } while (start_some());
    return were_even_;
  }

 private:
  void find_members() {
    donors_.clear();
    for (size_t i = 0; i < draft_.map.members.size(); ++i) {
      if (!ledger_.takes_copies(i)) continue;
      if (ledger_.excess(i) < 0) receivers_.push_back(i);
      if (ledger_.excess(i) > floor_) donors_.push_back(i);
    }
    for (const PartitionId id : short_of_copies_) {
      std::erase_if(receivers_, [&](MemberIndex member) {
        return is_needed_for_repair(draft_, ledger_, id, member);
      });
    }
  }

  // Each turn starts a move or gives up on a receiver.
  bool start_some() {
    bool started = false;
    while (!receivers_.empty()) {
      const auto emptiest = std::min_element(
          receivers_.begin(), receivers_.end(),
          [&](MemberIndex a, MemberIndex b) { return ledger_.excess(a) < ledger_.excess(b); });
      if (const auto next = find_move(*emptiest)) {
        started = true;
        were_even_ &= !may_give(next->donor, next->receiver, 1 + kRounding);
        ledger_.move(next->id, next->donor, next->receiver);
      } else {
        receivers_.erase(emptiest);
      }
    }
    return started;
  }

  bool may_give(MemberIndex donor, MemberIndex receiver, double lead) const {
    return ledger_.excess(donor) - ledger_.excess(receiver) > lead &&
           ledger_.excess(donor) > floor_ && ledger_.can_give(donor);
  }

  std::optional<Movable::Move> find_move(MemberIndex receiver) {
    if (!ledger_.can_receive(receiver) || ledger_.excess(receiver) >= 0 ||
        draft_.map.members[receiver].full)
      return std::nullopt;
    const auto stray = movable_.take_stray(receiver, [&](MemberIndex donor) {
      const bool regroups = (at_rest_ || !ledger_.is_roomy(receiver)) &&
                            can_regroup(draft_, ledger_, receiver) &&
                            can_regroup(draft_, ledger_, donor);
      const double lead = regroups ? 1 - kRounding : 1 + kRounding;
      return may_give(donor, receiver, lead) ? std::optional(ledger_.excess(donor)) : std::nullopt;
    });
    if (stray) return stray;
    // It keeps room for the partitions that are on their way to its set.
    int due = 0;
    for (const MemberIndex mate : movable_.mates(receiver)) due += ledger_.incoming(mate);
    if (ledger_.excess(receiver) + due >= 0) return std::nullopt;
    std::vector<MemberIndex> willing;
    std::ranges::copy_if(donors_, std::back_inserter(willing), [&](MemberIndex donor) {
      return may_give(donor, receiver, 1 + kRounding);
    });
    // Among equals, sets are left equally large, so that nothing more moves when the strays leave.
    // The excess is a float so that equal shares tie.
    std::ranges::stable_sort(willing, std::greater(), [&](MemberIndex donor) {
      return std::pair(static_cast<float>(ledger_.excess(donor)), movable_.most_alike(donor));
    });
    for (const MemberIndex donor : willing) {
      if (const auto found = movable_.take(donor, receiver)) return found;
    }
    return std::nullopt;
  }

  Draft& draft_;
  Ledger& ledger_;
  Movable& movable_;
  double floor_;
  bool at_rest_;
  bool were_even_ = true;
  const std::vector<PartitionId> short_of_copies_ = short_of_copies(draft_.map);
  std::vector<MemberIndex> donors_;
  std::vector<MemberIndex> receivers_;
};

// Starts a ring of moves in which each member gives one copy and gets one. Each donor gets a stray
// of its own set, for as long as there is one, and the last is repaid by `first`.
bool start_ring(const Draft& draft, Ledger& ledger, Movable& movable, MemberIndex first) {
  if (!can_regroup(draft, ledger, first)) return false;
  std::vector<Movable::Move> ring;
  const auto rank = [&](MemberIndex donor) -> std::optional<double> {
    if (donor == first) return 2;
    if (!can_regroup(draft, ledger, donor) ||
        std::ranges::count(ring, donor, &Movable::Move::donor) > 0)
      return std::nullopt;
    return draft.map.members[donor].set != 0 ? 1 : 0;
  };
  const auto last = [&] { return ring.empty() ? first : ring.back().donor; };
  int gain = 0;
  while (const auto stray = movable.take_stray(last(), rank)) {
    gain += ring.emplace_back(*stray).gain;
    if (last() == first) break;
  }
  while (last() != first) {
    const auto repayment = movable.take(first, last());
    if (repayment && gain + repayment->gain > 0) {
      ring.push_back(*repayment);
      break;
    }
    if (repayment) Movable::put_back(*repayment);
    gain -= ring.back().gain;
    Movable::put_back(ring.back());
    ring.pop_back();
  }
  for (const Movable::Move& each : ring) ledger.move(each.id, each.donor, each.receiver);
  if (!ring.empty()) LH_PROBE("control.regrouped");
  return !ring.empty();
}

}  // namespace

void start_moves(Draft& draft, Ledger& ledger) {
  const PartitionMap& map = draft.map;
  // Until repair has ended, a member that is down may yet come back to its set.
  const auto is_repaired = [&](const Partition& each) {
    return is_whole(map, each) &&
           std::ranges::all_of(each.chain, std::bind_front(&Draft::is_up, &draft));
  };
  if (std::ranges::all_of(map.ordinary(), is_repaired))
    form_replica_sets(draft.map, ledger.shares());
  if (!is_between_rounds(draft, ledger.first())) return;
  move_misplaced(draft, ledger);
  // Copies that must move anyway go to the emptiest members, and balance comes after them.
  for (size_t i = 0; i < map.members.size(); ++i) {
    if (!ledger.takes_copies(i) && ledger.excess(i) > 0) return;
  }
  Movable movable(map, ledger);
  const bool at_rest =
      std::ranges::all_of(map.ordinary(), std::bind_front(is_at_rest, std::cref(map)));
  if (!Balancer(draft, ledger, movable, 0, at_rest).run() || !at_rest) return;
  // What the emptiest may hold can be on none of the fullest, so that it takes two moves.
  if (!Balancer(draft, ledger, movable, -INFINITY, at_rest).run()) return;
  for (size_t i = 0; i < map.members.size(); ++i) {
    while (start_ring(draft, ledger, movable, i)) continue;
  }
}

}  // namespace leasehold::control
