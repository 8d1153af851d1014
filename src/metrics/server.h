// Serves /metrics, /healthz and /readyz. It only reads the node, and shows no key or value.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "metrics/http_server.h"
#include "node/node.h"

namespace leasehold::metrics {

class Server {
 public:
  // Until watch() is called, it reports a node that is healthy and not ready.
  static Result<std::unique_ptr<Server>> start(const std::string& address);

  // `node` must outlive the server.
  void watch(const node::Node& node) { node_ = &node; }
  std::string address() const { return http_->address(); }

 private:
  Server() = default;

  std::atomic<const node::Node*> node_ = nullptr;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace leasehold::metrics
