#include "rpc/dial.h"

#include <poll.h>

#include "base/error.h"
#include "wire/socket.h"

namespace leasehold::rpc {
namespace {

// TCP asks again after a second, and then ever more rarely.
constexpr Duration kConnectTime = 1500ms;
// The node's kernel has the connection, so it is probably in a queue, where a new one would be
// last.
constexpr Duration kChallengeTime = 8s;
// The node itself has spoken. It welcomes its clients in turn, as it has time for them.
constexpr Duration kWelcomeTime = 30s;
// An answer that has lain unused for so long may be out of date.
constexpr Duration kNameTime = 1min;

}  // namespace

Result<> Dial::begin(const std::string& address, wire::Identity wanted, Time now, Resolve resolve) {
  wanted_ = wanted;
  moved_at_ = now;
  const Result<wire::Connector> numeric = wire::Connector::to(address, true);
  if (numeric.ok() || numeric.error().code != Errc::kUnavailable) return connect(numeric);
  Result<wire::Resolution> resolution = resolve(address);
  LH_TRY(resolution);
  resolution_ = *std::move(resolution);
  return {};
}

Result<> Dial::connect(const Result<wire::Connector>& connector) {
  LH_TRY(connector);
  answering_ = untried_ = *connector;
  return greet(Stage::kTcp, untried_.begin_next());
}

Result<> Dial::greet(Stage stage, Result<Fd> socket) {
  LH_TRY(socket);
  if (credentials_.on_socket) credentials_.on_socket(socket->get());
  // The node speaks first, so only the kernel's probes would show that its end has been reset.
  if (stage != Stage::kLocal) wire::probe_when_idle(*socket, true);
  stage_ = stage;
  handshake_.emplace(std::move(*socket), role_, credentials_, wanted_);
  return {};
}

Result<bool> Dial::advance(Time now) {
  moved_at_ = now;
  if (resolving()) {
    if (resolution_->result() == nullptr) return false;
    LH_TRY(connect(*resolution_->result()));
    resolution_.reset();
    return false;
  }
  Result<bool> greeted = handshake_->advance();
  if (greeted.ok() && !*greeted) return false;
  if (stage_ == Stage::kLocal) {
    local = greeted.ok() ? Result(std::move(handshake_->dialed)) : greeted.error();
    return true;
  }
  if (!greeted.ok() && !handshake_->challenged() && !untried_.exhausted()) {
    answering_ = untried_;
    LH_TRY(greet(stage_, untried_.begin_next()));
    return false;
  }
  if (!greeted.ok() || stage_ == Stage::kStillThere) return greeted;
  tcp = std::move(handshake_->dialed);
  wire::probe_when_idle(tcp.socket, false);
  return role_ == wire::Role::kControl && transport_ != Transport::kTcp ? begin_local() : true;
}

Result<bool> Dial::begin_local() {
  wanted_ = {tcp.welcome.node, tcp.welcome.incarnation};
  Result<Fd> socket = tcp.welcome.local_socket.connect();
  if (socket.ok() || socket.error().code == Errc::kUnavailable) {
    LH_TRY(greet(Stage::kLocal, std::move(socket)));
    return false;
  }
  local = restate(socket.error(), "no shared memory: {}", socket.error().message);
  if (transport_ != Transport::kShm) return true;
  // A node that has just died has no socket either, and that is no reason to give up.
  untried_ = answering_;
  LH_TRY(greet(Stage::kStillThere, untried_.begin_next()));
  return false;
}

bool Dial::stale(Time now) const {
  return !is_put_off() && now - moved_at_ > kConnectTime && hopeless(now);
}

bool Dial::hopeless(Time now) const {
  if (is_put_off()) return true;
  if (resolving()) return resolution_->result() != nullptr && now - moved_at_ > kNameTime;
  pollfd state{.fd = fd(), .events = POLLOUT | POLLRDHUP};
  poll(&state, 1, 0);
  if ((state.revents & ~POLLOUT) != 0) return true;
  if (handshake_->challenged()) return now - moved_at_ > kWelcomeTime;
  return now - moved_at_ > (state.revents == POLLOUT ? kChallengeTime : kConnectTime);
}

}  // namespace leasehold::rpc
