// Finds the clients of jobs that were connected to an earlier process of this node, and still live.
// One that is paused cannot connect again, but its kernel answers at a port that it holds open.
//
// Invariant: a client is listed in the segment while it is connected. If the node ends first, it
// stays listed for as long as its port takes a connection and leaves it alone. Only the host
// that a client came from is dialled.
#pragma once

#include <map>

#include "cluster/jobs.h"
#include "segment/memo.h"

namespace leasehold::node {

class FormerClients {
 public:
  FormerClients(segment::Memory& memory, cluster::Jobs& jobs);

  // For one connection, which passes it its client's port, and drops it as it ends.
  std::function<void(uint16_t)> watch(uint64_t job, std::string host);
  void stop();  // From now on, it is the node that ends connections.
  // Counts a visit to each job that is about to be idle, if such a client lives. It may block.
  void look();

 private:
  struct Port {
    uint64_t job = 0;
    std::string address;
    auto operator<=>(const Port&) const = default;
    LH_FIELDS(m.job, m.address)
  };

  void count(const Port& port, int change);
  bool any_lives(uint64_t job);
  void keep() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  cluster::Jobs& jobs_;
  std::map<uint64_t, Fd>
      held_;  // By job, a connection to a client that lives. Only look() uses it.
  Mutex mutex_;
  segment::Memo memo_ ABSL_GUARDED_BY(mutex_);
  std::map<Port, int> connections_ ABSL_GUARDED_BY(mutex_);
  std::vector<Port> former_ ABSL_GUARDED_BY(mutex_);
  bool stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace leasehold::node
