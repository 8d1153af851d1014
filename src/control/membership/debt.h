// Time by which something has been worse than it may be. It trips when high, and resets only when
// paid off, so that what depends on it does not flap.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace leasehold::control {

struct Debt {
  void add(Duration change, Duration trip_at) {
    amount = std::clamp(amount + change, Duration{0}, 2 * trip_at);
    tripped = amount > (tripped ? Duration{0} : trip_at);
  }

  Duration amount{0};
  bool tripped = false;
};

}  // namespace leasehold::control
