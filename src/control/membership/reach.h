// Clients' complaints that they cannot reach a member. Any node takes one, and passes it on to that
// member, which then asks to head no chains: clients need only the head for a small put, and any
// copy to read a stored key. It keeps its copies, so a false complaint costs no safety.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "control/context.h"

namespace leasehold::control {

class Reach {
 public:
  explicit Reach(Context& context) : context_(context) {}

  Result<std::string> take_complaint(const nlohmann::json& request);
  // Whether a client has lately complained of this process.
  bool unreached() const { return context_.now() < unreached_until_; }

 private:
  Context& context_;
  std::map<uint64_t, Time> passed_on_;  // By incarnation.
  Time unreached_until_{0};
};

}  // namespace leasehold::control
