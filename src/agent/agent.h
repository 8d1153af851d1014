// A host's agent. It carries the small requests of the host's clients on one connection to each
// node, so that they share packets and wake-ups. It knows nothing of keys, leases or the map.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "leasehold/result.h"

namespace leasehold::agent {

struct AgentOptions {
  std::string name = "default";  // Clients choose an agent by it.
  std::string secret;
  unsigned threads = 0;  // The default follows the number of cores.
};

class Agent {
 public:
  // Returns once it listens. Destroying it stops it.
  static Result<std::unique_ptr<Agent>> start(const AgentOptions& options);
  ~Agent();

 private:
  struct Thread;

  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace leasehold::agent
