// What one more value would cost at a node, and the bounds past which that value's writer would
// rather put it on another.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/clock.h"

namespace leasehold {

using Age = std::chrono::duration<uint32_t, std::milli>;

constexpr Age to_age(Duration time) {
  return std::chrono::duration_cast<Age>(std::clamp<Duration>(time, 0s, Age::max()));
}

// The default is that of an empty node.
struct Outlook {
  enum Unread : uint8_t {
    kSafe,          // No value that is still to be read is about to be evicted.
    kAtRisk,        // One is.
    kMostlyAtRisk,  // One is, and most of what could be evicted is unread.
  };
  static constexpr uint8_t kAllOpen = UINT8_MAX;

  // That of a chain which has both nodes.
  Outlook worst_with(const Outlook& other) const {
    return {std::min(age, other.age), std::max(unread, other.unread), std::min(open, other.open),
            std::max(wait, other.wait), std::max(busy, other.busy)};
  }

  Age age = Age::max();  // Of the unread value that is at risk, or else of the next victim.
  Unread unread = kSafe;
  uint8_t open = kAllOpen;  // The share of the memory, or of the job's, that is free or evictable.
  Age wait{0};              // How long the next copy has lately taken over a write,
  uint8_t busy = 0;         // and for how many hundredths of the time it has owed an answer.
};

// The default never spills.
struct Spill {
  static constexpr uint8_t kReserve = Outlook::kAllOpen / 8;  // For puts that cannot go elsewhere.
  static constexpr Age kQuick{20};
  static constexpr uint8_t kSaturated = 90;  // A chain that is less busy keeps up, however slowly.

  // For a writer that knows nothing of the other nodes, and so hopes that they are empty and idle.
  static constexpr Spill at_any_risk() { return {Age::max(), Age::max(), kReserve, kQuick}; }

  bool applies_to(const Outlook& node) const {
    return (slower_than > Age(0) && node.busy >= kSaturated && node.wait > slower_than) ||
           node.open < open_below || (node.unread >= Outlook::kAtRisk && node.age < younger_than) ||
           (node.unread >= Outlook::kMostlyAtRisk && node.age < mostly_younger_than);
  }
  bool operator==(const Spill&) const = default;

  Age younger_than{0};
  Age mostly_younger_than{0};
  uint8_t open_below = 0;
  Age slower_than{0};  // Or 0, for any.

  using IsMessage = void;
  static void fields(auto& m, auto& coder) {
    coder(m.younger_than, m.mostly_younger_than, m.open_below, m.slower_than);
  }
};

}  // namespace leasehold
