// A control thread: a loop, its clients, and its own connections to the other nodes. A write and
// its acknowledgement stay on the thread that took it from the client.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <future>
#include <map>

#include "cluster/session.h"
#include "wire/dial.h"
#include "wire/loop.h"

namespace leasehold::node {

struct ClientCounts {
  uint64_t grants = 0;
  uint64_t releases = 0;
};

class Worker final : public cluster::Links {
 public:
  struct Options {
    wire::Credentials credentials;
    Duration stall_timeout{};
    std::function<void(wire::Type, std::string, cluster::Waiter)> delegate;
    bool ticks = false;  // One worker runs the engine's timers and repair, and has no clients.
  };

  Worker(cluster::Engine& engine, Options options);
  ~Worker() override { stop(); }
  void stop();

  // Any thread may call these.
  void serve(wire::Channel channel, const wire::Hello& hello);
  void add_counts(std::map<std::string, ClientCounts>& by_name);
  wire::Loop& loop() { return loop_; }

  void send(const std::shared_ptr<cluster::Peer>& peer, cluster::Traffic traffic,
            std::string_view frame, std::span<const Bytes> value,
            std::string_view trailer) override;

 private:
  class Client;
  class Link;

  cluster::Context context() { return {store::Guard(engine_.replica.store()), evictor_, *this}; }
  void tick();
  void flush_idle_hints();

  cluster::Engine& engine_;
  Options options_;
  store::Evictor evictor_;
  // By peer, and whether the link is for bulk traffic.
  absl::flat_hash_map<std::pair<cluster::Peer*, bool>, std::shared_ptr<Link>> links_;
  std::vector<std::future<void>> dialers_;
  Mutex mutex_;
  absl::flat_hash_map<const cluster::SessionCounts*, std::string> names_ ABSL_GUARDED_BY(mutex_);
  wire::Loop loop_;
};

}  // namespace leasehold::node
