// Tells a peer that is busy from one that is hung or cut off, when writes go unanswered. This node
// sends that peer a full-sized health check. If the peer answers, and says that its control threads
// are at work, the editor hears no complaint: taking a busy member out would overload the next.
//
// A complaint stands until such an answer comes, so no real failure waits for this.
#pragma once

#include <map>

#include "control/membership/pings.h"

namespace leasehold::control {

class Complaints {
 public:
  explicit Complaints(Context& context) : context_(context) {}

  // Takes the peers that have left writes unanswered, and gives those that are not merely busy.
  std::vector<NodeId> screen(const std::vector<NodeId>& unanswering);

 private:
  struct Complaint {
    Time since{0};
    Time excused_until{0};
    Pacer asking;
  };

  void ask(NodeId peer, const std::shared_ptr<Complaint>& complaint);

  Context& context_;
  std::map<NodeId, std::shared_ptr<Complaint>> open_;
};

}  // namespace leasehold::control
