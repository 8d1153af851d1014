// A running cache node: its segment, its threads and its listening sockets.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/clock.h"
#include "base/units.h"
#include "control/options.h"
#include "leasehold/result.h"

namespace leasehold::node {

struct NodeOptions {
  std::string listen = "127.0.0.1:7400";
  std::string advertise;  // The default is the address listened on.
  uint64_t memory = 0;
  uint64_t max_objects = 0;  // The default is one for each 64 bytes of memory.
  Duration lease_ttl = 30s;
  Duration max_clock_skew = 1s;
  std::string segment;  // A path, "none", or empty for the default. See segment_path.
  std::string socket_dir = "/dev/shm";  // For clients in other network namespaces, or "none".
  std::string secret;
  bool allow_unauthenticated = false;  // Permits listening beyond loopback without a secret.
  // Keeps TCP connections from whoever can intercept packets. It is off since it costs processor
  // time for each byte: turn it on if the network is not trusted. See journal/cluster/tls.md.
  bool require_tls = false;
  std::string eviction = "keep-unread";
  std::string eviction_log;  // A file that gets "HEXKEY VERSION" before each eviction. For audits.
  unsigned threads = 0;      // The defaults follow the number of cores.
  unsigned fetch_threads = 0;
  unsigned max_connections = 65536;
  Duration stall_timeout = 10s;         // How long a silent writer may hold room.
  std::optional<uint64_t> repair_rate;  // Bytes a second. If empty, it follows the load.
  control::ClusterOptions cluster;
};

class Node {
 public:
  // Returns once the node listens. Destroying it stops it.
  static Result<std::unique_ptr<Node>> start(const NodeOptions& options);
  virtual ~Node() = default;

  virtual std::string address() const = 0;
  // Whether it answers clients now: always when alone, and in a cluster while it is a member.
  virtual bool ready() const = 0;
  // An error that the node cannot recover from, such as options that contradict its cluster's.
  virtual Result<> health() const = 0;
  // Whether its whole cluster has been stopped. It will not serve again.
  virtual bool stopped() const = 0;
  virtual nlohmann::json stats() const = 0;
  // Holds every control thread still for `duration`. Fetches do not depend on them.
  virtual void block_control_threads(Duration duration) = 0;
};

// Frees a segment that no node is using, even if clients still map it.
Result<> wipe(const std::string& segment);

}  // namespace leasehold::node
