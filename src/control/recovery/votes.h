// Works out, from the nodes that have registered in an etcd that lacks their map, whether a map may
// be put back there. It does no I/O.
#pragma once

#include "control/planner/planner.h"
#include "control/recovery/overruled.h"

namespace leasehold::control {

// A map that is put back is this many epochs above each voter's, and so above any that a client
// may have from a node that did not vote.
inline constexpr uint32_t kRecoveryGap = 1024;

// How a map's members have voted. A candidate counts, unless it can have had nobody to write with.
struct Turnout {
  bool suffices = false;         // For the map to be put back.
  bool may_hide_writes = false;  // Those that did not vote were enough to take some by themselves.
  std::vector<Member> absent;
  std::vector<Member> emptied;  // They, or the nodes at their addresses, remember no map.
  std::vector<Member> forgotten;
};

class Votes {
 public:
  Votes(const PartitionMap& map, const Situation& situation);

  // The voter that is to put its map back. That is the newest map. Where the nodes have gone
  // separate ways, it is the one that undoes no change to any copy. If each would, it is the one
  // that was put back last, and then the one that most voters' maps have led to.
  const Presence* leader() const;
  Turnout turnout() const;
  bool any_proposes() const;
  bool any_has_objects() const;
  // Whether every voter has promised to adopt no map but one that is put back, and has listed its
  // jobs if this one overrules its own.
  bool all_are_bound() const;
  // The map, above every voter's epoch and terms. `run` must be new.
  PartitionMap recovered_map(uint64_t run) const;

 private:
  bool could_take_writes(const std::vector<Member>& members) const;
  bool overrules(const Presence* voter) const;

  const PartitionMap& map_;
  const Situation& situation_;
  std::vector<const Presence*> voters_;  // That remember a map of this cluster.
};

std::vector<Member> those_up(std::vector<Member> members);
Term top_term(const PartitionMap& map);
inline constexpr const char* kOutOfTerms =
    "a partition has used up its terms, so the map cannot change; save each job, and found the "
    "cluster anew";

}  // namespace leasehold::control
