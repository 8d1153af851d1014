// Carries the membership logic's requests to other nodes, and keeps the connections for next time.
#pragma once

#include <map>

#include "base/mutex.h"
#include "wire/dial.h"
#include "wire/partition_map.h"

namespace leasehold::node {

class PeerCaller {
 public:
  explicit PeerCaller(wire::Credentials credentials) : credentials_(std::move(credentials)) {}

  // It blocks. Several threads may call it at once. Nobody but that very process is sent a proof.
  Result<std::string> call(const Member& peer, std::string_view json, Duration timeout);

 private:
  struct Idle {
    uint64_t incarnation = 0;
    wire::Channel channel{Fd()};
  };

  wire::Channel take_idle(const Member& peer);

  wire::Credentials credentials_;
  Mutex mutex_;
  std::map<std::string, Idle> idle_ ABSL_GUARDED_BY(mutex_);  // By address.
};

}  // namespace leasehold::node
