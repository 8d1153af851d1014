// Nodes that the benchmark starts from its own program, and that end when it does.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/fd.h"
#include "bench/service.h"
#include "bench/settings.h"

namespace leasehold::bench {

class LocalNodes {
 public:
  // Returns once they serve.
  explicit LocalNodes(const Settings& settings);

  const std::string& address() const { return service_->address(); }
  pid_t pid() const { return service_->pid(); }  // Of the node, or of the parent of all of them.
  // Kills a single node and starts it again on the same segment. Its address changes.
  void crash_and_restart();

 private:
  std::vector<std::string> arguments_;
  bool apart_;
  Fd segment_;  // It has no name, so it cannot be left behind.
  std::unique_ptr<Service> service_;
};

}  // namespace leasehold::bench
