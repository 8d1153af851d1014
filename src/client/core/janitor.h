// A client's work in the background. It sends the releases that could not leave at once, complains
// of the nodes that it alone cannot reach, trims idle rings, lets go of dead nodes' segments, and
// does the chores of the other folders.
//
// Invariant: each node's chores are tasks of their own, so a silent node delays no other's. A look
// follows each call within a second, and each look says when the next is due. So a client that is
// idle, and has nothing left to do, never wakes.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "rpc/endpoint.h"
#include "rpc/executor.h"

namespace leasehold::client {

class Core;

inline constexpr Duration kLookEvery = 100ms;  // While something has to be tried again.
inline constexpr Duration kShortestChore = 500ms;
// A chore that is given up is sent again, which a busy node can least afford.
inline constexpr Duration kLongestChore = 8s;

// What the folders that are built on this one need done. Each may start tasks on the executor.
class Chores {
 public:
  virtual void begin(rpc::Executor& executor) = 0;
  virtual Time look(rpc::Executor& executor) = 0;  // Gives when the next is due.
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

  // There may be chores that can wait for a second. This is cheap while calls follow each other.
  void look_later() {
    if (state_.load() != State::kCalled && state_.exchange(State::kCalled) == State::kAsleep)
      wake();
  }
  void wake();
  // Whether it has its thread. If that could not be started, each wake() tries again, as does this.
  bool running();
  bool has_started() const { return running_; }

  // Makes a brief attempt, on this thread, to deliver those nodes' releases.
  void confirm(std::span<rpc::Endpoint* const> nodes, Duration limit);

 private:
  enum class State : uint8_t {
    kAsleep,    // No look is coming, but for the chores that the last one saw.
    kWatching,  // One is.
    kCalled,    // The same, and look_later() has been called since the last began.
  };

  void run();
  // These give how long it may be until the next look.
  Duration tidy();
  Duration send_releases(rpc::Endpoint& node, Time now);
  void sleep_until(Time due);
  void watch_for_cuts();
  // Also sends again those from before `cutoff` that its reply did not confirm. Says whether it
  // came.
  bool confirm_releases(rpc::Endpoint& node, Time cutoff);

  Core& core_;
  Chores& chores_;
  std::atomic<State> state_{State::kAsleep};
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
