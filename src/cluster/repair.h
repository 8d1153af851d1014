// Walks the partitions that this node must send to another, at a bounded rate. Each key travels as
// an operation of the chain, so it is ordered with the writes to that key.
//
// A joiner that has its old copy first compares its values with the head's, and drops those that
// are out of date. The copy before it then compares the other way, and sends what the joiner lacks.
#pragma once

#include "cluster/types.h"

namespace leasehold::cluster {

class Repair {
 public:
  explicit Repair(uint64_t bytes_per_second) : rate_(static_cast<double>(bytes_per_second)) {}

  // Call once in each round, before step().
  void refill(Duration elapsed);
  // Sends a few keys, and says whether it would send more in this round.
  bool step(const Locked& at);
  static bool finished(const Locked& at);

 private:
  bool may_send(const Locked& at) const;
  void spend(const Locked& at, double bytes);
  bool check(const Locked& at);
  bool compare(const Locked& at, const std::shared_ptr<Peer>& peer);

  double rate_;
  double allowance_ = 0;
  double allowance_of_merges_ = 0;
};

}  // namespace leasehold::cluster
