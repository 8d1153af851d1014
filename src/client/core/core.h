// A client's state in one process. A forked child makes its own, and never touches its parent's:
// the sockets, locks and leases in it are the parent's.
#pragma once

#include "client/core/hedging.h"
#include "client/core/janitor.h"
#include "client/core/router.h"
#include "client/core/sign_of_life.h"
#include "client/core/sockets.h"
#include "client/placement/placement.h"
#include "client/queue/queue_renewer.h"
#include "client/reads/counts.h"
#include "client/reads/damaged_copies.h"
#include "client/reads/read_patterns.h"
#include "client/reads/shown_tokens.h"
#include "client/writes/abandoned_writes.h"
#include "client/writes/leftovers.h"
#include "client/writes/task_writes.h"

namespace leasehold::client {

class Core {
 public:
  Core(const std::vector<std::string>& seeds, const ClientOptions& client_options,
       uint64_t cluster = 0);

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
  Counts counts;        // It outlives the router's connections.
  Router router;
  Hedging hedging;
  AbandonedWrites abandoned_writes;
  TaskWrites task_writes;
  ReadPatterns read_patterns;
  DamagedCopies damaged_copies;
  ShownTokens shown_tokens;
  Placement placement{salt, router.host()};
  uint64_t closing_job = 0;  // Only a node's own client sets it. See wire::Remove.

  std::atomic<bool> closed{false};  // Its client has gone, and only leases keep it.

 private:
  uint64_t forks_;
  std::atomic<uint64_t> write_ids_;

 public:
  // Last, so that they stop first.
  Janitor janitor{*this};
  Renewer renewer{*this};
  Leftovers leftovers{*this};
  rpc::Executor helpers;
  std::array<rpc::Executor, 8> copiers;  // Each starts its thread at first use.
};

class PerProcess {
 public:
  PerProcess(std::vector<std::string> seeds, ClientOptions options);
  ~PerProcess();

  const std::shared_ptr<Core>& core();
  // With a job's secret, this process counts as the job's client from now on.
  void attend_job();

 private:
  std::vector<std::string> seeds_;
  ClientOptions options_;
  std::atomic<std::shared_ptr<Core>*> current_{nullptr};
};

}  // namespace leasehold::client
