// A control thread: a loop, its clients, and its own connections to the other nodes. A write and
// its acknowledgement stay on the thread that took it from the client.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "cluster/session.h"
#include "node/links.h"

namespace leasehold::node {

struct ClientCounts {
  uint64_t grants = 0;
  uint64_t releases = 0;
};

class Worker {
 public:
  struct Options {
    wire::Credentials credentials;
    Duration stall_timeout{};
    std::function<void(wire::Type, std::string, cluster::Waiter)> delegate;
    bool ticks = false;  // One worker runs the engine's timers and repair, and has no clients.
  };

  Worker(cluster::Engine& engine, Options options);
  ~Worker() { stop(); }
  void stop();

  // Any thread may call these.
  void serve(wire::Channel channel, const wire::Hello& hello);
  void add_counts(std::map<std::string, ClientCounts>& by_name);
  wire::Loop& loop() { return loop_; }

 private:
  class Client;

  cluster::Context context() { return {store::Guard(engine_.replica.store()), evictor_, links_}; }
  void tick();

  cluster::Engine& engine_;
  Options options_;
  store::Evictor evictor_;
  Mutex mutex_;
  absl::flat_hash_map<const cluster::SessionCounts*, std::string> names_ ABSL_GUARDED_BY(mutex_);
  wire::Loop loop_;
  Links links_;
};

}  // namespace leasehold::node
