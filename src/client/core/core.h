// A client's state in one process. A forked child makes its own, and never touches its parent's:
// the sockets, locks and leases in it are the parent's.
#pragma once

#include "client/core/hedging.h"
#include "client/core/router.h"
#include "client/core/sign_of_life.h"
#include "client/core/sockets.h"
#include "client/core/timeouts.h"
#include "rpc/executor.h"

namespace leasehold::client {

class Core {
 public:
  // What the folders that are built on this one keep in each process. See client/process.h.
  template <typename Part>
  Part& part();

  bool inherited() const;
  uint64_t next_write_id();
  // These never wait.
  void release(Endpoint& endpoint, std::span<const wire::Release> releases);
  void send_releases(std::span<Endpoint* const> endpoints, bool counts_follow = false);

  const ClientOptions options;
  const bool has_job_secret;
  SignOfLife sign_of_life{has_job_secret};
  Sockets sockets;      // Only a job's are listed.
  const uint64_t salt;  // Spreads clients over the copies of a hot object.
  Router router;
  Hedging hedging;
  Timeouts timeouts{options.timeout};
  uint64_t closing_job = 0;  // Only a node's own client sets it. See wire::Remove.

  std::atomic<bool> closed{false};  // Its client has gone, and only leases keep it.

 protected:
  Core(const std::vector<std::string>& seeds, const ClientOptions& client_options,
       uint64_t cluster);
  ~Core() = default;

 private:
  uint64_t forks_;
  std::atomic<uint64_t> write_ids_;
};

}  // namespace leasehold::client
