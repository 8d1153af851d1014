// How a node joins a cluster.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "leasehold/result.h"
#include "leasehold/types.h"

namespace leasehold::control {

struct ClusterOptions {
  std::vector<std::string> etcd;  // URLs. Empty for a node on its own.
  std::string name = "default";   // Keeps clusters that share an etcd apart.
  int copies = 2;
  std::string host;  // The failure domain. The default is the machine's host name.
  std::string rack;  // Machines that may be lost together. Empty if that is not known.
  // How long the others wait for this node to come back before they make its copies anew.
  std::optional<Duration> rejoin_wait;
  // The least silence after which this node suspects another. It is never under kPingTimeout.
  std::optional<Duration> suspect_after;
  std::string etcd_ca_file;
  std::string etcd_cert_file;
  std::string etcd_key_file;
  std::string etcd_user;
  std::string etcd_password;
  std::function<Duration()> wall_clock = [] {
    return std::chrono::system_clock::now().time_since_epoch();
  };
};

// As far as that is possible without etcd.
Result<> check_options(const ClusterOptions& options);
// Only the checks that are about one option alone. The defaults pass them.
Result<> check_each_option(const ClusterOptions& options);

}  // namespace leasehold::control
