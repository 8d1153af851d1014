#include "control/membership/stalls.h"

#include <algorithm>

#include "control/timing.h"

namespace leasehold::control {
namespace {

// One pause, however long, is the failure detector's business. It takes three to trip.
constexpr Duration kLongestCounted = 500ms;
constexpr Duration kStallingDebt = 2 * kLongestCounted;
// Nodes that slow down together are all uneven well before the first is stalling.
constexpr Duration kUnevenDebt = kStallingDebt / 2;

}  // namespace

void Stalls::note(Duration overslept) {
  const Duration lost = std::clamp(overslept, Duration{0}, kLongestCounted);
  uneven_.add(lost - kTick / 3, kUnevenDebt);
  stalling_.add(lost - kTick, kStallingDebt);
}

Pace Stalls::pace() const {
  if (stalling_.tripped) return Pace::kStalling;
  return uneven_.tripped ? Pace::kUneven : Pace::kSteady;
}

}  // namespace leasehold::control
