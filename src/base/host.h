// The machine's name. A client takes a node with the same one to be on its own host.
#pragma once

#include <unistd.h>

#include <array>
#include <climits>
#include <string>

namespace leasehold {

inline std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

}  // namespace leasehold
