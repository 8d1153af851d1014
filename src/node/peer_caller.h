// Carries the membership logic's requests to other nodes, and keeps the connections that are in
// use. A node that has once called every other must not hold a socket to each for good.
#pragma once

#include <map>

#include "rpc/endpoint.h"

namespace leasehold::node {

class PeerCaller {
 public:
  explicit PeerCaller(wire::Credentials credentials, Duration keep_for = 10s)
      : credentials_(std::move(credentials)), keep_for_(keep_for) {}

  // It blocks. Several threads may call it at once. Nobody but that very process is sent a proof.
  Result<std::string> call(wire::Role role, const Member& peer, std::string_view json,
                           Duration timeout);

 private:
  struct Known {
    uint64_t incarnation = 0;
    std::shared_ptr<rpc::Endpoint> endpoint;
    Time used_at{0};
  };

  std::shared_ptr<rpc::Endpoint> endpoint_of(wire::Role role, const Member& peer);

  wire::Credentials credentials_;
  const Duration keep_for_;
  Mutex mutex_;
  std::map<std::pair<std::string, wire::Role>, Known> known_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::node
