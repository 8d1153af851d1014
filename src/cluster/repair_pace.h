// Chooses how much repair may have in flight to one receiver, where the operator has set no rate.
//
// Repair sends a burst in each round. Clients' bytes share the links and the receiver's threads, so
// a client waits for repair about as long as repair's own last request does. The window follows
// that wait. Senders to one receiver all see its queue, and so share one budget with no messages.
//
// Invariant: the window is never below `least`, so repair always ends.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/units.h"

namespace leasehold::cluster {

class RepairPace {
 public:
  static constexpr double kMost = 160.0 * kMiB;  // 8 GiB a second.
  // Where there are no clients. A burst is then answered just before the next round.
  static constexpr Duration kIdleWait = 19ms;

  struct Round {
    Duration quickest = kNever;  // Of the answers that came in it.
    Duration slowest{0};
    bool held_back = false;  // Repair would have sent more.
  };
  struct Aim {
    Duration wait{0};  // That repair may add to a client's.
    double least = 0;
  };

  // Gives the bytes that may be in flight in the next round.
  double after(const Round& round, const Aim& aim);

 private:
  double window_ = 0;
  Duration unqueued_ = kNever;  // The quickest answer so far.
};

}  // namespace leasehold::cluster
