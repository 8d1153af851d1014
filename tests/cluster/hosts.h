// Two hosts on one machine: the test's own network namespace, and another at the end of one link.
// Neither has a way out.
#pragma once

#include <map>
#include <set>
#include <string>

#include "support/node_process.h"

namespace leasehold::support {

enum class Host : uint8_t { kNear, kFar };

std::string ip_of(Host host);
// A command that runs its arguments on that host.
Arguments entry_to(Host host);

// While this exists, the far host sends at most 4 MB a second.
class SlowLink {
 public:
  explicit SlowLink(std::string_view rate = "32mbit");
  SlowLink(const SlowLink&) = delete;
  SlowLink& operator=(const SlowLink&) = delete;
  ~SlowLink();
};

// While this exists, the far host loses all that it sends from that port, or to it.
class Blackhole {
 public:
  enum Way : uint8_t { kFrom, kTo };

  explicit Blackhole(uint16_t port, Way way = kFrom);
  Blackhole(const Blackhole&) = delete;
  Blackhole& operator=(const Blackhole&) = delete;
  ~Blackhole();
};

// Whether a connection from the near host to that address has bytes that are not acknowledged.
bool sends_unheard_to(const std::string& address);
// Whether one that has been closed is still trying to send.
bool lingers_to(const std::string& address);
// The near ends of the connections from the near host to that address: all, or one process's.
std::set<std::string> connections_to(const std::string& address, pid_t from = 0);
// The same, with how much each has sent.
std::map<std::string, uint64_t> bytes_sent_to(const std::string& address, pid_t from);

}  // namespace leasehold::support
