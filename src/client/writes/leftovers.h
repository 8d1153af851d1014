// The placed values that may have been stored, though their keys were given to no one. A task of
// its own fences off each one's put, and then removes it. Any thread may use it.
//
// Invariant: a key stays listed until its remove has been acknowledged, or can never be.
#pragma once

#include "client/placement/avoided.h"
#include "client/writes/abandoned_writes.h"
#include "rpc/executor.h"

namespace leasehold::client {

class Call;
class Core;

class Leftovers {
 public:
  struct Leftover {
    std::string key;
    std::optional<SentWrite> put;  // If that may still be on its way.
    NodeSet avoided;  // Its chain, if that is avoided for this put's sake until it answers.
  };

  explicit Leftovers(Core& core) : core_(core) {}
  ~Leftovers() { await_removal(); }

  void add(std::vector<Leftover> leftovers);
  // Waits until those that are listed are gone, but no longer than a failover should take.
  void await_removal();
  bool is_idle();

 private:
  void run();
  // One attempt, which lasts as long as the call. Says whether none is left.
  bool remove_all(Call& call);

  Core& core_;
  Mutex mutex_;
  std::vector<Leftover> waiting_ ABSL_GUARDED_BY(mutex_);
  bool running_ ABSL_GUARDED_BY(mutex_) = false;
  rpc::Executor executor_;
};

}  // namespace leasehold::client
