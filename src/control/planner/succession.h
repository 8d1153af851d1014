// A member is written off once another process has its address, and has seen it marked down. But
// any process can advertise an address. So this one speaks only after it has reached itself there.
// Likewise, a process on a member's segment displaces that member, but a segment can be copied.
#pragma once

#include "control/context.h"

namespace leasehold::control {

class Succession {
 public:
  explicit Succession(Context& context) : context_(context) {}

  // Call every kTick. It fails for good if a running member has this node's address or id.
  Result<> tick();
  // Whether this node's member is listed at another address, and has yet to be looked for there.
  bool may_be_a_clone() const { return !looked_for_original_ && original() != nullptr; }
  // The last epoch in which a member that this process may take the place of was marked down.
  uint32_t outlived() const;

 private:
  const Member* original() const;
  void look_for_original();
  void ask(const Member& predecessor);

  Context& context_;
  Pacer asking_;
  Pacer looking_;
  bool looked_for_original_ = false;
  bool has_address_ = false;
  bool warned_ = false;
  Result<> health_;
};

}  // namespace leasehold::control
