// Runs one node until it is told to stop, or can no longer be trusted to serve.
#include <poll.h>
#include <spdlog/spdlog.h>

#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/file_limit.h"
#include "cli/log.h"
#include "cli/signals.h"
#include "control/etcd/etcd_client.h"
#include "metrics/server.h"
#include "wire/secret.h"

namespace leasehold::cli {
namespace {

constexpr Duration kReadyPoll = 2ms;  // At first. It grows with the time waited.
constexpr Duration kHealthPoll = 200ms;

node::NodeOptions with_secrets(const Settings& settings) {
  node::NodeOptions options = settings.node;
  if (!settings.secret_file.empty())
    options.secret = must(wire::read_secret_file(settings.secret_file));
  if (!settings.etcd_password_file.empty()) {
    options.cluster.etcd_password = must(wire::read_secret_file(settings.etcd_password_file));
  }
  return options;
}

// A log that is full, or that no one reads, neither ends the node nor holds it up.
bool announce(const std::string& line) {
  pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
  return poll(&output, 1, 0) == 1 && output.revents == POLLOUT &&
         write(STDOUT_FILENO, line.data(), line.size()) > 0;
}

}  // namespace

void serve(const Settings& settings) {
  spdlog::set_level(spdlog::level::from_str(settings.log_level));
  raise_file_limit();
  // gRPC's own resolver knows only DNS and /etc/hosts. No other thread runs yet.
  setenv("GRPC_DNS_RESOLVER", "native", 0);
  log_without_blocking();
  const node::NodeOptions options = with_secrets(settings);

  // Reserving a large segment takes minutes. Probes are answered meanwhile, and a signal ends the
  // process as a crash would, which a segment survives at any instant.
  std::unique_ptr<node::Node> node;
  std::unique_ptr<metrics::Server> metrics;
  if (!settings.metrics.empty()) {
    metrics = must(metrics::Server::start(settings.metrics));
    spdlog::info("metrics at http://{}/metrics", metrics->address());
  }
  node = must(node::Node::start(options));
  if (!options.cluster.etcd.empty()) control::keep_grpc_running();
  if (metrics) metrics->watch(*node);
  catch_stop_signals();

  bool announced = false;
  Duration pause = kReadyPoll;
  do {
    must(node->health());
    if (!announced && node->ready()) announced = announce("ready " + node->address() + "\n");
    pause = announced ? kHealthPoll : std::min(pause + pause / 64, kHealthPoll);
  } while (!node->stopped() && pause_unless_stopped(pause));
  spdlog::info("stopping");
}

}  // namespace leasehold::cli
