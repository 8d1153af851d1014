// Removes the jobs that are idle or have been closed, as a client of its own cluster. The first
// member that is up does this, and it does no harm if several believe that they are.
//
// Invariant: an idle job is closed only on a census in which every member was turning its new
// clients away. Each remove names its job, so one that is late cannot touch a later job's keys.
#pragma once

#include <condition_variable>
#include <thread>

#include "client/jobs/job_census.h"
#include "node/former_clients.h"

namespace leasehold::node {

class JobReaper {
 public:
  // It reaches its own node, which advertises `address`, where that `listens`.
  JobReaper(cluster::Jobs& jobs, FormerClients& former, std::string address, std::string listens,
            std::string secret);
  ~JobReaper() { stop(); }

  // Call when the jobs change. The first call starts its thread.
  void wake();
  void stop();

 private:
  void run();
  bool has_work() const;
  Result<> look();
  Result<> remove_objects(const Client& client, const JobRecord& job) const;

  cluster::Jobs& jobs_;
  FormerClients& former_;
  const std::string address_;
  const std::string listens_;
  ClientOptions options_;
  std::optional<Client> client_;  // While there is work.
  std::atomic<bool> stopping_{false};
  std::mutex mutex_;
  std::condition_variable wake_;
  bool woken_ = false;
  std::thread thread_;
};

}  // namespace leasehold::node
