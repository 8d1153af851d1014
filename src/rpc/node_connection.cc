#include "rpc/node_connection.h"

#include "base/error.h"
#include "rpc/endpoint.h"
#include "wire/socket.h"

namespace leasehold::rpc {

NodeConnection::NodeConnection(Endpoint& endpoint, Pool& pool, std::unique_ptr<Dial> dial, Time now)
    : Connection(pool, dial->role(), now), dial_(std::move(dial)), stream_(*this, endpoint) {
  begin_opening(stream_);
}

NodeConnection::~NodeConnection() { stream_.endpoint->releases.send_again(stream_.id); }

void NodeConnection::move_to(Endpoint& endpoint) {
  pool_ = &endpoint.pool(role_);
  stream_.endpoint = &endpoint;
}

Stream* NodeConnection::stream_to(Endpoint& /*endpoint*/, bool only_open) {
  return only_open && dialling() ? nullptr : &stream_;
}

pollfd NodeConnection::interest() {
  return dialling() ? pollfd{dial_->fd(), POLLIN} : Connection::interest();
}

bool NodeConnection::on_polled(int16_t events, Time now) {
  if (!dialling()) return Connection::on_polled(events, now);
  if (events == 0) return false;
  moved_at_ = now;
  if (const Result<> advanced = advance_dial(now); !advanced.ok()) {
    dial_.reset();
    close(advanced.error(), true);
  }
  return true;
}

Result<> NodeConnection::advance_dial(Time now) {
  Endpoint& endpoint = *stream_.endpoint;
  const Result<bool> finished = dial_->advance(now);
  endpoint.note_answering_node(dial_->answering_node());
  LH_TRY(finished);
  if (!*finished) return {};
  const std::unique_ptr<Dial> dial = std::move(dial_);
  if (dial->local) {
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
  opened(stream_, dial->tcp.welcome.incarnation, dial->tcp.welcome.ticks, now);
  return {};
}

Result<> NodeConnection::map_rings(Result<wire::Dialed> dialed) {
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
bool NodeConnection::hopeless(Time now) const {
  return dialling() ? dial_->hopeless(now)
                    : stream_.segment && !stream_.segment->alive(stream_.incarnation);
}

void NodeConnection::drop_stale_dial(Time now) {
  if (dialling() && dial_->stale(now)) close({Errc::kUnavailable, "no answer"}, false);
}

bool NodeConnection::still_usable(Time now) {
  return !hopeless(now) && (dialling() || Connection::still_usable(now));
}

Duration NodeConnection::tidy(Time now) {
  if (hopeless(now)) reset(stream_);
  return closed() || dialling() ? kNever : Connection::tidy(now);
}

bool NodeConnection::on_notice(const wire::Frame& frame, Time now) {
  wire::StreamClosed notice;
  if (frame.header.type != wire::Type::kStreamClosed || !wire::decode(frame.body, notice))
    return false;
  on_closed_by_far_end(stream_, notice, now);
  close({Errc::kUnavailable, notice.why}, true);
  return true;
}

void NodeConnection::reset(Stream& /*stream*/) {
  close({Errc::kUnavailable, "another call gave up on the connection"}, false);
}

}  // namespace leasehold::rpc
