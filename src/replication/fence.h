// Shuts out the attempts at a write that were sent before its retry came.
//
// At first it does so for that write alone. Raised for all at once, it would turn away each retry
// that was on its way, and a crowd of them would get through one in a round trip.
#pragma once

#include <algorithm>
#include <vector>

#include "base/clock.h"
#include "leasehold/types.h"

namespace leasehold::replication {

class Fence {
 public:
  // `height` is above every floor that has been given out, and never falls.
  void raise(uint64_t id, Version height, Time now) {
    recent_.push_back({id, height, now});
    forget_oldest(now);
  }

  // An attempt at that write is refused if its floor is lower.
  Version height_for(uint64_t id, Time now) {
    if (recent_.empty()) return for_all_;
    forget_oldest(now);
    const auto own = std::find_if(recent_.rbegin(), recent_.rend(),
                                  [id](const Retry& each) { return each.id == id; });
    return own == recent_.rend() ? for_all_ : std::max(for_all_, own->height);
  }

 private:
  static constexpr Duration kApartFor = 10s;  // The floors of other writes have passed it by then.
  static constexpr ptrdiff_t kMostApart = 256;

  struct Retry {
    uint64_t id;
    Version height;
    Time came;
  };

  void forget_oldest(Time now) {
    auto kept = recent_.begin();
    for (; kept != recent_.end(); ++kept) {
      if (now - kept->came < kApartFor && recent_.end() - kept <= kMostApart) break;
      for_all_ = std::max(for_all_, kept->height);
    }
    recent_.erase(recent_.begin(), kept);
    if (recent_.empty()) recent_.shrink_to_fit();
  }

  Version for_all_ = 0;
  std::vector<Retry> recent_;
};

}  // namespace leasehold::replication
