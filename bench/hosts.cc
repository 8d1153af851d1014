#include "bench/hosts.h"

#include "base/host.h"

namespace leasehold::bench {

Settings settings_of_client(const Settings& settings, size_t index, size_t count) {
  const uint64_t hosts = settings.count("hosts");
  if (hosts == 0) return settings;
  return settings.with("machine", std::to_string(host_of_client(index, count, hosts)));
}

std::optional<size_t> host_of(const Settings& settings) {
  if (settings.count("hosts") < 2 && settings.text("couriers").empty()) return std::nullopt;
  return settings.count("machine");
}

std::string pretend_to_be_on(size_t host) {
  std::string name = "host" + std::to_string(host);
  setenv("LEASEHOLD_HOST", name.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): it has one thread.
  // The library reads the id as it is loaded, which was before the fork that made this client.
  const_cast<std::string&>(boot_id()) = name;
  return name;
}

}  // namespace leasehold::bench
