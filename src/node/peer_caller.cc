#include "node/peer_caller.h"

#include <poll.h>

#include "base/error.h"
#include "rpc/thread.h"
#include "wire/socket.h"

namespace leasehold::node {
namespace {

// Whether the peer's kernel has accepted the connection, and has all that was sent on it.
bool has_got_through(rpc::Connection& connection) {
  pollfd state{.fd = connection.interest().fd, .events = POLLOUT};
  return !connection.resolving() && poll(&state, 1, 0) == 1 && state.revents == POLLOUT &&
         wire::all_acknowledged(state.fd);
}

class Request final : public rpc::Flow {
 public:
  Request(rpc::Endpoint& peer, wire::Role as, uint64_t process, std::string_view json)
      : Flow(peer), json_(json) {
    role = as;
    effect = rpc::Effect::kNone;
    incarnation = process;
    signal = &signal_;
  }

  Result<std::string> run(Time deadline) {
    const rpc::Reactor::Scope reactor;
    Time now = boot_time();
    endpoint->attach(*reactor, *this, now);
    if (stream == nullptr) return *failure;
    rpc::Connection& connection = stream->connection;
    reused_ = connection.open();
    reactor->probe(now);
    for (bool sent = false; !failure && !answer_ && now < deadline;
         now = reactor->wait(signal_, deadline)) {
      if (connection.open() && !std::exchange(sent, true))
        wire::append_request(stream->out.text(), connection.submit(*this, 0), wire::Admin{json_});
    }
    only_late_ = !answer_ && !failure && has_got_through(connection);
    connection.detach(*this, now);
    if (answer_) return *std::move(answer_);
    return failure ? *failure : fail(Errc::kUnavailable, "{}: no answer", endpoint->address());
  }

  bool reused() const { return reused_; }
  bool only_late() const { return only_late_; }

 private:
  std::optional<bool> advance(Time /*now*/) override { return false; }
  void on_reply(uint32_t /*number*/, const wire::Frame& frame, Time /*now*/) override {
    Result<wire::Json> json = wire::reply_to<wire::Admin>(frame.header.status, frame.body);
    answer_ = json.ok() ? Result(std::move(json->text)) : Result<std::string>(json.error());
  }
  bool finished() const override { return answer_.has_value(); }
  bool sending() const override { return false; }

  std::string_view json_;
  rpc::Signal signal_;
  std::optional<Result<std::string>> answer_;
  bool reused_ = false;
  bool only_late_ = false;
};

}  // namespace

std::shared_ptr<rpc::Endpoint> PeerCaller::endpoint_of(wire::Role role, const Member& peer) {
  const Time now = boot_time();
  const Lock lock(mutex_);
  std::erase_if(known_, [&](const auto& each) { return now - each.second.used_at > keep_for_; });
  Known& known = known_[{peer.address, role}];
  if (!known.endpoint || known.endpoint->id() != peer.id || known.incarnation != peer.incarnation) {
    known = {peer.incarnation,
             std::make_shared<rpc::Endpoint>(peer.address, peer.id, credentials_, Transport::kTcp)};
  }
  known.used_at = now;
  return known.endpoint;
}

// A connection that was kept may have broken since, which says nothing of the peer. Every request
// of the membership logic may be repeated. After a failure the next dials afresh, since TCP would
// be slow to notice that a cut has ended. But not if the peer is only late: a new handshake would
// queue behind those of a crowd of clients, and be given up in its turn.
Result<std::string> PeerCaller::call(wire::Role role, const Member& peer, std::string_view json,
                                     Duration timeout) {
  const Time deadline = boot_time() + timeout;
  rpc::this_thread.spinner = wire::Spinner::never();
  const std::shared_ptr<rpc::Endpoint> endpoint = endpoint_of(role, peer);
  for (;;) {
    Request request(*endpoint, role, peer.incarnation, json);
    Result<std::string> answer = request.run(deadline);
    if (answer.ok()) endpoint->pool(role).drop_spares();
    if (!answer.ok() && !request.only_late()) endpoint->retire();
    if (answer.ok() || !request.reused() || boot_time() >= deadline) return answer;
  }
}

}  // namespace leasehold::node
