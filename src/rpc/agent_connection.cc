#include "rpc/agent_connection.h"

#include "base/check.h"
#include "rpc/agent_link.h"
#include "rpc/endpoint.h"
#include "wire/agent_messages.h"

namespace leasehold::rpc {
namespace {

constexpr Duration kPingAfter = 100ms;
constexpr Duration kStalledAfter = 500ms;  // From the ping.

uint32_t number_of(const Stream& stream) { return static_cast<uint32_t>(stream.id); }

}  // namespace

AgentConnection::AgentConnection(AgentLink& link, Pool& pool, wire::Channel channel, Time now)
    : Connection(pool, wire::Role::kControl, now), link_(link) {
  channel_ = std::move(channel);
}

Stream* AgentConnection::stream_to(Endpoint& endpoint, bool only_open) {
  std::unique_ptr<Stream>& stream = streams_[&endpoint];
  if (!stream) stream = std::make_unique<Stream>(*this, endpoint);
  if (only_open) return stream->state == Stream::State::kOpen ? stream.get() : nullptr;
  if (stream->state == Stream::State::kClosed) {
    begin_opening(*stream);
    wire::append_request(out_.text(), 0,
                         wire::OpenStream{number_of(*stream), endpoint.address(), endpoint.id()});
  }
  return stream.get();
}

// Silence may be a node's or the agent's own, and only the agent can tell.
void AgentConnection::on_silence(Time since, Time now) {
  if (pinged_at_ > heard_at_) {
    if (now - pinged_at_ < kStalledAfter) return;
    link_.note_failure(now);
    return close({Errc::kUnavailable, "this host's agent does not answer"}, false);
  }
  if (now - std::max(since, heard_at_) < kPingAfter) return;
  wire::append_request(out_.text(), 0, wire::Ping{});
  pinged_at_ = now;
}

void AgentConnection::begin_frames(Stream& stream, uint32_t id, const Signal* of) {
  header_at_ = out_.text().size();
  body_from_ = out_.size() + sizeof(wire::Header);
  const auto batch = static_cast<uint32_t>(reinterpret_cast<uintptr_t>(of) / alignof(Signal));
  wire::append_request(out_.text(), id, wire::Forward{number_of(stream), batch});
}

void AgentConnection::end_frames() {
  const auto size = static_cast<uint32_t>(out_.size() - body_from_);
  LH_CHECK(size <= wire::kMaxForward);
  std::memcpy(out_.text().data() + header_at_, &size, sizeof size);
}

void AgentConnection::reset(Stream& stream) {
  wire::append_request(out_.text(), 0, wire::StreamClosed{number_of(stream)});
  close_stream(stream, {Errc::kUnavailable, "another call gave up on the connection"}, false);
}

// A reply or a notice may cross the closing of its stream.
bool AgentConnection::on_notice(const wire::Frame& frame, Time now) {
  if (wire::StreamOpened notice; frame.header.type == wire::Type::kStreamOpened) {
    if (!wire::decode(frame.body, notice)) return false;
    if (Stream* stream = stream_numbered(notice.stream))
      opened(*stream, notice.incarnation, notice.ticks, now);
  }
  if (wire::StreamClosed notice; frame.header.type == wire::Type::kStreamClosed) {
    if (!wire::decode(frame.body, notice)) return false;
    if (Stream* stream = stream_numbered(notice.stream)) on_closed_by_far_end(*stream, notice, now);
  }
  return true;
}

Stream* AgentConnection::stream_numbered(uint32_t number) {
  for (const auto& [endpoint, stream] : streams_) {
    if (number_of(*stream) == number && stream->state != Stream::State::kClosed)
      return stream.get();
  }
  return nullptr;
}

void AgentConnection::for_each_stream(absl::FunctionRef<void(Stream&)> visit) {
  for (const auto& [endpoint, stream] : streams_) visit(*stream);
}

}  // namespace leasehold::rpc
