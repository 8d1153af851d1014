#include "metrics/server.h"

#include <httplib.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/units.h"
#include "metrics/exposition.h"
#include "metrics/pool.h"
#include "wire/socket.h"

namespace leasehold::metrics {
namespace {

constexpr size_t kThreads = 4;
constexpr time_t kPatienceSeconds = 1;  // With a silent client, who holds one of those threads.
constexpr const char* kText = "text/plain; charset=utf-8";

void answer(httplib::Response& response, bool good, const std::string& text) {
  response.status = good ? 200 : 503;
  response.set_content(text + "\n", kText);
}

}  // namespace

Server::Server() : http_(std::make_unique<httplib::Server>()) {
  http_->set_keep_alive_max_count(1).set_keep_alive_timeout(kPatienceSeconds);
  http_->set_read_timeout(kPatienceSeconds).set_payload_max_length(0);
  // The library's default, SO_REUSEPORT, would let two nodes answer on one port by turns.
  http_->set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });

  http_->Get("/healthz", [this](const httplib::Request&, httplib::Response& response) {
    const node::Node* node = node_;
    const Result<> health = node != nullptr ? node->health() : Result<>();
    answer(response, health.ok(), health.ok() ? "ok" : health.error().message);
  });
  http_->Get("/readyz", [this](const httplib::Request&, httplib::Response& response) {
    const node::Node* node = node_;
    const bool ready = node != nullptr && node->ready();
    answer(response, ready,
           ready             ? "ready"
           : node != nullptr ? "not a member, or catching up"
                             : "starting");
  });
  http_->Get("/metrics", [this](const httplib::Request&, httplib::Response& response) {
    const node::Node* node = node_;
    if (node == nullptr) return answer(response, false, "starting");
    response.set_content(exposition(node->stats()), "text/plain; version=0.0.4; charset=utf-8");
  });
}

Result<std::unique_ptr<Server>> Server::start(const std::string& address) try {
  const Result<wire::HostPort> parsed = wire::HostPort::parse(address);
  if (!parsed.ok()) return fail(parsed.error().code, "metrics: {}", parsed.error().message);
  const std::string& host = parsed->host;
  int port = parsed->port;

  std::unique_ptr<Server> server(new Server);
  httplib::Server& http = *server->http_;
  errno = EADDRNOTAVAIL;  // A name that does not resolve sets none.
  if (port == 0 ? (port = http.bind_to_any_port(host)) < 0 : !http.bind_to_port(host, port)) {
    return fail(Errc::kInvalidArgument, "metrics: cannot listen on {}: {}", printable(address),
                errno_text());
  }
  server->address_ = wire::HostPort{host, static_cast<uint16_t>(port)}.text();
  auto pool = std::make_unique<Pool>(kThreads);
  http.new_task_queue = [taken = pool.get()] { return taken; };
  server->thread_ = std::thread([&http] { http.listen_after_bind(); });
  std::ignore = pool.release();                          // That thread deletes it.
  while (!http.is_running()) std::this_thread::yield();  // Until then, stop() would do nothing.
  return server;
} catch (const std::system_error& error) {
  return fail(Errc::kInvalidArgument,
              "metrics: cannot start a thread: {}; raise the limit on processes (ulimit -u, or a "
              "container's pids.max)",
              error.what());
}

Server::~Server() {
  http_->stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace leasehold::metrics
