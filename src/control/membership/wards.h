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
  // The longest silence that each member has lately kept, if that made it late. It is rounded down,
  // so that it seldom changes. The sponsors remember this, since the editor may change.
  std::vector<Lag> late() const;

 private:
  struct Ward {
    NodeId id = 0;
    uint32_t sponsors_since = 0;
    std::optional<uint32_t> up_since;  // Unless it is to have no word.
    bool has_asked = false;  // One that never has may have stopped long ago, so it is not late.
    Time heard_at{0};
    Duration silence{0};  // The part of the time since then in which this node has run.
  };

  struct Lateness {
    Duration silence{0};
    Time at{0};
  };

  Context& context_;
  std::map<NodeId, Lateness> late_;
  std::map<uint64_t, Ward> wards_;  // By incarnation.
  Time last_tick_{0};
};

}  // namespace leasehold::control
