// A control thread: a loop, its clients, and its own connections to the other nodes. A write and
// its acknowledgement stay on the thread that took it from the client.
#pragma once

#include "cluster/session.h"
#include "node/links.h"

namespace leasehold::node {

class Worker {
 public:
  struct Options {
    wire::Credentials credentials;
    Duration stall_timeout{};
    std::function<void(wire::Type, std::string, cluster::Waiter)> delegate;
    bool ticks = false;       // One worker runs the engine's timers and repair, and has no clients.
    bool for_health = false;  // See Session::Ports.
  };

  Worker(cluster::Engine& engine, Options options);
  ~Worker() { stop(); }
  void stop();

  // Any thread may call these.
  void serve(wire::Channel channel, const wire::Hello& hello,
             std::shared_ptr<const cluster::JobScope> job);
  // Tells each client that its writes have all been answered, and that no more will be taken.
  void dismiss_clients();
  bool clients_have_heard();
  wire::Loop& loop() { return loop_; }
  size_t peers() const { return peers_; }  // Connections that other nodes have made to it.
  // How long ago its loop last came round to its timer.
  Duration since_last_turn() const { return boot_time() - turned_at_.load(); }

 private:
  class Client;

  cluster::Context context() { return {store::Guard(engine_.replica.store()), evictor_, links_}; }
  void tick();
  void tick_for_clients();
  void visit_clients(const std::function<void(Client&)>& visitor);

  cluster::Engine& engine_;
  Options options_;
  std::atomic<size_t> peers_ = 0;
  std::atomic<Time> turned_at_{boot_time()};
  store::Evictor evictor_;
  wire::Loop loop_;
  Links links_;
};

}  // namespace leasehold::node
