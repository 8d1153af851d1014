// Addresses and sockets. An address is HOST:PORT, with an IPv6 host in brackets.
#pragma once

#include <sys/socket.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "leasehold/result.h"

struct addrinfo;

namespace leasehold::wire {

struct HostPort {
  std::string host;
  uint16_t port = 0;

  static Result<HostPort> parse(std::string_view address);
  std::string text() const;
};

struct Place {
  std::string ip;
  bool loopback = false;
  bool wildcard = false;
  bool own = true;  // It is one of this machine's.
};

Result<std::vector<Place>> places_of(std::string_view address);

struct Listener {
  Fd socket;
  HostPort address;  // With the port that was chosen.
  Place place;
};

// The addresses that a name stands for, to be tried in turn.
class Connector {
 public:
  // It waits for the name server, unless `only_numeric`.
  static Result<Connector> to(std::string_view address, bool only_numeric = false);

  bool exhausted() const { return next_ == nullptr; }
  // Begins to connect to the next one, and does not wait. A refusal comes as the socket's error.
  Result<Fd> begin_next();

 private:
  std::shared_ptr<const addrinfo> next_;
};

// Every socket is non-blocking, and is closed on exec. A local name is abstract unless it begins
// with a slash.
Result<Listener> bind_tcp(std::string_view address);
Result<Fd> bind_local(std::string_view name);
Result<Fd> connect_tcp(std::string_view address, Time deadline);
Result<Fd> connect_local(std::string_view name);  // kInvalidArgument if there is no such socket.

// These begin to connect, and do not wait. If they give no socket, errno says why.
Fd begin_connection(const sockaddr& address, socklen_t length);
Fd begin_second_connection(const Fd& first);  // To its peer.
// For a socket that has become writable: an errno, or 0 if it has connected.
int error_of_connect(const Fd& socket);

inline constexpr int kVainProbes = 4;  // After which the kernel gives an idle connection up.
// Sends at once, and notices a peer that has vanished within a minute or so.
void tune_tcp(const Fd& socket);
// The kernel gives a tuned connection up after 27 s of vain tries. This restores its 15 minutes,
// for a fetch, which fails with its connection.
void outlast_cuts(const Fd& socket);
// Has the kernel check that the other end is there: each second, or else about once a minute.
void probe_when_idle(const Fd& socket, bool eagerly);

// The two ends of a TCP connection, the caller's first. Both see the same text, unless a relay or
// a translation of addresses lies between them.
enum class End : uint8_t { kCaller, kListener };
std::string route_of(const Fd& socket, End own);

// What a send or a receive that does not block has moved. Nothing if the stream has ended.
std::optional<size_t> transferred(ssize_t result);

// Ends the connection and drops what is unsent, even if a forked child has it too.
void hang_up(int socket);
// Whether the peer's kernel is known to have all that was sent.
bool all_acknowledged(int socket);
// Whether the peer's kernel has let an acknowledgement fall overdue. It never does so just because
// its process is late, or has no room for more.
bool is_resending(int socket);
// How much of what was sent it may still lack. It is 0 if the socket cannot tell.
uint64_t unacknowledged(int socket);

// Gives how many bytes had arrived, which may be 0. Descriptors travel only over Unix sockets.
Result<size_t> receive_some(const Fd& socket, MutableBytes buffer, std::vector<Fd>& fds);

// These block until the deadline.
Result<> await(const Fd& socket, int16_t events, Time deadline);
Result<> send_all(const Fd& socket, std::string_view bytes, Time deadline,
                  std::span<const int> fds = {});
Result<> receive_all(const Fd& socket, MutableBytes buffer, Time deadline, std::vector<Fd>& fds);

}  // namespace leasehold::wire
