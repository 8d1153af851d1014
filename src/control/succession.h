// A member is written off once another process has its address, and has seen it marked down. But
// any process can advertise an address. So this one speaks only after it has reached itself there.
#pragma once

#include "control/context.h"

namespace leasehold::control {

class Succession {
 public:
  explicit Succession(Context& context) : context_(context) {}

  // Call every kTick. It fails for good if a running member has this node's address.
  Result<> tick();
  // The last epoch in which a member that this process may take the place of was marked down.
  uint32_t outlived() const;

 private:
  void ask(const Member& predecessor);

  Context& context_;
  Pacer asking_;
  bool has_address_ = false;
  bool warned_ = false;
  Result<> health_;
};

}  // namespace leasehold::control
