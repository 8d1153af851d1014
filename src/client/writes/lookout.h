// Keeps one call's writes off the chains that would evict unread values for them, give them their
// last room, or be slow, while others would not. See placement/spilling.h.
#pragma once

#include "client/core/call.h"
#include "client/placement/placement.h"

namespace leasehold::client {

class Lookout {
 public:
  // The keys begin with `prefix`.
  Lookout(Call& call, std::string_view prefix)
      : call_(call), placement_(call.core().part<Placement>()), prefix_(prefix) {}

  // Gives the bounds for the next attempt, whose smallest value has that size, and where it is to
  // go.
  Comparison advise(const Chains& chains, const Chains::View& view, uint64_t size);
  // A node has refused a value of that attempt with Reason::kSpilt.
  void on_spilt(const Chain& chain, std::string_view key);
  void on_progress() { spills_ = 0; }

 private:
  struct Refusal {
    NodeSet nodes;
    uint16_t head;
    std::string key;
  };

  bool has_refused(const Chain& chain) const;
  bool is_avoided(const Chain& chain, uint64_t size) const;
  std::vector<const Chain*> choose(const Chains& chains, const Chains::View& view,
                                   const Comparison& last, uint64_t size);
  Comparison compare(const Chains& chains, const Chains::View& view, const Comparison& last,
                     uint64_t size);

  Call& call_;
  Placement& placement_;
  std::string_view prefix_;
  std::optional<Refusal> refusal_;
  Time compared_at_{0};  // For the last advice.
  int spills_ = 0;       // Since a value was last stored.
};

}  // namespace leasehold::client
