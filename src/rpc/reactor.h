// The connections that one thread is using, and the one place where it waits for them.
//
// Invariant: a connection is either in its pool or in one reactor, so using it takes no lock and no
// reply passes between threads. All the calls of that thread share it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "rpc/connection.h"

namespace leasehold::rpc {

class Reactor {
 public:
  class Scope;

  Reactor() = default;
  Reactor(const Reactor&) = delete;
  Reactor& operator=(const Reactor&) = delete;
  ~Reactor();

  // An open connection of that pool which can take a request now, or one that is being dialled if
  // `may_wait`. Null if a new one should be made.
  Connection* find(Pool& pool, bool may_wait, Time now, Effect effect = Effect::kNone,
                   bool parked = false);
  Connection& adopt(std::unique_ptr<Connection> connection);

  // A crowd of clients that each dialled hundreds of nodes at once would fill the network's queues
  // for seconds. Their dials would time out, and so would the nodes' calls to each other. So a
  // thread has few under way, and begins the rest as those end or stall.
  static constexpr size_t kMostDials = 16;
  bool has_room_to_dial(Time now) const { return dials_under_way(now) < kMostDials; }

  // How many nodes the cluster has, which decides how long it polls.
  void note_nodes(size_t nodes) { nodes_ = nodes; }
  // Looks at the connections that it has taken up after a rest, with one system call for all.
  void probe(Time now);
  void flush(Time now);
  // Sends and receives what it can. It first sleeps, unless something has set `awake`, until there
  // is something to do, one of the `others` has an event, or `until`.
  void turn(Time until, const bool& awake, std::span<pollfd> others = {});
  // Returns once `signal` is raised, or at `until`. It may return early. It gives a time after
  // which every connection was looked at.
  Time wait(Signal& signal, Time until);
  // Gives back the connections that no call is using. A handler of a reply must not call it.
  void sweep();
  // For a forked child, whose connections are its parent's. They are leaked untouched.
  void disown();

 private:
  struct Held {
    const Pool* pool;  // So that a search touches no other connection.
    std::unique_ptr<Connection> connection;
  };

  size_t dials_under_way(Time now) const;
  void begin_dials(Time now);
  // Sleeps until one late reply has come, if many are due. Says whether it did.
  bool sleep_through_replies(Time until);

  absl::InlinedVector<Held, 8> connections_;
  bool must_probe_ = false;
  bool has_dials_put_off_ = false;
  Time looked_at_{0};
  size_t nodes_ = 0;
};

// The thread's reactor, which lasts as long as its outermost scope.
class Reactor::Scope {
 public:
  Scope();
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  ~Scope();

  Reactor* operator->() const { return reactor_; }
  Reactor& operator*() const { return *reactor_; }

 private:
  std::optional<Reactor> own_;
  Reactor* reactor_;
};

}  // namespace leasehold::rpc
