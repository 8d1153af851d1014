// A command of this program that serves the benchmark, such as a node, and ends when it does.
#pragma once

#include <string>
#include <vector>

#include "cli/child.h"

namespace leasehold::bench {

class Service {
 public:
  // Returns once `leasehold ARGUMENTS` has printed "ready ADDRESS". `apart` is as in the settings.
  Service(const std::vector<std::string>& arguments, bool apart);

  pid_t pid() const { return child_.pid(); }
  const std::string& address() const { return address_; }

 private:
  cli::Child child_;
  std::string address_;
};

}  // namespace leasehold::bench
