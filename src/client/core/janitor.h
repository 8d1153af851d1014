// A client's work in the background. It sends the releases that could not leave at once, complains
// of the nodes that it alone cannot reach, trims idle rings, lets go of dead nodes' segments, and
// does the chores of the other folders.
//
// Invariant: each node's chores are tasks of their own, so a silent node delays no other's.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "rpc/endpoint.h"
#include "rpc/executor.h"

namespace leasehold::client {

class Core;

inline constexpr Duration kLookEvery = 100ms;
inline constexpr Duration kShortestChore = 500ms;
// Giving up on a node costs the connection, and a busy node can least afford to greet all its
// clients again.
inline constexpr Duration kLongestChore = 8s;

// What the folders that are built on this one need done. Each may start tasks on the executor.
class Chores {
 public:
  struct Outlook {
    Time next_due = kNever;
    bool has_more = false;  // So the next look comes within kLookEvery.
  };

  virtual void begin(rpc::Executor& executor) = 0;
  virtual Outlook look(rpc::Executor& executor) = 0;
  // On the thread that closes the client, once the tasks have ended.
  virtual void finish() = 0;
  // On the thread of a call that waits on a connection, which may be the only one that the node
  // allows.
  virtual void while_waiting_on(rpc::Endpoint& node) = 0;

 protected:
  ~Chores() = default;
};

class Janitor {
 public:
  Janitor(Core& core, Chores& chores) : core_(core), chores_(chores) {}
  // Finishes the chores, and makes a last, brief attempt to deliver the releases.
  ~Janitor();

  // There may be chores soon. This is cheap when it knows already.
  void look_later() {
    if (!watching_.load()) wake();
  }
  void wake();
  // Whether it has its thread. If that could not be started, each wake() tries again, as does this.
  bool running();

  // Makes a brief attempt, on this thread, to deliver those nodes' releases.
  void confirm(std::span<rpc::Endpoint* const> nodes, Duration limit);

 private:
  void run();
  // Gives how long it may be until the next look.
  Duration tidy();
  void watch_for_cuts();
  // Also sends again those from before `cutoff` that its reply did not confirm.
  void confirm_releases(rpc::Endpoint& node, Time cutoff);

  Core& core_;
  Chores& chores_;
  std::atomic<bool> watching_{false};
  std::atomic<bool> running_{false};
  Mutex mutex_;
  bool woken_ ABSL_GUARDED_BY(mutex_) = false;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::shared_ptr<rpc::Task> task_ ABSL_GUARDED_BY(mutex_);
  // The nodes with such a chore under way. Only the tasks use these.
  absl::flat_hash_set<rpc::Endpoint*> releasing_;
  absl::flat_hash_set<rpc::Endpoint*> watched_;
  rpc::Executor executor_;
};

}  // namespace leasehold::client
