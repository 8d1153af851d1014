// Nodes that the benchmark starts from its own program, and that end when it does.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/fd.h"
#include "bench/settings.h"
#include "cli/child.h"

namespace leasehold::bench {

class LocalNodes {
 public:
  // Returns once they serve.
  explicit LocalNodes(const Settings& settings);

  const std::string& address() const { return address_; }
  // Kills a single node and starts it again on the same segment. Its address changes.
  void crash_and_restart();

 private:
  void start();

  std::vector<std::string> arguments_;
  bool apart_;
  std::string address_;
  Fd segment_;  // It has no name, so it cannot be left behind.
  std::unique_ptr<cli::Child> child_;
};

}  // namespace leasehold::bench
