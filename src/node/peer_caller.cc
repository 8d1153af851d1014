#include "node/peer_caller.h"

#include "base/error.h"
#include "rpc/thread.h"

namespace leasehold::node {
namespace {

class Request final : public rpc::Flow {
 public:
  Request(rpc::Endpoint& peer, wire::Role as, uint64_t process, std::string_view json)
      : Flow(peer), json_(json) {
    role = as;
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
    connection.detach(*this, now);
    if (answer_) return *std::move(answer_);
    return failure ? *failure : fail(Errc::kUnavailable, "{}: no answer", endpoint->address());
  }

  bool reused() const { return reused_; }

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
};

}  // namespace

std::shared_ptr<rpc::Endpoint> PeerCaller::endpoint_of(const Member& peer) {
  const Lock lock(mutex_);
  Known& known = known_[peer.address];
  if (!known.endpoint || known.endpoint->id() != peer.id || known.incarnation != peer.incarnation) {
    known = {peer.incarnation,
             std::make_shared<rpc::Endpoint>(peer.address, peer.id, credentials_, Transport::kTcp)};
  }
  return known.endpoint;
}

// A connection that was kept may have broken since, which says nothing of the peer. Every request
// of the membership logic may be repeated. After a failure the next dials afresh, since TCP would
// be slow to notice that a cut has ended.
Result<std::string> PeerCaller::call(const Member& peer, std::string_view json, Duration timeout) {
  const Time deadline = boot_time() + timeout;
  rpc::this_thread.spinner = wire::Spinner::never();
  const std::shared_ptr<rpc::Endpoint> endpoint = endpoint_of(peer);
  for (;;) {
    Request request(*endpoint, role_, peer.incarnation, json);
    Result<std::string> answer = request.run(deadline);
    answer.ok() ? endpoint->pool(role_).drop_spares() : endpoint->retire();
    if (answer.ok() || !request.reused() || boot_time() >= deadline) return answer;
  }
}

}  // namespace leasehold::node
