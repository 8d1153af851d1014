// Decides the next partition map. It does no I/O, and the same inputs give the same map.
//
// A copy that may be answering reads stays in its chain, and so sees every write, until its node
// has said that it stopped, or is down and has run out of time (see sponsors.h). Nothing else
// here bears on P6: a wrong guess about who is alive costs only time.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "control/etcd/records.h"
#include "control/planner/timers.h"

namespace leasehold::control {

// What the editor read from etcd together with the map.
struct Situation {
  bool forgets(NodeId node) const {
    return std::any_of(orders.begin(), orders.end(), [node](const Order& order) {
      return order.node == node && order.verb == Verb::kForget;
    });
  }

  bool has_stopped(const Member& member) const {
    return std::any_of(nodes.begin(), nodes.end(), [&](const Presence& node) {
      return node.stopped && node.member.incarnation == member.incarnation;
    });
  }

  std::vector<Presence> nodes;
  std::vector<Order> orders;
  Duration registered_for{0};     // How long the editor has held its present lease.
  bool handovers_waived = false;  // Their heads may have gone on writing since they were quiet.
  Duration unix_time{0};          // No promise rests on it.
  bool editor_is_new = false;     // The map does not list its process as up.
  Duration map_age{0};            // How long the editor has held the map.
  std::vector<uint64_t> notices;  // Incarnations. See membership/sponsorship.h.
};

// A new node is first listed as down, with no incarnation, as witnesses.h explains.
inline bool is_candidate(const Member& member) { return member.incarnation == 0; }

// Whether all but one of its members might vouch for a map. See freshness.h.
inline bool is_large_enough_to_leave_one_out(const PartitionMap& map) {
  const auto admitted =
      std::count_if(map.members.begin(), map.members.end(), std::not_fn(is_candidate));
  return map.copies > 1 && static_cast<size_t>(admitted) >= kFewestToLeaveOneOut;
}

// How many members are down and hold data.
size_t count_away_with_data(const PartitionMap& map);
// Whether fewer members than that are up, as when most of a cluster has stopped.
bool is_outnumbered(const PartitionMap& map);

// Whether at least as many members have yet to return from an ordered stop as are up.
bool is_stopped(const PartitionMap& map);

// Whether too few members are back from a stop of every node to speak for all. See quorums.cc.
inline bool lacks_quorum(const PartitionMap& map) { return map.cold_since != 0; }

// The successor of `map`, which must have been read before the timers' round began. It may differ
// in its epoch alone. To start a cluster, pass a map with only `cluster` and `copies` set.
PartitionMap plan(const PartitionMap& map, const Situation& situation, Timers& timers);

}  // namespace leasehold::control
