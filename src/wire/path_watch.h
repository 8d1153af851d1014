// Tells a TCP connection that a firewall or a NAT has forgotten from one that is cut, or whose peer
// is slow: its packets go unacknowledged, while a new connection to the same place is answered.
//
// One that is merely cut is worth keeping, since replies may yet come on it.
#pragma once

#include "wire/link_monitor.h"

namespace leasehold::wire {

class PathWatch {
 public:
  // While this lasts, the kernel probes the socket each second if it is idle.
  explicit PathWatch(const Fd& socket);
  PathWatch(const PathWatch&) = delete;
  PathWatch& operator=(const PathWatch&) = delete;
  ~PathWatch();

  // Call several times a second.
  bool is_forgotten(Time now);

 private:
  // Lasts while nothing is acknowledged.
  struct Doubt {
    Time since;
    Fd knock;  // A new connection, until it is answered.
    Time knock_again_at{0};
    Time verdict_at = kNever;
  };

  bool is_knock_answered(Doubt& doubt, Time now) const;

  const Fd& socket_;
  LinkMonitor monitor_{kNever};
  Time next_look_{0};
  std::optional<Doubt> doubt_;
};

}  // namespace leasehold::wire
