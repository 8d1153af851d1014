#pragma once

#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <string>

namespace leasehold {

inline std::string own_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

// The machine's name, which a container has to be told. A client takes a node with the same one to
// be on its own host.
inline std::string host_name() {
  const char* given = getenv("LEASEHOLD_HOST");  // NOLINT(concurrency-mt-unsafe)
  return given != nullptr && *given != '\0' ? given : own_host_name();
}

}  // namespace leasehold
