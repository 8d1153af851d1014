// What repair may send in each round: the operator's rate, or else a RepairPace for each receiver,
// so that a slow one holds up no other. Keys are unavailable until a merge ends, so merges never
// wait for what fills have sent.
#pragma once

#include <map>

#include "cluster/repair_pace.h"
#include "cluster/types.h"

namespace leasehold::cluster {

class RepairBudget {
 public:
  explicit RepairBudget(std::optional<uint64_t> bytes_per_second) : rate_(bytes_per_second) {}

  // Call for each partition that has something to send or to check, and then begin_round().
  void enrol(const Locked& at);
  void begin_round(Duration elapsed, Replica& replica);  // No shard may be locked.

  bool may_send(const Locked& at);
  void spend(const Locked& at, double bytes);
  // How much one partition may send before the next has its turn.
  double turn() const;

 private:
  enum class Need : uint8_t { kMove, kRepair, kMerge };
  using FlowId = std::pair<NodeId, Need>;
  struct Demand {
    size_t partitions = 0;
    double in_flight = 0;
    RepairPace::Round round;
  };
  struct Flow {
    RepairPace pace;
    Demand demand;
    double allowance = 0;
  };

  static FlowId flow_of(const Role& role);
  void note_traffic(Duration elapsed, Replica& replica);
  RepairPace::Aim aim_of(Need need, size_t partitions, size_t held) const;

  const std::optional<double> rate_;
  double allowance_ = 0;  // These two are for that rate.
  double allowance_of_merges_ = 0;

  std::map<FlowId, Flow> flows_;
  std::optional<uint64_t> served_;  // Up to the last round, if it was counted then.
  double traffic_ = 0;              // Of clients a second, counted as repair's own operations are.
};

}  // namespace leasehold::cluster
