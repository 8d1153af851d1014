// A node's part in its cluster, on a real etcd: it keeps the node's membership fresh, hands each
// new partition map to the data plane, and edits the map when elected. The decisions are made by
// Controller; this adds the threads, the clock (boot_clock) and the network.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "control/data_plane.h"
#include "control/etcd/etcd.h"
#include "control/options.h"
#include "control/recovery/storage.h"
#include "leasehold/result.h"

namespace leasehold::control {

// Each is for that very process, and blocks for `timeout` at most. Several threads call at once.
struct PeerCalls {
  // Delivers `json` to Agent::handle, and the next to Agent::handle_for_health.
  std::function<Result<std::string>(const Member&, std::string_view json, Duration timeout)> call;
  decltype(call) call_for_health;  // See Peers.
  std::function<Result<std::shared_ptr<Lifeline>>(const Member&, Duration timeout)> tie;
};

class Agent {
 public:
  // Fails on bad options, but not because etcd is down. `data` must outlive the agent, which calls
  // it from threads of its own, possibly before this returns.
  static Result<std::unique_ptr<Agent>> start(const ClusterOptions& options, Member self,
                                              DataPlane& data, PeerCalls peers,
                                              Storage storage = {});

  virtual ~Agent() = default;  // Stops it.

  // Lets the others take the node's place while it still takes writes, if they can within a second.
  virtual void depart() = 0;
  // Ends the node's service, then its membership. Afterwards `data` is not used, and no request is
  // answered.
  virtual void stop() = 0;

  // Answers an operator's order, which waits a few seconds at most for etcd (see OrderDesk), or a
  // peer's {"op": "vouch", ...}, which does not wait for it. It does not block.
  virtual void handle(std::string json, Callback<std::string> done) = 0;

  // Answers a peer's ping, or a request for this node's word, however long `data` is held up.
  virtual void handle_for_health(std::string json, Callback<std::string> done) = 0;

  // The "cluster" object of a node's statistics.
  virtual nlohmann::json status() const = 0;

  // See Readiness.
  virtual bool caught_up() const = 0;

  // An error that retrying will not cure, such as a wrong password.
  virtual Result<> health() const = 0;

  // Whether an operator has stopped the whole cluster, by {"op": "stop"} to any member.
  virtual bool stopped() const = 0;
};

}  // namespace leasehold::control
