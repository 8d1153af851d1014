// A move adds a joiner and marks the copy that it replaces. A partition has one move at a time.
// Each move for balance lowers the sum of the members' squared excesses, so moving comes to an end.
#include "control/alike.h"
#include "control/ledger.h"
#include "control/partners.h"

namespace leasehold::control {
namespace {

constexpr double kRounding = 1e-6;

void move(Ledger& ledger, PartitionId id, MemberIndex donor, MemberIndex receiver) {
  ledger.change(id, [donor](auto& chain) {
    for (Copy& copy : chain) copy.replaced = copy.member == donor;
  });
  ledger.append(id, receiver, CopyState::kJoining);
}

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
    if (receiver && ledger.can_receive(*receiver)) move(ledger, id, *donor, *receiver);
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

class Balancer {
 public:
  Balancer(Draft& draft, Ledger& ledger) : draft_(draft), ledger_(ledger) {
    for (size_t i = 0; i < draft.map.members.size(); ++i) {
      if (!ledger.takes_copies(i)) continue;
      (ledger.excess(i) < 0 ? receivers_ : donors_).push_back(i);
    }
    for (const PartitionId id : short_of_copies(draft.map)) {
      std::erase_if(receivers_, [&](MemberIndex member) {
        return is_needed_for_repair(draft, ledger, id, member);
      });
    }
  }

  // Each turn starts a move or gives up on a receiver.
  void run() {
    while (!receivers_.empty()) {
      const auto emptiest = std::min_element(
          receivers_.begin(), receivers_.end(),
          [&](MemberIndex a, MemberIndex b) { return ledger_.excess(a) < ledger_.excess(b); });
      if (!feed(*emptiest)) receivers_.erase(emptiest);
    }
  }

 private:
  bool feed(MemberIndex receiver) {
    if (!ledger_.can_receive(receiver) || ledger_.excess(receiver) >= 0) return false;
    if (draft_.map.members[receiver].full) return false;
    std::vector<MemberIndex> willing;
    std::copy_if(donors_.begin(), donors_.end(), std::back_inserter(willing), [&](auto donor) {
      return ledger_.can_give(donor) && ledger_.excess(donor) > 0 &&
             ledger_.excess(donor) - ledger_.excess(receiver) > 1 + kRounding;
    });
    std::stable_sort(willing.begin(), willing.end(), [&](MemberIndex a, MemberIndex b) {
      return ledger_.excess(a) > ledger_.excess(b);
    });
    return std::any_of(willing.begin(), willing.end(), [&](MemberIndex donor) {
      const auto id = take_best(donor, receiver);
      if (!id) return false;
      const std::vector<Copy>& chain = draft_.map.partitions[*id].chain;
      partners_->count(chain, -1);
      move(ledger_, *id, donor, receiver);
      partners_->count(chain, 1);
      return true;
    });
  }

  // When a head leaves, the next copy takes its place. That evens out heads for free.
  double head_gain(const std::vector<Copy>& chain, MemberIndex donor) const {
    if (chain.size() < 2 || chain[0].member != donor) return 0;
    return ledger_.head_excess(donor) - ledger_.head_excess(chain[1].member) - 1;
  }

  // Best is a move that ends a stray partnership, such as repair leaves, and begins none. A pair
  // that has a whole run takes no more, so that one partner is not left with all of a repair.
  std::tuple<bool, bool, int, double> merit(const std::vector<Copy>& chain, MemberIndex donor,
                                            MemberIndex receiver) const {
    if (chain.size() < 2) return {};
    const MemberIndex last = chain[chain.size() - (chain.back().member == donor ? 2 : 1)].member;
    const auto run = static_cast<int>(run_length(ledger_.takers()));
    const int with_donor = partners_->shared(last, donor);
    const int with_receiver = partners_->shared(last, receiver);
    return {with_receiver <= run, with_receiver > 0, -std::min(with_donor, run / 2),
            head_gain(chain, donor)};
  }

  void survey() {
    partners_.emplace(draft_.map);
    movable_ = quiet_partitions_by_holders(draft_.map);
    held_.resize(draft_.map.members.size());
    for (Alike& alike : movable_) {
      for (const Copy& copy : draft_.map.partitions[alike[0]].chain)
        held_[copy.member].push_back(&alike);
    }
  }

  // Among those that tie, each partition has the same chance.
  std::optional<PartitionId> take_best(MemberIndex donor, MemberIndex receiver) {
    if (!partners_) survey();
    std::vector<Alike*>& held = held_[donor];
    std::erase_if(held, [](const Alike* alike) { return alike->empty(); });
    Alike* best = nullptr;
    std::tuple<bool, bool, int, double> highest;
    size_t ties = 0;
    for (Alike* alike : held) {
      const auto rank = merit(draft_.map.partitions[alike->back()].chain, donor, receiver);
      if (best != nullptr && rank < highest) continue;
      if (!ledger_.fits(alike->back(), receiver, Ledger::Fit::kGood, donor)) continue;
      ties = (best != nullptr && rank == highest ? ties : 0) + alike->size();
      highest = rank;
      if (ledger_.draw(ties) < alike->size()) best = alike;
    }
    if (best == nullptr) return std::nullopt;
    const PartitionId id = std::exchange((*best)[ledger_.draw(best->size())], best->back());
    best->pop_back();
    return id;
  }

  Draft& draft_;
  Ledger& ledger_;
  // These three are made only if something has to move.
  std::optional<Partners> partners_;
  std::vector<Alike> movable_;
  std::vector<std::vector<Alike*>> held_;  // By each member.
  std::vector<MemberIndex> donors_;
  std::vector<MemberIndex> receivers_;
};

}  // namespace

void start_moves(Draft& draft, Ledger& ledger) {
  move_misplaced(draft, ledger);
  // Copies that must move anyway go to the emptiest members, and balance comes after them.
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    if (!ledger.takes_copies(i) && ledger.excess(i) > 0) return;
  }
  Balancer(draft, ledger).run();
}

}  // namespace leasehold::control
