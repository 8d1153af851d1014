#include "wire/socket.h"

#include <absl/strings/numbers.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"
#include "base/host.h"
#include "base/units.h"

namespace leasehold::wire {
namespace {

constexpr int kStream = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr size_t kMaxFds = 2;
constexpr int kTcpRtoMaxMs = 44;  // TCP_RTO_MAX_MS, which kernels before Linux 6.15 refuse.

using Resolved = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

// A cmsghdr followed by the descriptors that it carries.
struct Control {
  size_t length;
  int level;
  int type;
  std::array<int, kMaxFds> fds;
};
static_assert(sizeof(Control) == CMSG_SPACE(kMaxFds * sizeof(int)));

Result<Resolved> resolve(std::string_view address, int flags = 0) {
  const Result<HostPort> parsed = HostPort::parse(address);
  LH_TRY(parsed);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int code =
      getaddrinfo(parsed->host.c_str(), std::to_string(parsed->port).c_str(), &hints, &found);
  if (code != 0) {
    return fail(Errc::kUnavailable, "cannot resolve {}: {}", printable(parsed->host),
                gai_strerror(code));
  }
  return Resolved(found, freeaddrinfo);
}

void set_option(const Fd& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

std::string numeric_host(const sockaddr& address, socklen_t length) {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(&address, length, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

bool is_loopback(std::string_view numeric) {
  return numeric.starts_with("127.") || numeric == "::1";
}

Place place_in(const sockaddr& address, socklen_t length) {
  std::string ip = numeric_host(address, length);
  if (ip.starts_with("::ffff:") && ip.find('.') != std::string::npos) ip.erase(0, 7);
  return {.ip = ip, .loopback = is_loopback(ip), .wildcard = ip == "0.0.0.0" || ip == "::"};
}

// Loopback has no queue to congest, yet BBR would set a timer for every segment. Reno is the one
// other choice that every kernel has. Call it before the socket connects.
void stop_pacing(const Fd& socket) {
  constexpr std::string_view kReno = "reno";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
}

// An IPv4 or IPv6 address, whose port is in the same place.
struct SocketName {
  // `call` is getsockname or getpeername.
  SocketName(const Fd& socket, auto* call) { call(socket.get(), generic(), &length); }
  sockaddr* generic() { return reinterpret_cast<sockaddr*>(&address); }

  sockaddr_in6 address{};
  socklen_t length = sizeof address;
};

// A caller of a free port on its own host may be given that very port, and TCP then joins the two.
bool is_connected_to_itself(const Fd& socket) {
  const SocketName own(socket, getsockname);
  const SocketName peer(socket, getpeername);
  return own.address.sin6_port != 0 && std::memcmp(&own.address, &peer.address, own.length) == 0;
}

template <typename Call>
Result<Fd> local_socket(std::string_view name, Call call) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length =
      name.copy(address.sun_path + (name.starts_with('/') ? 0 : 1), sizeof address.sun_path - 1);
  Fd socket(::socket(AF_UNIX, kStream, 0));
  if (!socket || call(socket.get(), reinterpret_cast<sockaddr*>(&address),
                      offsetof(sockaddr_un, sun_path) + 1 + length) != 0) {
    return Error{errno == ECONNREFUSED ? Errc::kInvalidArgument : Errc::kUnavailable, errno_text()};
  }
  return socket;
}

}  // namespace

Result<HostPort> HostPort::parse(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon == std::string_view::npos || host.empty() || host.find('/') != std::string_view::npos ||
      !absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return fail(Errc::kInvalidArgument, "'{}' is not an address; write it like 127.0.0.1:7400",
                printable(address));
  }
  return HostPort{std::string(host), static_cast<uint16_t>(port)};
}

std::string HostPort::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

Result<std::vector<Place>> places_of(std::string_view address) {
  const Result<Resolved> resolved = resolve(address);
  LH_TRY(resolved);
  std::vector<Place> places;
  for (const addrinfo* each = resolved->get(); each != nullptr; each = each->ai_next) {
    reinterpret_cast<sockaddr_in*>(each->ai_addr)->sin_port = 0;  // As for IPv6.
    const Fd trial(socket(each->ai_family, kStream, 0));
    places.push_back(place_in(*each->ai_addr, each->ai_addrlen));
    places.back().own = bind(trial.get(), each->ai_addr, each->ai_addrlen) == 0;
  }
  return places;
}

Result<Listener> bind_tcp(std::string_view address) {
  const Result<Resolved> resolved = resolve(address);
  LH_TRY(resolved);
  const addrinfo& first = **resolved;
  Listener listener{.socket = Fd(socket(first.ai_family, kStream, 0)),
                    .address = *HostPort::parse(address)};
  set_option(listener.socket, SOL_SOCKET, SO_REUSEADDR, 1);
  sockaddr_in6 bound{};  // The port is in the same place for IPv4.
  socklen_t length = sizeof bound;
  auto* generic = reinterpret_cast<sockaddr*>(&bound);
  if (bind(listener.socket.get(), first.ai_addr, first.ai_addrlen) != 0 ||
      getsockname(listener.socket.get(), generic, &length) != 0) {
    return fail(Errc::kInvalidArgument, "cannot listen on {}: {}", address, errno_text());
  }
  listener.address.port = ntohs(bound.sin6_port);
  listener.place = place_in(*generic, length);
  if (listener.place.loopback) stop_pacing(listener.socket);
  return listener;
}

Result<Fd> bind_local(std::string_view name) { return local_socket(name, bind); }

Result<Fd> connect_local(std::string_view name) { return local_socket(name, connect); }

Result<Connector> Connector::to(std::string_view address, bool only_numeric) {
  Result<Resolved> resolved = resolve(address, only_numeric ? AI_NUMERICHOST : 0);
  LH_TRY(resolved);
  Connector connector;
  connector.next_ = std::move(*resolved);
  return connector;
}

// With SO_REUSEADDR, the port that the kernel picks for it stays free for a node to listen on.
Fd begin_connection(const sockaddr& address, socklen_t length) {
  Fd socket(::socket(address.sa_family, kStream, 0));
  if (!socket) return {};
  if (is_loopback(numeric_host(address, length))) stop_pacing(socket);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (connect(socket.get(), &address, length) != 0 && errno != EINPROGRESS) return {};
  if (!is_connected_to_itself(socket)) return socket;
  hang_up(socket.get());
  errno = ECONNREFUSED;
  return {};
}

Result<Fd> Connector::begin_next() {
  while (true) {
    const std::shared_ptr<const addrinfo> each = std::exchange(next_, {next_, next_->ai_next});
    if (Fd socket = begin_connection(*each->ai_addr, each->ai_addrlen)) {
      tune_tcp(socket);
      return socket;
    }
    if (exhausted()) return socket_error();
  }
}

Fd begin_second_connection(const Fd& first) {
  SocketName peer(first, getpeername);
  return begin_connection(*peer.generic(), peer.length);
}

int error_of_connect(const Fd& socket) {
  int code = 0;
  socklen_t length = sizeof code;
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &code, &length);
  return code;
}

Result<Fd> connect_tcp(std::string_view address, Time deadline) {
  Result<Connector> connector = Connector::to(address);
  LH_TRY(connector);
  int code = 0;
  while (!connector->exhausted()) {
    Result<Fd> socket = connector->begin_next();
    LH_TRY(socket);
    LH_TRY(await(*socket, POLLOUT, deadline));
    code = error_of_connect(*socket);
    if (code == 0) return socket;
  }
  return socket_error(code);
}

std::string route_of(const Fd& socket, End own) {
  const auto end_by = [&](auto* call) {
    SocketName name(socket, call);
    const std::string ip = place_in(*name.generic(), name.length).ip;
    return HostPort{ip.substr(0, ip.find('%')), ntohs(name.address.sin6_port)};
  };
  HostPort caller = end_by(getsockname);
  HostPort listener = end_by(getpeername);
  if (own == End::kListener) std::swap(caller, listener);
  std::string ends = fmt::format("{} {}", caller.text(), listener.text());
  // Other machines and namespaces have such addresses too.
  if (caller.host != listener.host && !is_loopback(listener.host)) return ends;
  return fmt::format("{} {} {}", ends, boot_id(), own_namespace("net"));
}

std::optional<size_t> transferred(ssize_t result) {
  if (result > 0) return result;
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  return std::nullopt;
}

void hang_up(int socket) {
  shutdown(socket, SHUT_RDWR);
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  (void)connect(socket, &nowhere, sizeof nowhere);  // This resets a TCP connection.
}

bool all_acknowledged(int socket) {
  int bytes = 0;
  return ioctl(socket, SIOCOUTQ, &bytes) == 0 && bytes == 0;
}

bool is_resending(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
}

uint64_t unacknowledged(int socket) {
  int bytes = 0;
  return ioctl(socket, SIOCOUTQ, &bytes) == 0 ? std::max(bytes, 0) : 0;
}

void tune_tcp(const Fd& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  probe_when_idle(socket, false);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kVainProbes);
  // Otherwise the wait between tries doubles, and a call outlasts a cut by up to as long again.
  set_option(socket, IPPROTO_TCP, kTcpRtoMaxMs, 2000);
}

void outlast_cuts(const Fd& socket) { set_option(socket, IPPROTO_TCP, kTcpRtoMaxMs, 120'000); }

void probe_when_idle(const Fd& socket, bool eagerly) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, eagerly ? 1 : 45);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, eagerly ? 1 : 5);
}

Result<> await(const Fd& socket, int16_t events, Time deadline) {
  pollfd entry{.fd = socket.get(), .events = events};
  for (Duration left{}; (left = deadline - boot_time()) > 0s;) {
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(std::min<Duration>(left, 1s));
    if (poll(&entry, 1, static_cast<int>(wait.count())) > 0) return {};
  }
  return Error{Errc::kUnavailable, "no answer"};
}

Result<> send_all(const Fd& socket, std::string_view bytes, Time deadline,
                  std::span<const int> fds) {
  while (!bytes.empty()) {
    iovec part{const_cast<char*>(bytes.data()), bytes.size()};
    msghdr message{.msg_iov = &part, .msg_iovlen = 1};
    Control control{};
    if (!fds.empty()) {
      control = {CMSG_LEN(fds.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
      std::copy(fds.begin(), fds.end(), control.fds.begin());
      message.msg_control = &control;
      message.msg_controllen = CMSG_SPACE(fds.size_bytes());
    }
    const ssize_t sent = sendmsg(socket.get(), &message, MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN && errno != EINTR) return socket_error();
    if (sent < 0) {
      LH_TRY(await(socket, POLLOUT, deadline));
    } else {
      bytes.remove_prefix(sent);
      fds = {};
    }
  }
  return {};
}

Result<size_t> receive_some(const Fd& socket, MutableBytes buffer, std::vector<Fd>& fds) {
  iovec part{buffer.data(), buffer.size()};
  Control control{};
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  const ssize_t received = recvmsg(socket.get(), &message, MSG_CMSG_CLOEXEC);
  if (received == 0) return Error{Errc::kUnavailable, "the connection was closed"};
  if (received < 0 && errno != EAGAIN && errno != EINTR) return socket_error();
  if (received < 0) return size_t{0};
  if (message.msg_controllen != 0 && control.type == SCM_RIGHTS) {
    for (size_t i = 0; i < (control.length - CMSG_LEN(0)) / sizeof(int); ++i)
      fds.emplace_back(control.fds[i]);
  }
  return static_cast<size_t>(received);
}

Result<> receive_all(const Fd& socket, MutableBytes buffer, Time deadline, std::vector<Fd>& fds) {
  while (!buffer.empty()) {
    const Result<size_t> received = receive_some(socket, buffer, fds);
    LH_TRY(received);
    if (*received == 0) LH_TRY(await(socket, POLLIN, deadline));
    buffer = buffer.subspan(*received);
  }
  return {};
}

}  // namespace leasehold::wire
