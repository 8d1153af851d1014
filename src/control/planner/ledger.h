// Counts what each member will hold once the moves in flight are done, and chooses where copies go.
// Every change to a partition during placement passes through `change`, which keeps the counts
// true.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <random>

#include "control/planner/draft.h"
#include "control/planner/shares.h"
#include "segment/layout.h"

namespace leasehold::control {

// The order in which to deal partitions out, since each shard has a fixed part of a node's table.
constexpr PartitionId shard_by_shard(uint32_t turn) {
  constexpr uint32_t kInAShard = kPartitions / segment::kShards;
  return turn % kInAShard * segment::kShards + turn / kInAShard;
}

class Ledger {
 public:
  // It counts kPartitions from `first`: the ordinary ones, or the single ones.
  explicit Ledger(Draft& draft, PartitionId first = 0);

  PartitionId first() const { return first_; }
  PartitionId end() const { return first_ + kPartitions; }

  // How particular to be about a receiver. Each level gives up one wish of the level before. None
  // puts more copies in one place than the partition's `spread` allows.
  enum class Fit : uint8_t { kGood, kEvenIfFull, kEvenIfCrowded, kEvenIfDraining, kEvenIfCut };

  using RoomNeeded = std::function<uint64_t(MemberIndex)>;

  // Whether `member` could take a new copy of the partition, in place of `donor`'s if that is
  // given.
  bool fits(PartitionId id, MemberIndex member, Fit fit, std::optional<MemberIndex> donor) const;
  // The member that fits and is emptiest for its share. Ties are drawn by lot. A copy that is to be
  // filled goes by what members will hold in the end, and one that stands in by their chains.
  // It must have said that it has the bytes that `room` gives for it.
  std::optional<MemberIndex> pick(PartitionId id, Fit fit, std::optional<MemberIndex> donor = {},
                                  const RoomNeeded& room = {});

  // A member that fits but for its old copy, with which it could return to the chain. None
  // returns during a restore. A stand-in is the last choice.
  std::optional<MemberIndex> pick_old(PartitionId id, Fit fit,
                                      std::optional<MemberIndex> donor = {}) const;

  // A member that is to inherit a copy, and could join now. None does before the layers have gone.
  std::optional<MemberIndex> pick_heir(PartitionId id, std::optional<MemberIndex> donor = {}) const;

  void change(PartitionId id, absl::FunctionRef<void(std::vector<Copy>& chain)> edit);
  void append(PartitionId id, MemberIndex member, CopyState state);
  void move(PartitionId id, MemberIndex donor, MemberIndex receiver);
  // Takes a copy that answers no reads out of its chain. It keeps its data.
  void set_aside(PartitionId id, Copy copy);

  // Both go by the last pings between members that are up.
  bool are_cut_apart(MemberIndex one, MemberIndex other) const { return cut_[one].contains(other); }
  size_t count_cut_links(MemberIndex member) const { return cut_[member].size(); }
  // Whether the member is cut from none of the chain's other copies.
  bool reaches(PartitionId id, MemberIndex member, std::optional<MemberIndex> without) const;

  bool takes_copies(MemberIndex member) const { return shares_.target[member] > 0; }
  // Whether the other staying copies use up the allowance of that member's machine or rack.
  bool is_crowded(PartitionId id, MemberIndex member, std::optional<MemberIndex> without,
                  Fit fit = Fit::kGood) const;
  double excess(MemberIndex member) const { return tallies_[member].load - shares_.target[member]; }
  double lasting_excess(MemberIndex member) const {
    return tallies_[member].lasting - shares_.target[member];
  }
  double head_excess(MemberIndex member) const {
    return tallies_[member].heads - shares_.target[member] / draft_.map.copies;
  }
  // Each shard has a fixed part of a node's table.
  int in_shard_of(PartitionId id, MemberIndex member) const {
    return tallies_[member].by_shard[id % segment::kShards];
  }
  int incoming(MemberIndex member) const { return tallies_[member].incoming; }
  int outgoing(MemberIndex member) const { return tallies_[member].outgoing; }
  bool is_roomy(MemberIndex member) const {
    const Presence* node = draft_.presence(draft_.map.members[member]);
    return node != nullptr && node->report.roomy;
  }
  bool can_receive(MemberIndex member) const { return incoming(member) < limit_of(member); }
  // One that holds several shares, because most of the cluster came after it, sheds them faster.
  bool can_give(MemberIndex member) const {
    const double surplus = takes_copies(member) ? excess(member) - shares_.target[member] : 0;
    return tallies_[member].outgoing < std::max<double>(limit_of(member), surplus);
  }
  const Shares& shares() const { return shares_; }
  size_t draw(size_t bound) { return random_() % bound; }

 private:
  struct Tally {
    int load = 0;
    int lasting = 0;  // What `load` will be once the layers are gone.
    int heads = 0;
    int incoming = 0;
    int outgoing = 0;
    std::array<int, segment::kShards> by_shard{};  // The parts of `load`.
  };

  void count(PartitionId id, int sign);
  bool suits(PartitionId id, MemberIndex member, Fit fit, std::optional<MemberIndex> donor) const;

  // A round takes several edits, however few bytes it moves. So a member with room takes fewer.
  int limit_of(MemberIndex member) const { return move_limit_ * (is_roomy(member) ? 3 : 1); }

  Draft& draft_;
  PartitionId first_;
  Shares shares_;
  std::vector<Tally> tallies_;
  std::vector<std::set<MemberIndex>> cut_;
  int move_limit_;
  std::mt19937_64 random_;
};

// Starts moves: off draining members and crowded places, then from fuller members to emptier ones,
// and then into replica sets.
void start_moves(Draft& draft, Ledger& ledger);  // moves.cc
// Likewise for the single partitions, which have no sets.
void start_single_moves(Draft& draft, Ledger& ledger);  // singles.cc
// Takes a copy out of the chain if it holds up writes.
void go_round_an_obstacle(Draft& draft, Ledger& ledger, PartitionId id);  // detours.cc

}  // namespace leasehold::control
