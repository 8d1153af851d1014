#include "node/lifelines.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <cstring>

#include "base/error.h"
#include "wire/secret.h"

namespace leasehold::node {
namespace {

constexpr size_t kMostHeld = 8;

// From now on the kernel signs each packet that it sends, and drops any that arrives unsigned
// (RFC 2385). Those that are dropped until both ends have the key are sent again.
bool sign_packets(const Fd& socket, const wire::Proof& key) {
  tcp_md5sig option{.tcpm_keylen = sizeof key};
  std::memcpy(option.tcpm_key, &key, sizeof key);
  socklen_t size = sizeof option.tcpm_addr;
  return getpeername(socket.get(), reinterpret_cast<sockaddr*>(&option.tcpm_addr), &size) == 0 &&
         setsockopt(socket.get(), IPPROTO_TCP, TCP_MD5SIG, &option, sizeof option) == 0;
}

class TcpLifeline final : public control::Lifeline {
 public:
  explicit TcpLifeline(Fd socket) : socket_(std::move(socket)) {
    getpeername(socket_.get(), reinterpret_cast<sockaddr*>(&peer_), &peer_size_);
  }

  // A reset is reported once, and reads as an orderly close afterwards.
  State state() override {
    if (state_ != State::kHolds) return state_;
    char byte = 0;
    const ssize_t got = recv(socket_.get(), &byte, 1, 0);
    if (got >= 0 || errno != EAGAIN) state_ = got == 0 ? State::kEnded : State::kBroken;
    return state_;
  }

  // The packet is a SYN, whose answer is never delayed as an acknowledgement may be.
  Knock knock() override {
    const auto probe = std::make_shared<Fd>(
        wire::begin_connection(reinterpret_cast<sockaddr&>(peer_), peer_size_));
    return [probe] {
      pollfd watched{probe->get(), POLLOUT};
      return !*probe || poll(&watched, 1, 0) != 0;
    };
  }

 private:
  Fd socket_;
  sockaddr_storage peer_{};
  socklen_t peer_size_ = sizeof peer_;
  State state_ = State::kHolds;
};

}  // namespace

Result<std::shared_ptr<control::Lifeline>> tie_lifeline(const wire::Credentials& credentials,
                                                        const Member& peer, Duration timeout) {
  const Time deadline = boot_time() + timeout;
  Result<wire::Dialed> dialed =
      wire::greet(wire::connect_tcp(peer.address, deadline), wire::Role::kLifeline, credentials,
                  deadline, {peer.id, peer.incarnation});
  LH_TRY(dialed);
  std::array<std::byte, 1> direct{};
  for (Result<size_t> size = size_t{0}; *size == 0;) {
    LH_TRY(wire::await(dialed->socket, POLLIN, deadline));
    size = dialed->receive_some(direct);
    LH_TRY(size);
  }
  std::shared_ptr<control::Lifeline> lifeline;
  const wire::Proof key = wire::lifeline_key(credentials.secret, dialed->welcome.lifeline_key);
  if (direct[0] == std::byte{0} || !sign_packets(dialed->socket, key)) return lifeline;
  lifeline = std::make_shared<TcpLifeline>(std::move(dialed->socket));
  if (lifeline->state() != control::Lifeline::State::kHolds)
    return fail(Errc::kUnavailable, "the connection was closed before its packets were signed");
  return lifeline;
}

void HeldLifelines::hold(wire::Channel channel, const wire::Hello& hello, std::string_view secret) {
  bool direct = hello.route == wire::route_of(channel.socket(), wire::End::kListener);
  const iovec byte{&direct, 1};
  if (channel.send({&byte, 1}) != 1 || !direct) return;
  if (!sign_packets(channel.socket(), wire::lifeline_key(secret, hello.lifeline_key)))
    spdlog::debug("cannot sign a lifeline's packets, so its close will go unseen");
  held_.push_back(std::move(channel));
  if (held_.size() <= kMostHeld) return;
  const linger reset{.l_onoff = 1};
  if (setsockopt(held_.front().fd(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset) == 0)
    held_.pop_front();
}

}  // namespace leasehold::node
