// Carries the membership logic's requests to other nodes, and keeps the connections for next time.
#pragma once

#include <map>

#include "base/mutex.h"
#include "wire/dial.h"

namespace leasehold::node {

class PeerCaller {
 public:
  explicit PeerCaller(wire::Credentials credentials) : credentials_(std::move(credentials)) {}

  // It blocks. Several threads may call it at once.
  Result<std::string> call(const std::string& address, std::string_view json, Duration timeout);

 private:
  wire::Credentials credentials_;
  Mutex mutex_;
  std::map<std::string, Fd> idle_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::node
