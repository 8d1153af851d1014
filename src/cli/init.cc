// Founds a cluster.
#include "base/units.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "control/founding.h"
#include "control/timing.h"
#include "wire/secret.h"

namespace leasehold::cli {
namespace {

bool found(const control::ClusterOptions& cluster, Duration timeout) {
  const Time began = boot_time();
  Progress progress(false, "waiting for etcd");
  const auto pause = [&](const std::string& why) -> Result<> {
    if (timeout > 0s && boot_time() - began > timeout)
      return fail(Errc::kUnavailable, "gave up after {}: {}", format_duration(timeout), why);
    progress.set("waiting: " + why);
    if (pause_unless_stopped(control::kRetryPeriod)) return {};
    return fail(Errc::kInterrupted, "interrupted");
  };
  return must(control::found_cluster(cluster, {control::kReregisterTime, pause}));
}

}  // namespace

void init(const Settings& settings, Duration timeout) {
  control::ClusterOptions cluster = settings.node.cluster;
  if (cluster.etcd.empty()) quit(Exit::kInvalid, "give --etcd, as for the cluster's nodes");
  if (!settings.etcd_password_file.empty())
    cluster.etcd_password = must(wire::read_secret_file(settings.etcd_password_file));
  setenv("GRPC_DNS_RESOLVER", "native", 0);  // As a node does.
  catch_stop_signals();
  print(fmt::format("the cluster \"{}\" {}\n", cluster.name,
                    found(cluster, timeout) ? "is founded" : "exists already"));
}

}  // namespace leasehold::cli
