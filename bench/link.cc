#include "bench/link.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <climits>

#include "base/error.h"
#include "base/units.h"
#include "bench/failure.h"
#include "bench/store.h"

namespace leasehold::bench {
namespace {

constexpr int kTimeoutSeconds = 60;

void send_at_once(const Fd& socket) {
  const int on = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

template <typename Address>
Fd connect_to(const Address& address, int family, const std::string& name) {
  Fd fd(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (connect(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    throw NoAnswer(fmt::format("cannot connect to {}: {}", printable(name), errno_text()));
  }
  return fd;
}

Fd connect_to(const std::string& address) {
  if (address.starts_with('/')) {
    sockaddr_un local{.sun_family = AF_UNIX};
    address.copy(local.sun_path, sizeof local.sun_path - 1);
    Fd fd = connect_to(local, AF_UNIX, address);
    // TCP grows its buffers by itself. A Unix socket would stay too small for a batch.
    const int size = 4 * kMiB;
    setsockopt(fd.get(), SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
    return fd;
  }
  return connect_to(ipv4_address(address), AF_INET, address);
}

}  // namespace

sockaddr_in ipv4_address(const std::string& text) {
  const size_t colon = text.rfind(':');
  sockaddr_in address{.sin_family = AF_INET};
  uint32_t port = 0;
  if (inet_pton(AF_INET, text.substr(0, colon).c_str(), &address.sin_addr) != 1 ||
      !absl::SimpleAtoi(text.substr(colon + 1), &port) || port > UINT16_MAX) {
    give_up("'{}' is not IPV4:PORT", printable(text));
  }
  address.sin_port = htons(port);
  return address;
}

size_t pass_over(std::span<iovec> pieces, size_t sent) {
  size_t whole = 0;
  for (; sent > 0 && sent >= pieces[whole].iov_len; ++whole) sent -= pieces[whole].iov_len;
  if (sent > 0) {
    iovec& piece = pieces[whole];
    piece = {static_cast<char*>(piece.iov_base) + sent, piece.iov_len - sent};
  }
  return whole;
}

Listener::Listener() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  if (bind(socket_.get(), generic, length) != 0 || listen(socket_.get(), SOMAXCONN) != 0 ||
      getsockname(socket_.get(), generic, &length) != 0) {
    give_up("cannot listen on loopback: {}", errno_text());
  }
  send_at_once(socket_);  // Connections inherit it.
  address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
}

Fd Listener::accept() const { return Fd(::accept(socket_.get(), nullptr, nullptr)); }

Link::Link(const std::string& address) : Link(connect_to(address)) {}

Link::Link(Fd socket) : socket_(std::move(socket)) {
  send_at_once(socket_);
  const timeval timeout{.tv_sec = kTimeoutSeconds};
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
}

void Link::add_text(std::string_view text) {
  if (text.empty()) return;
  if (pieces_.empty() || pieces_.back().iov_base != nullptr) pieces_.push_back({});
  pieces_.back().iov_len += text.size();
  text_ += text;
}

void Link::add_bytes(Bytes bytes) {
  constexpr size_t kCheaperToCopy = 512;
  if (bytes.size() <= kCheaperToCopy) {
    add_text(as_text(bytes));
  } else {
    pieces_.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
  }
}

void Link::flush_all(std::span<Link> links) {
  for (Link& link : links) {
    char* text = link.text_.data();
    for (iovec& piece : link.pieces_) {
      if (piece.iov_base == nullptr) piece.iov_base = std::exchange(text, text + piece.iov_len);
    }
  }
  for (std::vector<pollfd> full;; full.clear()) {
    for (Link& link : links) {
      if (!link.send_some()) full.push_back({.fd = link.socket_.get(), .events = POLLOUT});
    }
    if (full.empty()) return;
    if (poll(full.data(), full.size(), kTimeoutSeconds * 1000) == 0)
      give_up("the server takes no more requests");
  }
}

bool Link::send_some() {
  while (pieces_sent_ < pieces_.size()) {
    const msghdr message{.msg_iov = &pieces_[pieces_sent_],
                         .msg_iovlen = std::min<size_t>(pieces_.size() - pieces_sent_, IOV_MAX)};
    const ssize_t result = sendmsg(socket_.get(), &message, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (result < 0 && errno == EAGAIN) return false;
    if (result < 0) give_up("cannot send to the server: {}", errno_text());
    pieces_sent_ += pass_over(std::span(pieces_).subspan(pieces_sent_), result);
  }
  pieces_.clear();
  text_.clear();
  pieces_sent_ = 0;
  return true;
}

void Link::expect(size_t size) { expect({with_room(own_input_, size), size}); }

void Link::expect(MutableBytes room) {
  if (taken_ != received_) give_up("the server sent a reply that nothing asked for");
  taken_ = received_ = 0;
  input_ = room;
}

void Link::receive() {
  if (received_ == input_.size()) give_up("the server's reply is longer than what was stored");
  const ssize_t size = recv(socket_.get(), &input_[received_], input_.size() - received_, 0);
  if (size <= 0) give_up("no reply from the server: {}", size == 0 ? "it hung up" : errno_text());
  received_ += size;
}

Bytes Link::take(size_t size) {
  while (received_ - taken_ < size) receive();
  return Bytes(input_).subspan(std::exchange(taken_, taken_ + size), size);
}

std::string_view Link::take_line() {
  for (;; receive()) {
    const std::string_view waiting = as_text(Bytes(input_).subspan(taken_, received_ - taken_));
    if (const size_t end = waiting.find("\r\n"); end != std::string_view::npos) {
      taken_ += end + 2;
      return waiting.substr(0, end);
    }
  }
}

}  // namespace leasehold::bench
