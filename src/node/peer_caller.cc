#include "node/peer_caller.h"

#include "base/error.h"

namespace leasehold::node {

Result<std::string> PeerCaller::call(const std::string& address, std::string_view json,
                                     Duration timeout) {
  const Time deadline = boot_time() + timeout;
  Fd socket;
  {
    const Lock lock(mutex_);
    if (auto idle = idle_.extract(address)) socket = std::move(idle.mapped());
  }
  if (!socket) {
    Result<wire::Dialed> dialed = wire::greet(wire::connect_tcp(address, deadline),
                                              wire::Role::kPeer, credentials_, deadline);
    LH_TRY(dialed);
    socket = std::move(dialed->socket);
  }
  std::string frame;
  wire::append_request(frame, 0, wire::Admin{json});
  const Result<std::string> body = wire::call(socket, frame, deadline);
  LH_TRY(body);
  wire::Outcome outcome;
  if (!wire::decode(*body, outcome))
    return fail(Errc::kUnavailable, "{} sent a malformed reply", address);
  const Lock lock(mutex_);
  idle_[address] = std::move(socket);
  return outcome.message;
}

}  // namespace leasehold::node
