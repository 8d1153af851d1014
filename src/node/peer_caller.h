// Carries the membership logic's requests to other nodes, and keeps the connections for next time.
#pragma once

#include <map>

#include "rpc/endpoint.h"

namespace leasehold::node {

class PeerCaller {
 public:
  explicit PeerCaller(wire::Credentials credentials, wire::Role role = wire::Role::kPeer)
      : credentials_(std::move(credentials)), role_(role) {}

  // It blocks. Several threads may call it at once. Nobody but that very process is sent a proof.
  Result<std::string> call(const Member& peer, std::string_view json, Duration timeout);

 private:
  struct Known {
    uint64_t incarnation = 0;
    std::shared_ptr<rpc::Endpoint> endpoint;
  };

  std::shared_ptr<rpc::Endpoint> endpoint_of(const Member& peer);

  wire::Credentials credentials_;
  wire::Role role_;
  Mutex mutex_;
  std::map<std::string, Known> known_ ABSL_GUARDED_BY(mutex_);  // By address.
};

}  // namespace leasehold::node
