// What the tally of a partly read object rests on.
//
// While each read overlaps the next, what their names prove needs the first of them. So the oldest
// are folded into a number, and no name that may be one of those is taken again.
#pragma once

#include <optional>

#include "wire/readings.h"
#include "wire/tally.h"

namespace leasehold::replication {

class Evidence {
 public:
  const wire::Readings& names() const { return names_; }
  void add_name(wire::Reading name);
  wire::Tally proves(uint32_t reads) const;

  wire::Shares shares;
  uint64_t own_share = 0;  // The number of the one that this process adds to, or 0.

 private:
  void fold_oldest();

  wire::Readings names_;
  std::optional<uint32_t> folded_from_;      // Each folded lease found at least so many reads left.
  uint32_t left_after_folded_ = UINT32_MAX;  // The reads in `names_` come off this too.
};

}  // namespace leasehold::replication
