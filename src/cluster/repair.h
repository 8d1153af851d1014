// Walks the partitions that this node must send to another, at a bounded rate. Each key travels as
// an operation of the chain, so it is ordered with the writes to that key.
//
// A joiner that has its old copy first compares its values with the head's, and drops those that
// are out of date. The copy before it then compares the other way, and sends what the joiner lacks.
#pragma once

#include "cluster/repair_pace.h"
#include "cluster/types.h"

namespace leasehold::cluster {

class Repair {
 public:
  // With no rate, it keeps to a RepairPace.
  explicit Repair(std::optional<uint64_t> bytes_per_second)
      : paced_(!bytes_per_second),
        rate_(bytes_per_second ? static_cast<double>(*bytes_per_second) : RepairPace::kLeast) {}

  // A round gives each partition a turn, and ends with more turns for those that have more to send.
  // A turn is a small part of the round, so that no one receiver is held up by it, or holds it up.
  void begin_round(Duration elapsed, Replica& replica);  // No shard may be locked.
  void take_turn(Replica& replica, Context& context, PartitionId id);
  void end_round(Replica& replica, Context& context);
  static bool finished(const Locked& at);

 private:
  void set_pace(Duration elapsed, Replica& replica);
  // Sends a few keys, and says whether it would send more in this round.
  bool step(const Locked& at);
  bool may_send(const Locked& at) const;
  void spend(const Locked& at, double bytes);
  bool check(const Locked& at);
  bool compare(const Locked& at, const std::shared_ptr<Peer>& peer);

  bool paced_;
  RepairPace pace_;
  std::optional<uint64_t> served_;  // Up to the last round, if it was counted then.
  Time round_began_{0};
  Time round_ended_{0};
  std::vector<PartitionId> want_turns_;
  double rate_;
  double left_of_turn_ = 0;
  double allowance_ = 0;
  double allowance_of_merges_ = 0;
};

}  // namespace leasehold::cluster
