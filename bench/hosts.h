// Which host a client is on. With the setting `hosts`, one machine stands for many: node N has
// "hostN" for its --host and for its kernel's boot id, as peers/servers.py arranges.
#pragma once

#include <optional>

#include "bench/settings.h"

namespace leasehold::bench {

// Of client `index`, among `count` that are spread evenly over the hosts.
constexpr size_t host_of_client(size_t index, size_t count, size_t hosts) {
  return index * hosts / count;
}
Settings settings_of_client(const Settings& settings, size_t index, size_t count);
// The number of the client's host, if the run has several.
std::optional<size_t> host_of(const Settings& settings);
// From now on, this process takes every node but that host's to be on another machine. Gives the
// host's name.
std::string pretend_to_be_on(size_t host);

}  // namespace leasehold::bench
