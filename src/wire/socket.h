// Addresses and sockets. An address is HOST:PORT, with an IPv6 host in brackets.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "leasehold/result.h"

namespace leasehold::wire {

struct HostPort {
  std::string host;
  uint16_t port = 0;

  static Result<HostPort> parse(std::string_view address);
  std::string text() const;
};

struct Listener {
  Fd socket;
  HostPort address;  // With the port that was chosen.
  bool loopback = false;
  bool wildcard = false;
};

// Every socket is non-blocking, and is closed on exec.
Result<Listener> bind_tcp(std::string_view address);
Result<Fd> bind_local(std::string_view name);
Result<Fd> connect_tcp(std::string_view address, Time deadline);
Result<Fd> connect_local(std::string_view name);  // kInvalidArgument if there is no such socket.

// Sends at once, and notices a peer that has vanished within a minute or so.
void tune_tcp(const Fd& socket);

// These block until the deadline. Descriptors travel only over Unix sockets.
Result<> send_all(const Fd& socket, std::string_view bytes, Time deadline,
                  std::span<const int> fds = {});
Result<> receive_all(const Fd& socket, MutableBytes buffer, Time deadline, std::vector<Fd>& fds);

}  // namespace leasehold::wire
