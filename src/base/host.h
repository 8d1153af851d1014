#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <fstream>
#include <string>

namespace leasehold {

// The same in every container of this machine, until it reboots. Empty if the kernel does not say.
inline const std::string& boot_id() {
  static const auto* const id = [] {
    auto* text = new std::string;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> *text;
    return text;
  }();
  return *id;
}
inline const std::string& kBootIdReadAtLoad = boot_id();  // See forks.h.

// The inode of the calling thread's namespace of that kind, such as "net".
inline uint64_t own_namespace(const std::string& kind) {
  struct stat status {};
  stat(("/proc/thread-self/ns/" + kind).c_str(), &status);
  return status.st_ino;
}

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
