// A lifeline is an idle TCP connection whose orderly close proves that a node's process has ended.
//
// Invariant: once a node has said that it holds a lifeline, it never closes that in order while it
// may serve. It only resets it. The kernel sends the FIN, after the process's last thread has gone.
//
// A firewall can send a reset or refuse a connection, so those prove nothing. A relay can send a
// FIN, so a node holds one only if both ends see the same addresses and ports.
#pragma once

#include <deque>

#include "control/lifeline.h"
#include "wire/dial.h"
#include "wire/partition_map.h"

namespace leasehold::node {

// It blocks. The result is null if a relay or a translation of addresses lies between.
Result<std::shared_ptr<control::Lifeline>> tie_lifeline(const wire::Credentials& credentials,
                                                        const Member& peer, Duration timeout);

// The ends that a node holds for its watchers. This must outlast its service.
class HeldLifelines {
 public:
  // For one thread at a time.
  void hold(wire::Channel channel, const wire::Hello& hello);

 private:
  std::deque<wire::Channel> held_;
};

}  // namespace leasehold::node
