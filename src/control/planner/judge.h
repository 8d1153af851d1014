// Decides whether a member's silence or slowness is held against it. Every step of the planner that
// takes out or demotes a member that may be running asks this first.
//
// Invariant: lateness counts against a member only while it is the exception. One rack or machine
// may fail as a whole, and a few members besides. If more have lately been late, the cluster is
// overloaded, and taking one out would only load the rest. A member then goes once it is several
// times as late as those, or so late that calls would soon time out, or its whole rack is silent.
// Safety does not rest on this.
//
// See journal/cluster/one-judge.md.
#pragma once

#include "control/planner/draft.h"

namespace leasehold::control {

class Judge {
 public:
  // Goes by what the members and their sponsors have reported.
  explicit Judge(const Draft& draft);

  // Adds what a step has worked out for itself. Call before asking.
  void note(MemberIndex member, Duration lateness);

  bool counts_against(Duration lateness) const { return lateness >= patience(); }
  bool is_overloaded() const { return patience() > 0s; }
  Duration lateness_of(MemberIndex member) const { return lateness_[member]; }

 private:
  void note_lost_domains(const Draft& draft);
  Duration patience() const;

  std::vector<std::vector<MemberIndex>> domains_;  // Racks, or else machines.
  size_t few_;
  std::vector<Duration> lateness_;
};

// What a member's pace counts as.
Duration lateness_at(Pace pace);
// So many may be late at once by faults of their own.
size_t most_at_fault(const PartitionMap& map);
// Whether its process is known to be over, or nothing listens at its address.
bool seems_to_have_ended(const Draft& draft, const Member& member);

}  // namespace leasehold::control
