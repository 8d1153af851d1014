// Runs the planner against nodes that do at once whatever a map asks of them, with no etcd between.
// Every step is held against the rules in map_rules.h.
#pragma once

#include <map>
#include <set>

#include "control/planner/planner.h"

namespace leasehold::control {

// The report of a node that has finished all the filling and restoring that `map` gives it.
Report finished_work(const PartitionMap& map, NodeId id);

class IdealCluster {
 public:
  struct Costs {
    uint64_t edits = 0;
    uint64_t recruits = 0;      // Copies that had to be filled.
    uint64_t fills = 0;         // Those that became complete, as a stand-in may not.
    uint64_t bytes = 0;         // Of the map, written to etcd.
    uint64_t most_joiners = 0;  // On one member at one time.
    Duration longest_plan{0};   // In real time.
  };

  explicit IdealCluster(uint8_t copies, uint64_t seed = 1)
      : map_{.cluster = seed, .copies = copies} {}

  // Ids count from 1. By default each node has a host of its own.
  NodeId add(uint64_t memory = 1, std::string host = "");
  void kill(NodeId id) { running_.erase(id); }
  void restart(NodeId id);
  // A new node, at that one's address.
  NodeId replace(NodeId id);
  void order(NodeId id, Verb verb);
  Presence& node(NodeId id) { return nodes_.at(id - 1); }

  // Plans once and then lets `elapsed` pass. True if the map changed.
  bool step(Duration elapsed = 100ms);
  // Steps until the map has stood still for longer than any short wait.
  Costs settle();

  const PartitionMap& map() const { return map_; }
  PartitionMap& stored_map() { return map_; }
  const Member& member(NodeId id) const { return map_.members.at(map_.find(id).value()); }
  // For each member, how many chains it is in, or heads.
  std::vector<int> loads(bool heads_only = false) const;
  int load(NodeId id) const { return loads().at(map_.find(id).value()); }
  // For each member, how many others it forwards writes to.
  std::vector<int> next_copies() const;
  // How many partitions are not held by one replica set.
  int strays() const;

  std::set<NodeId> full;               // These have no room for a fill.
  std::set<NodeId> overfull;           // These have none for a restore.
  std::set<NodeId> deaf;               // These stay registered, but do nothing.
  Duration rejoin_wait{0};             // Of the nodes that are added from now on.
  std::map<NodeId, Version> versions;  // The last of each of a node's copies, where that is not 1.
  std::map<NodeId, RoomReport> rooms;  // What each says, if anything.
  bool handovers_waived = false;

 private:
  Presence obey(Presence node) const;
  void count_costs(const PartitionMap& next);

  PartitionMap map_;
  std::vector<Presence> nodes_;
  std::set<NodeId> running_;
  std::vector<Order> orders_;
  Timers timers_;
  Time now_{0};
  uint64_t log_bytes_ = 0;
  Costs costs_;
};

// One that has settled.
IdealCluster cluster_of(int nodes, uint8_t copies = 2);

}  // namespace leasehold::control
