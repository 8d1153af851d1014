// A client's state in one process. A forked child makes its own, and never touches its parent's:
// the sockets, locks and leases in it are the parent's.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/abandoned_writes.h"
#include "client/damaged_copies.h"
#include "client/hedging.h"
#include "client/janitor.h"
#include "client/queue_placement.h"
#include "client/queue_renewer.h"
#include "client/read_log.h"
#include "client/router.h"
#include "client/task_writes.h"

namespace leasehold::client {

class Core {
 public:
  Core(const std::vector<std::string>& seeds, const ClientOptions& client_options,
       uint64_t cluster = 0);

  bool inherited() const;
  uint64_t next_write_id();
  // These never wait. Those that are for one agent leave together.
  void release(Endpoint& endpoint, std::span<const wire::Release> releases);
  void send_releases(std::span<Endpoint* const> granters);
  // Names a read to the copies that did not serve it, in case the one that did cannot tell them.
  // That leaves with the next releases.
  void tell_other_copies(const ReadLog::Object& object, Version version, wire::Reading read,
                         const Endpoint& granter);
  // Whether the cluster keeps other copies, and has none of that key's up, nor a stand-in.
  bool is_alone(const Endpoint& granter, uint64_t hash) const;

  // Leases of `reads=` objects that have been read in full. Releasing one by its token is a read.
  void note_verified(Holding& holding, bool verified);
  wire::Release release_of(const wire::TokenBytes& token);

  const ClientOptions options;
  const uint64_t salt;  // Spreads clients over the copies of a hot object.
  Router router;
  Hedging hedging;
  AbandonedWrites abandoned_writes;
  TaskWrites task_writes;
  ReadLog read_log;
  DamagedCopies damaged_copies;
  Placement placement{salt};

 private:
  uint64_t forks_;
  std::atomic<uint64_t> write_ids_;
  Mutex mutex_;
  absl::flat_hash_set<Holding*> verified_ ABSL_GUARDED_BY(mutex_);
  Mutex told_mutex_;
  std::vector<Endpoint*> told_ ABSL_GUARDED_BY(told_mutex_);  // Of reports that have yet to leave.
  std::atomic<bool> has_told_{false};

 public:
  // Last, so that they stop first.
  Janitor janitor{*this};
  Renewer renewer{*this};
  rpc::Executor helpers;
};

class PerProcess {
 public:
  PerProcess(std::vector<std::string> seeds, ClientOptions options);
  ~PerProcess();

  const std::shared_ptr<Core>& core();

 private:
  std::vector<std::string> seeds_;
  ClientOptions options_;
  std::atomic<std::shared_ptr<Core>*> current_{nullptr};
};

}  // namespace leasehold::client
