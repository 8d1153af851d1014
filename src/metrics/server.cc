#include "metrics/server.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "metrics/exposition.h"

namespace leasehold::metrics {
namespace {

// `node` is null while it starts.
Page page_at(std::string_view path, const node::Node* node) {
  if (path == "/healthz") {
    const Result<> health = node != nullptr ? node->health() : Result<>();
    return health.ok() ? Page{200, "ok\n"} : Page{503, health.error().message + "\n"};
  }
  if (path != "/readyz" && path != "/metrics") return {404, "try /metrics, /healthz or /readyz\n"};
  if (node == nullptr) return {503, "starting\n"};
  if (path == "/metrics")
    return {200, exposition(node->stats()), "text/plain; version=0.0.4; charset=utf-8"};
  return node->ready() ? Page{200, "ready\n"} : Page{503, "not a member, or catching up\n"};
}

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const std::string& address) {
  std::unique_ptr<Server> server(new Server);
  auto http = HttpServer::start(
      address, [&node = server->node_](std::string_view path) { return page_at(path, node); });
  if (!http.ok()) return restate(http.error(), "metrics: {}", http.error().message);
  server->http_ = std::move(*http);
  return server;
}

}  // namespace leasehold::metrics
