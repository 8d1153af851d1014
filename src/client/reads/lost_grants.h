// The lookups that had no answer before their calls ended. Each may have been granted, and would
// then keep a `reads` object from other readers. So each is named to its node, which releases it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/mutex.h"
#include "rpc/endpoint.h"

namespace leasehold::client {

class Core;

class LostGrants {
 public:
  struct Lookup {
    std::string key;
    uint64_t id = 0;  // See wire::Search.
    uint32_t unanswered = 0;
    Time lost_at{0};
  };

  // Any thread may call it. Beyond a bound, the lookup is left to expire.
  void add(rpc::Endpoint& node, Lookup lookup);
  // Gives each node once. Its caller must run name_all() for it.
  std::vector<rpc::Endpoint*> take_new_nodes();
  // Runs as a task, until the node has none left.
  void name_all(Core& core, rpc::Endpoint& node);

 private:
  std::vector<Lookup> take_window(rpc::Endpoint& node);

  Mutex mutex_;
  absl::flat_hash_map<rpc::Endpoint*, std::deque<Lookup>> by_node_ ABSL_GUARDED_BY(mutex_);
  std::vector<rpc::Endpoint*> new_nodes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::client
