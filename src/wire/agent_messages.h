// What passes between a client and its host's agent. docs/protocol.md explains it.
//
// One connection carries a numbered stream for each node. The agent answers a forwarded request
// with the node's own reply.
#pragma once

#include <fmt/core.h>

#include "wire/messages.h"

namespace leasehold::wire {

inline constexpr uint32_t kMaxForward = 2 * kMiB;
inline constexpr size_t kMaxAgentThreads = 32;

// The abstract socket of one of an agent's threads.
inline std::string agent_socket(std::string_view name, uint32_t user, size_t thread) {
  return fmt::format("leasehold-agent/{}/{}/{}", name, user, thread);
}

struct OpenStream {  // It is answered by StreamOpened or StreamClosed.
  static constexpr Type kType = Type::kOpenStream;
  uint32_t stream = 0;
  std::string address;
  NodeId node = 0;
  LH_FIELDS(m.stream, m.address, m.node)
};

struct StreamOpened {
  static constexpr Type kType = Type::kStreamOpened;
  uint32_t stream = 0;
  uint64_t incarnation = 0;
  uint64_t ticks = 0;
  LH_FIELDS(m.stream, m.incarnation, m.ticks)
};

// From either side. What the stream has unanswered stays so. A node that stops cleanly sends it
// too.
struct StreamClosed {
  static constexpr Type kType = Type::kStreamClosed;
  uint32_t stream = 0;
  std::string why;
  bool settled = false;  // No write that is unanswered has taken effect, or will.
  LH_FIELDS(m.stream, m.why, m.settled)
};

// The rest of the body goes to the node. It is one request with its value, whose reply comes back
// under this frame's id. If that is 0, it is any number of frames that have no reply.
struct Forward {
  static constexpr Type kType = Type::kForward;
  uint32_t stream = 0;
  uint32_t batch = 0;  // The client sleeps on until all the requests with this number are answered.
  LH_FIELDS(m.stream, m.batch)
};

}  // namespace leasehold::wire
