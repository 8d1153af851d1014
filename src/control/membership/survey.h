// Finds out which members this node cannot reach, so that the editor sees the whole of a cut and
// not only the link on which a write has stuck. It runs only while this node has trouble, a peer
// that has asks it to, or it misses a member that is up. One ping is under way at a time, so silent
// peers hold up no other call.
#pragma once

#include <map>

#include "control/membership/pings.h"

namespace leasehold::control {

class Survey {
 public:
  explicit Survey(Context& context) : context_(context) {}

  // Call every kTick.
  void tick(bool has_trouble);
  void take_request();
  // Any ping's outcome counts, for a while.
  void note(const Pong& pong);
  SurveyReport report() const;

 private:
  bool is_of_interest(const Member& member) const;

  Context& context_;
  Pacer pinging_;
  Time last_calm_{0};
  Time until_{0};
  std::vector<NodeId> due_;  // In this round.
  uint64_t rounds_ = 0;
  std::map<NodeId, bool> missed_;  // With whether it denied the secret.
};

}  // namespace leasehold::control
