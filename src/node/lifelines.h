// A lifeline is an idle TCP connection whose orderly close proves that a node's process has ended.
//
// Invariant: once a node has said that it holds a lifeline, it never closes that in order while it
// may serve. It only resets it. The kernel sends the FIN, after the process's last thread has gone.
//
// A firewall can send a reset or refuse a connection, so those prove nothing. A relay can send a
// FIN, even from the node's own address and port, so only one that the node's kernel has signed
// gets through. The signature covers the addresses and ports, so both ends must see the same. Its
// key comes from the secret, so a relay that reads the handshake cannot sign.
#pragma once

#include <deque>

#include "control/membership/lifeline.h"
#include "wire/dial.h"
#include "wire/partition_map.h"

namespace leasehold::node {

// It blocks. The result is null if the ends see different addresses, or the kernel cannot sign.
Result<std::shared_ptr<control::Lifeline>> tie_lifeline(const wire::Credentials& credentials,
                                                        const Member& peer, Duration timeout);

// The ends that a node holds for its watchers. This must outlast its service.
class HeldLifelines {
 public:
  // For one thread at a time.
  void hold(wire::Channel channel, const wire::Hello& hello, std::string_view secret);

 private:
  std::deque<wire::Channel> held_;
};

}  // namespace leasehold::node
