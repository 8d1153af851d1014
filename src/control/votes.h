// Works out, from the nodes that have registered in an etcd that lacks their map, whether a map may
// be put back there. It does no I/O.
#pragma once

#include "control/planner.h"

namespace leasehold::control {

// A map that is put back is this many epochs above each voter's, and so above any that a client
// may have from a node that did not vote.
inline constexpr uint32_t kRecoveryGap = 1024;

// How a map's members have voted. Candidates and those that are being forgotten do not count.
struct Turnout {
  // Whether no write can have been acknowledged under a later map, that no voter knows of.
  bool suffices = false;
  std::vector<Member> absent;
  std::vector<Member> emptied;  // They, or the nodes at their addresses, remember no map.
};

class Votes {
 public:
  Votes(const PartitionMap& map, const Situation& situation);

  // The voter that is to put its map back. That is the newest map, or where an old etcd has led
  // some nodes astray, the one that most voters' maps have led to.
  const Presence* leader() const;
  Turnout turnout() const;
  bool any_proposes() const;
  bool any_has_objects() const;
  // Whether every voter has promised to adopt no map but one that is put back.
  bool all_are_bound() const;
  // The map, above every voter's epoch and terms. `run` must be new.
  PartitionMap recovered_map(uint64_t run) const;

 private:
  size_t count_losses(const std::vector<Member>& members, bool are_gone) const;

  const PartitionMap& map_;
  const Situation& situation_;
  std::vector<const Presence*> voters_;  // That remember a map of this cluster.
};

std::vector<Member> those_up(std::vector<Member> members);
Term top_term(const PartitionMap& map);

}  // namespace leasehold::control
