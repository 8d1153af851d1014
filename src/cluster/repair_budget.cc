#include "cluster/repair_budget.h"

#include "replication/fills.h"

namespace leasehold::cluster {
namespace {

constexpr double kBurstSeconds = 0.04;
constexpr double kRoundSeconds = 0.02;
constexpr double kTurnSeconds = 0.002;
constexpr double kLeastTurn = kMiB;
constexpr double kNoticeableTraffic = kMiB;
constexpr Duration kWaitForRepair = 10ms;
constexpr Duration kWaitForMove = 4ms;
// However long clients wait, a partition is sent at this share of the rate at which they use it,
constexpr double kShareOfTraffic = 0.25;
// and a node sends this much in a round, shared among at least so many receivers.
constexpr double kLeastForRepair = kMiB;
constexpr double kLeastForMoves = kLeastForRepair / 4;
constexpr size_t kFewestReceivers = 4;

uint64_t cost_of_all_served(store::Store& store) {
  uint64_t cost = 0;
  store::Guard guard(store);
  for (uint32_t number = 0; number < store::kShards; ++number) {
    const auto& counters = guard.lock(number).counters();
    cost += (counters[store::kPuts] + counters[store::kGrants]) * replication::repair_cost(0) +
            counters[store::kPutBytes];
  }
  return cost;
}

}  // namespace

auto RepairBudget::flow_of(const Role& role) -> FlowId {
  return {(role.checks() ? role.head : role.next)->member.id, role.repairs == Origin::kRestore
                                                                  ? Need::kMerge
                                                              : role.lacks_copies ? Need::kRepair
                                                                                  : Need::kMove};
}

void RepairBudget::enrol(const Locked& at) {
  if (rate_) return;
  Demand& demand = flows_[flow_of(at.role())].demand;
  const replication::AnswerTimes answers = std::exchange(at.partition.repair.answers, {});
  ++demand.partitions;
  demand.round.quickest = std::min(demand.round.quickest, answers.quickest);
  demand.round.slowest = std::max(demand.round.slowest, answers.slowest);
  for (const Pending& each : at.partition.pending) {
    if (each.repair)
      demand.in_flight += static_cast<double>(replication::repair_cost(each.op.size));
  }
}

void RepairBudget::note_traffic(Duration elapsed, Replica& replica) {
  constexpr double kMemorySeconds = 0.25;
  const uint64_t served = cost_of_all_served(replica.store());
  const auto since = static_cast<double>(served - served_.value_or(served));
  traffic_ = (traffic_ * kMemorySeconds + since) /
             (kMemorySeconds + std::chrono::duration<double>(elapsed).count());
  served_ = served;
}

RepairPace::Aim RepairBudget::aim_of(Need need, size_t partitions, size_t held) const {
  const double in_use = traffic_ * kRoundSeconds * static_cast<double>(partitions) /
                        static_cast<double>(std::max(held, partitions));
  const double least = (need == Need::kMove ? kLeastForMoves : kLeastForRepair) /
                       static_cast<double>(std::max(flows_.size(), kFewestReceivers));
  return {.wait = need == Need::kMerge || traffic_ < kNoticeableTraffic ? RepairPace::kIdleWait
                  : need == Need::kRepair                               ? kWaitForRepair
                                                                        : kWaitForMove,
          .least = std::max(least, kShareOfTraffic * in_use)};
}

void RepairBudget::begin_round(Duration elapsed, Replica& replica) {
  if (rate_) {
    const double earned = *rate_ * std::chrono::duration<double>(elapsed).count();
    for (double* allowance : {&allowance_, &allowance_of_merges_})
      *allowance = std::min(*allowance + earned, *rate_ * kBurstSeconds);
    return;
  }
  std::erase_if(flows_, [](const auto& each) { return each.second.demand.partitions == 0; });
  if (flows_.empty()) return served_.reset();
  note_traffic(elapsed, replica);
  for (auto& [id, flow] : flows_) {
    Demand demand = std::exchange(flow.demand, {});
    demand.round.held_back = flow.allowance <= 0;
    const RepairPace::Aim aim = aim_of(id.second, demand.partitions, replica.partitions_held());
    flow.allowance = flow.pace.after(demand.round, aim) - demand.in_flight;
  }
}

bool RepairBudget::may_send(const Locked& at) {
  if (!rate_) return flows_[flow_of(at.role())].allowance > 0;
  return static_cast<double>(at.replica.repair_bytes_in_flight) <= 2 * *rate_ * kBurstSeconds &&
         (at.role().repairs == Origin::kRestore ? allowance_of_merges_ : allowance_) > 0;
}

void RepairBudget::spend(const Locked& at, double bytes) {
  if (!rate_) {
    flows_[flow_of(at.role())].allowance -= bytes;
    return;
  }
  allowance_ -= bytes;
  if (at.role().repairs == Origin::kRestore) allowance_of_merges_ -= bytes;
}

double RepairBudget::turn() const { return std::max(rate_.value_or(0) * kTurnSeconds, kLeastTurn); }

}  // namespace leasehold::cluster
