// Connections to one place that no thread is using. Any thread may use it.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"

namespace leasehold::rpc {

class Connection;

class Pool {
 public:
  Pool();
  ~Pool();

  // The one that was used last, or null. With `may_wait`, it may be one that is being dialled. That
  // keeps its place in the queue of a node that is slow to greet: starting again would add to the
  // node's work, and a crowd of clients that did so would keep each other out.
  std::unique_ptr<Connection> take(bool may_wait, Time now);
  static void give_back(std::unique_ptr<Connection> connection);
  // Drops the dead and the spares that have long been idle, and has the rest do their chores. Gives
  // how long until there may be more.
  Duration tidy(Duration keep_spares_for, Time now);
  // After tidy(), that of a connection by shared memory, or -1. It hangs up if its node ends.
  int socket_of_rings();
  void drop_spares();
  void clear();

 private:
  void keep(std::unique_ptr<Connection> connection);

  // It owns this one, which is open and was used last. So one thread's calls take no lock.
  std::atomic<Connection*> last_{nullptr};
  Mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::rpc
