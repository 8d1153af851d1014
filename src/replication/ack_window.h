// Decides how long a last copy holds back the acknowledgements of one link, once their clients have
// had their answers. Many then share one message, and one wake-up of the head.
//
// Invariant: none waits for longer than kLongest. They wait only on a link that has been busy for a
// while, where a later write will take them along, so that no timer has to wake the node.
#pragma once

#include <utility>

#include "base/clock.h"

namespace leasehold::replication {

class AckWindow {
 public:
  static constexpr Duration kUsual = 4ms;
  static constexpr Duration kLongest = 10ms;
  static constexpr int kBusyTurns = 64;

  // Call once for the acknowledgements of a turn. Gives how long all that are held may still wait.
  Duration note_acknowledgement(Time now, bool is_first) {
    const bool follows_closely = now - std::exchange(last_, now) < kUsual;
    busy_ = std::clamp(busy_ + (follows_closely ? 1 : -4), 0, 2 * kBusyTurns);
    if (is_first) opened_ = now;
    return busy_ < kBusyTurns || now - opened_ >= kUsual ? 0s : opened_ + kLongest - now;
  }

 private:
  Time opened_{0};
  Time last_{0};
  int busy_ = 0;
};

}  // namespace leasehold::replication
