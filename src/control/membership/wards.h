// Gives this node's word to the members that it sponsors. See planner/sponsors.h.
//
// Invariant: it gives none to a member that its map has as down or as a suspect. One that it names
// as unheard has had none for kFenceWait, and its sponsors have not changed in that time.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "control/context.h"

namespace leasehold::control {

class Wards {
 public:
  explicit Wards(Context& context) : context_(context) {}

  void note_map();
  void tick();
  // A node that has said that it departs is counted on to give no more.
  std::string answer(const nlohmann::json& request, bool departing);
  std::vector<uint64_t> unheard() const;  // Incarnations.

 private:
  struct Ward {
    uint32_t sponsors_since = 0;
    std::optional<uint32_t> up_since;  // Unless it is to have no word.
    Time heard_at{0};
    Duration silence{0};  // The part of the time since then in which this node has run.
  };

  Context& context_;
  std::map<uint64_t, Ward> wards_;  // By incarnation.
  Time last_tick_{0};
};

}  // namespace leasehold::control
