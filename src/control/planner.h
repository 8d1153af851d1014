// Decides the next partition map. It does no I/O, and the same inputs give the same map.
//
// A copy that may be answering reads stays in its chain, and so sees every write, until its node
// has said that it stopped or the map has shown that node as down for kFenceWait. Nothing else
// here bears on P6: a wrong guess about who is alive costs only time.
#pragma once

#include <algorithm>
#include <vector>

#include "control/records.h"
#include "control/timers.h"

namespace leasehold::control {

// What the editor read from etcd together with the map.
struct Situation {
  bool forgets(NodeId node) const {
    return std::any_of(orders.begin(), orders.end(), [node](const Order& order) {
      return order.node == node && order.verb == Verb::kForget;
    });
  }

  std::vector<Presence> nodes;
  std::vector<Order> orders;
  Duration registered_for{0};     // How long the editor has held its present lease.
  bool handovers_waived = false;  // Their heads may have gone on writing since they were quiet.
  Duration unix_time{0};          // It only numbers the versions of a new cluster.
};

// The successor of `map`, which must have been read before the timers' round began. It may differ
// in its epoch alone. To start a cluster, pass a map with only `cluster` and `copies` set.
PartitionMap plan(const PartitionMap& map, const Situation& situation, Timers& timers);

}  // namespace leasehold::control
