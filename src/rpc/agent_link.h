// A client's way to its host's agent, which carries many clients' requests on one connection to
// each node. Any thread may use it.
//
// Invariant: the agent only ever saves work. If there is none, or it fails or stalls, requests go
// straight to their nodes.
#pragma once

#include <array>
#include <atomic>

#include "rpc/reactor.h"
#include "wire/agent_messages.h"
#include "wire/dial.h"

namespace leasehold::rpc {

class AgentLink {
 public:
  AgentLink(std::string name, const wire::Credentials& credentials)
      : name_(std::move(name)), credentials_(credentials) {}

  // One to the agent's thread for the node at that place in the map, or null.
  Connection* connection(Reactor& reactor, size_t place, bool may_dial, Time now, Effect effect);
  bool connected() const { return threads_ > 0; }
  void note_failure(Time now);
  Duration tidy(Time now);

 private:
  Result<Fd> connect(uid_t user, size_t thread) const;
  size_t count_threads();
  Result<wire::Channel> dial(size_t thread, Time now) const;

  const std::string name_;
  const wire::Credentials& credentials_;
  std::atomic<uid_t> user_{0};
  std::atomic<size_t> threads_{0};  // 0 while there is no agent.
  std::atomic<Time> failed_at_{Time::min() / 2};
  std::array<Pool, wire::kMaxAgentThreads> pools_;
};

}  // namespace leasehold::rpc
