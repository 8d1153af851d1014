#include "node/peer_caller.h"

#include "base/error.h"

namespace leasehold::node {

wire::Channel PeerCaller::take_idle(const Member& peer) {
  const Lock lock(mutex_);
  auto idle = idle_.extract(peer.address);
  return idle && idle.mapped().incarnation == peer.incarnation ? std::move(idle.mapped().channel)
                                                               : wire::Channel(Fd());
}

// A connection that was kept may have broken since, which says nothing of the peer. Every request
// of the membership logic may be repeated.
Result<std::string> PeerCaller::call(const Member& peer, std::string_view json, Duration timeout) {
  const Time deadline = boot_time() + timeout;
  std::string frame;
  wire::append_request(frame, 0, wire::Admin{json});
  wire::Channel channel = take_idle(peer);
  Result<std::string> body = fail(Errc::kUnavailable, "no time was left to call {}", peer.address);
  if (channel.socket()) body = wire::call(channel, frame, deadline);
  if (!body.ok() && boot_time() < deadline) {
    Result<wire::Dialed> dialed =
        wire::greet(wire::connect_tcp(peer.address, deadline), wire::Role::kPeer, credentials_,
                    deadline, {peer.id, peer.incarnation});
    LH_TRY(dialed);
    channel = dialed->take_channel();
    body = wire::call(channel, frame, deadline);
  }
  LH_TRY(body);
  wire::Outcome outcome;
  if (!wire::decode(*body, outcome))
    return fail(Errc::kUnavailable, "{} sent a malformed reply", peer.address);
  const Lock lock(mutex_);
  idle_[peer.address] = {peer.incarnation, std::move(channel)};
  return outcome.message;
}

}  // namespace leasehold::node
