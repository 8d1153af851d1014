// Serves /metrics, /healthz and /readyz over HTTP, on threads of its own. It only reads the node,
// and shows no key or value.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <thread>

#include "node/node.h"

namespace httplib {
class Server;
}

namespace leasehold::metrics {

class Server {
 public:
  // Until watch() is called, it reports a node that is healthy and not ready.
  static Result<std::unique_ptr<Server>> start(const std::string& address);
  ~Server();

  // `node` must outlive the server.
  void watch(const node::Node& node) { node_ = &node; }
  const std::string& address() const { return address_; }

 private:
  Server();

  std::unique_ptr<httplib::Server> http_;
  std::atomic<const node::Node*> node_ = nullptr;
  std::string address_;
  std::thread thread_;
};

}  // namespace leasehold::metrics
