#include "control/planner/replica_sets.h"

#include <absl/container/flat_hash_map.h>

#include "control/planner/machines.h"

namespace leasehold::control {
namespace {

constexpr double kMarked = 1.1;  // Shares and totals that differ by less count as alike.

using Set = std::vector<MemberIndex>;
// For two places, how many sets have a member in each.
using Ties = absl::flat_hash_map<std::pair<size_t, size_t>, int>;

std::map<uint16_t, Set> sets_of(const PartitionMap& map) {
  std::map<uint16_t, Set> sets;
  for (size_t i = 0; i < map.members.size(); ++i) {
    if (map.members[i].set != 0) sets[map.members[i].set].push_back(i);
  }
  return sets;
}

class Matcher {
 public:
  Matcher(PartitionMap& map, const Shares& shares) : map_(map), shares_(shares), machines_(map) {}

  void run() {
    const bool wanted = map_.copies > 1 && shares_.takers >= kFewestForSets;
    for (const auto& [number, set] : sets_of(map_)) {
      if (!wanted || !is_sound(set)) name(set, 0);
    }
    if (!wanted) return;
    note_left_over();
    rematch({});
    std::vector<Set> uneven;
    for (const auto& [number, set] : sets_of(map_)) {
      if (std::ranges::any_of(set, [&, least = weight(set)](MemberIndex member) {
            return share(member) > kMarked * least;
          }))
        uneven.push_back(set);
    }
    rematch(uneven);
    // Those left over may all be in one rack, as when a new one has come.
    for (const auto& [number, set] : sets_of(map_)) {
      if (left_over_.size() >= map_.copies) rematch({set});
    }
  }

 private:
  double share(MemberIndex member) const { return shares_.target[member]; }
  // How many partitions it can hold.
  double weight(const Set& set) const {
    return share(std::ranges::min(set, {}, std::bind_front(&Matcher::share, this)));
  }
  double weight(const std::vector<Set>& sets) const {
    double sum = 0;
    for (const Set& set : sets) sum += weight(set);
    return sum;
  }
  size_t place_of(MemberIndex member) const {
    return machines_.racks() > 1 ? machines_.rack_of(member) : machines_.machine_of(member);
  }

  bool is_apart(MemberIndex member, const Set& set) const {
    Neighbours neighbours(map_.members[member]);
    for (const MemberIndex other : set) {
      if (other != member) neighbours.count(map_.members[other]);
    }
    return neighbours.leave_room(shares_.limit);
  }

  bool is_sound(const Set& set) const {
    return set.size() == map_.copies && std::ranges::all_of(set, [&](MemberIndex member) {
             return share(member) > 0 && is_apart(member, set);
           });
  }

  void name(const Set& set, uint16_t number) {
    for (const MemberIndex member : set) map_.members[member].set = number;
  }

  void note_left_over() {
    left_over_.clear();
    for (size_t i = 0; i < map_.members.size(); ++i) {
      if (map_.members[i].set == 0 && share(i) > 0) left_over_.push_back(i);
    }
  }

  // Matches their members anew with those left over, if that is markedly better.
  void rematch(const std::vector<Set>& sets) {
    Set pool = left_over_;
    for (const Set& set : sets) pool.insert(pool.end(), set.begin(), set.end());
    const std::vector<Set> matched = match(pool);
    if (weight(matched) <= kMarked * weight(sets)) return;
    name(pool, 0);
    const std::map<uint16_t, Set> others = sets_of(map_);
    uint16_t number = 0;
    for (const Set& set : matched) {
      while (others.contains(++number)) continue;
      name(set, number);
    }
    note_left_over();
  }

  // Large members go first, but a place with many must not have them left over together. A
  // place's partners are spread over the others, so that they can match each other if it is lost.
  std::vector<Set> match(Set pool) {
    std::vector<size_t> waiting(map_.members.size());
    for (const MemberIndex member : pool) ++waiting[place_of(member)];
    Ties ties;
    for (const auto& [number, set] : sets_of(map_)) {
      if (std::ranges::count(pool, set[0]) == 0) add_ties(set, ties);
    }
    std::vector<Set> sets;
    for (Set set; pool.size() + set.size() >= map_.copies;) {
      const auto best = std::ranges::max_element(pool, {}, [&](MemberIndex member) {
        const size_t beside = waiting[place_of(member)];
        const bool is_in_every_set = beside * map_.copies >= pool.size() + set.size();
        return std::tuple(is_apart(member, set), is_in_every_set, fit(member, set, kMarked),
                          shared(member, set), fit(member, set, 1), -ties_of(member, set, ties),
                          beside);
      });
      if (!is_apart(*best, set)) break;
      set.push_back(*best);
      --waiting[place_of(*best)];
      pool.erase(best);
      if (set.size() < map_.copies) continue;
      add_ties(set, ties);
      sets.push_back(std::exchange(set, {}));
    }
    return sets;
  }

  void add_ties(const Set& set, Ties& ties) const {
    for (const MemberIndex one : set) {
      for (const MemberIndex other : set) {
        if (one != other) ++ties[{place_of(one), place_of(other)}];
      }
    }
  }

  int ties_of(MemberIndex member, const Set& set, const Ties& ties) const {
    int sum = 0;
    for (const MemberIndex other : set) {
      const auto found = ties.find({place_of(member), place_of(other)});
      sum += found == ties.end() ? 0 : found->second;
    }
    return sum;
  }

  // Its share, up to within `ratio` of the set's. A float, so that equal shares tie.
  float fit(MemberIndex member, const Set& set, double ratio) const {
    return static_cast<float>(set.empty() ? share(member)
                                          : std::min(share(member), weight(set) / ratio));
  }

  // How many copies of the set's members that one has a copy beside, and so would not have to move.
  // A set is begun by the member that shares most with some other.
  int shared(MemberIndex member, const Set& set) {
    if (!shared_) count_shared();
    int sum = set.empty() ? most_shared_[member] : 0;
    for (const MemberIndex other : set) {
      const auto found = shared_->find({member, other});
      sum += found == shared_->end() ? 0 : found->second;
    }
    return sum;
  }

  void count_shared() {
    shared_.emplace();
    for (const Partition& partition : map_.ordinary()) {
      for (const Copy& a : partition.chain) {
        for (const Copy& b : partition.chain) ++(*shared_)[{a.member, b.member}];
      }
    }
    most_shared_.resize(map_.members.size());
    for (const auto& [pair, count] : *shared_) {
      if (pair.first != pair.second && share(pair.second) > 0)
        most_shared_[pair.first] = std::max(most_shared_[pair.first], count);
    }
  }

  PartitionMap& map_;
  const Shares& shares_;
  const Machines machines_;
  Set left_over_;
  std::optional<absl::flat_hash_map<std::pair<MemberIndex, MemberIndex>, int>> shared_;
  std::vector<int> most_shared_;
};

}  // namespace

void form_replica_sets(PartitionMap& map, const Shares& shares) { Matcher(map, shares).run(); }

std::vector<Set> mates_of(const PartitionMap& map) {
  std::vector<Set> mates(map.members.size());
  for (const auto& [number, set] : sets_of(map)) {
    for (const MemberIndex member : set) std::erase(mates[member] = set, member);
  }
  return mates;
}

}  // namespace leasehold::control
