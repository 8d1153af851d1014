// Walks the partitions that this node must send to another, at a bounded rate. Each key travels as
// an operation of the chain, so it is ordered with the writes to that key.
//
// A joiner that has its old copy first compares its values with the head's, and drops those that
// are out of date. The copy before it then compares the other way, and sends what the joiner lacks.
#pragma once

#include "cluster/repair_budget.h"
#include "cluster/types.h"

namespace leasehold::cluster {

class Repair {
 public:
  explicit Repair(std::optional<uint64_t> bytes_per_second) : budget_(bytes_per_second) {}

  // Gives the partition a part in the next round, if it has something to send or to check.
  void enrol(const Locked& at);
  // Those partitions take turns for as long as the budget lasts. A turn is a small part of the
  // round, so that no one receiver is held up by it, or holds it up.
  void run_round(Duration elapsed, Replica& replica, Context& context);
  static bool finished(const Locked& at);

 private:
  void take_turn(Replica& replica, Context& context, PartitionId id);
  // Sends a few keys, and says whether it would send more in this round.
  bool step(const Locked& at);
  void spend(const Locked& at, double bytes);
  bool check(const Locked& at);
  bool compare(const Locked& at, const std::shared_ptr<Peer>& peer);

  RepairBudget budget_;
  std::vector<PartitionId> want_turns_;
  double left_of_turn_ = 0;
};

}  // namespace leasehold::cluster
