// Tells a link that is cut from one whose peer is busy. A kernel acknowledges what it is sent
// however far behind its process is, and says so even when it has no room for more.
#pragma once

#include <optional>

#include "base/clock.h"
#include "base/fd.h"

namespace leasehold::wire {

class LinkMonitor {
 public:
  enum class State : uint8_t {
    kIdle,     // The peer's kernel has all that was sent.
    kHeard,    // It has acknowledged something since the last look.
    kMoving,   // It has, and more is queued here: the network is the limit, not the peer.
    kWaiting,  // It has acknowledged nothing, but it is too soon to tell.
    kDoubted,
    kCut,
  };

  // `silence_timeout` comes on top of an allowance for the queues on the path.
  explicit LinkMonitor(Duration silence_timeout) : silence_timeout_(silence_timeout) {}

  // If the network limits that socket now, how long ago its peer's kernel last acknowledged
  // something. Otherwise kNever.
  static Duration since_moved(const Fd& socket);

  // Call several times a second, until it gives kIdle. While a reply is `awaited` an idle
  // connection is probed, so go on calling.
  State look(const Fd& socket, bool awaited, Time now);
  // Call when the peer has shown by other means that it hears.
  void reset() { waiting_since_.reset(); }

 private:
  Duration silence_timeout_;
  std::optional<Time> waiting_since_;
  bool probing_ = false;
};

}  // namespace leasehold::wire
