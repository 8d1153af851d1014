// Keeps the record of each holder that the folded lease does without, and holds one segment to it.
// It learns of grants and releases from the frames that the node takes and gives.
//
// No early free: an object's stamp stands while it has a holder within its TTL.
// No late hold: an object is not filed as leased once every holder has released, or is TTL plus
// the skew bound past its own grant.
#pragma once

#include <set>
#include <vector>

#include "segment.h"
#include "wire/messages.h"
#include "world.h"

namespace leasehold::sim {

class LeaseOracle {
 public:
  LeaseOracle(World& world, std::shared_ptr<const Segment> segment)
      : world_(world), segment_(std::move(segment)) {}

  void granted(const wire::Grant& grant);
  void renewed(const wire::TokenBytes& old, const wire::TokenBytes& token);
  void released(const wire::TokenBytes& token);
  // A count releases its lease at some time between its arrival and its answer.
  void may_be_released(const wire::TokenBytes& token);
  void restarted();
  void clock_jumped(Duration forward);
  // Only just after the node's timers have run may it be expected to have noticed an expiry.
  void check(bool timers_have_run);
  // Whether the clock has jumped too far for this token's TTL to be promised.
  bool voided(const wire::TokenBytes& token) const;

 private:
  struct Holder {
    wire::TokenBytes token;
    Time granted;
    Time must_end;
    Duration jumped{0};
    bool inherited = false;
    bool is_counting = false;
  };
  using Place = std::pair<uint64_t, uint32_t>;  // Where the object's stamp lies, and its value.

  Holder holder(const wire::TokenBytes& token) const;
  bool protects(const Holder& holder) const;

  World& world_;
  std::shared_ptr<const Segment> segment_;
  std::map<Place, std::vector<Holder>> objects_;
  std::set<wire::TokenBytes> voided_;
};

}  // namespace leasehold::sim
