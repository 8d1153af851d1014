// How a Connection opens.
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/error.h"
#include "rpc/connection.h"
#include "rpc/endpoint.h"
#include "wire/socket.h"

namespace leasehold::rpc {
namespace {

// 0 unless it is a TCP socket.
Duration round_trip_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_rtt * 1us;
}

}  // namespace

Connection::Connection(Endpoint& endpoint, Pool& pool, std::unique_ptr<Dial> dial, Time now)
    : pool_(&pool),
      role_(dial->role()),
      moved_at_(now),
      stream_(*this, endpoint),
      dial_(std::move(dial)) {}

Connection::Connection(Endpoint& endpoint, wire::Role role, wire::Dialed dialed, Time now)
    : pool_(&endpoint.pool(role)),
      role_(role),
      moved_at_(now),
      stream_(*this, endpoint),
      channel_(dialed.take_channel()) {
  opened(dialed.welcome, now);
}

void Connection::move_to(Endpoint& endpoint) {
  pool_ = &endpoint.pool(role_);
  stream_.endpoint = &endpoint;
}

void Connection::opened(const wire::Welcome& welcome, Time now) {
  stream_.state = Stream::State::kOpen;
  stream_.incarnation = welcome.incarnation;
  stream_.round_trip = round_trip_of(channel_.fd());
  stream_.note_ticks(welcome.ticks, now);
  stream_.endpoint->note_incarnation(welcome.incarnation);
  for (Flow* flow : flows_) {
    flow->began_at = flow->moved_at = now;
    flow->wake();
  }
}

void Connection::begin_dial(Time now) {
  moved_at_ = now;
  const Result<> begun = dial_->begin(stream_.endpoint->address(), dial_->wanted(), now);
  if (!begun.ok()) close(begun.error(), true);
}

Result<> Connection::advance_dial(Time now) {
  Endpoint& endpoint = *stream_.endpoint;
  const Result<bool> finished = dial_->advance(now);
  endpoint.note_answering_node(dial_->answering_node());
  LH_TRY(finished);
  if (!*finished) return {};
  const std::unique_ptr<Dial> dial = std::move(dial_);
  wire::Welcome local_welcome;
  if (dial->local) {
    if (dial->local->ok()) local_welcome = (*dial->local)->welcome;
    // A node elsewhere, or one whose memory this process may not or cannot map, is reached by TCP.
    Result<> mapped = map_rings(*std::move(dial->local));
    if (!mapped.ok() &&
        (endpoint.transport() == Transport::kShm || mapped.error().code == Errc::kUnavailable))
      return mapped;
    endpoint.note_why_tcp(mapped.ok() ? "" : mapped.error().message);
  } else if (role_ == wire::Role::kControl) {
    endpoint.note_why_tcp("the client's transport is set to tcp");
  }
  if (role_ == wire::Role::kFetch) wire::outlast_cuts(dial->tcp.socket);
  if (!stream_.segment) channel_ = dial->tcp.take_channel();
  opened(stream_.segment ? local_welcome : dial->tcp.welcome, now);
  return {};
}

Result<> Connection::map_rings(Result<wire::Dialed> dialed) {
  LH_TRY(dialed);
  if (dialed->files.size() != 2)
    return Error{Errc::kUnavailable, "no shared memory came; is this process out of files?"};
  Result<wire::Rings> rings = wire::Rings::map(dialed->files[0], wire::Side::kClient);
  LH_TRY(rings);
  auto segment =
      stream_.endpoint->map_segment(std::move(dialed->files[1]), dialed->welcome.incarnation);
  LH_TRY(segment);
  stream_.segment = *std::move(segment);
  channel_ = wire::Channel(std::move(dialed->socket), std::move(*rings));
  return {};
}

// A connection to a dead node would keep its segment in memory.
bool Connection::hopeless(Time now) const {
  return dialling() ? dial_->hopeless(now)
                    : stream_.segment && !stream_.segment->alive(stream_.incarnation);
}

void Connection::drop_stale_dial(Time now) {
  if (dialling() && dial_->stale(now)) close({Errc::kUnavailable, "no answer"}, false);
}

}  // namespace leasehold::rpc
