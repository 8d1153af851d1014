#include "rpc/agent_connection.h"

#include "base/check.h"
#include "rpc/agent_link.h"
#include "rpc/endpoint.h"
#include "wire/agent_messages.h"

namespace leasehold::rpc {
namespace {

constexpr Duration kPingAfter = 100ms;
constexpr Duration kStalledAfter = 500ms;  // From the ping.

uint32_t stream_of(const Lane& lane) { return static_cast<uint32_t>(lane.id); }

}  // namespace

AgentConnection::AgentConnection(AgentLink& link, Pool& pool, wire::Channel channel, Time now)
    : Connection(pool, wire::Role::kControl, now), link_(link) {
  channel_ = std::move(channel);
}

Lane* AgentConnection::lane_to(Endpoint& endpoint, bool only_open) {
  std::unique_ptr<Lane>& lane = lanes_[&endpoint];
  if (!lane) lane = std::make_unique<Lane>(*this, endpoint);
  if (only_open) return lane->state == Lane::State::kOpen ? lane.get() : nullptr;
  if (lane->state == Lane::State::kClosed) {
    begin_opening(*lane);
    wire::append_request(out_.text(), 0,
                         wire::OpenStream{stream_of(*lane), endpoint.address(), endpoint.id()});
  }
  return lane.get();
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

void AgentConnection::begin_frames(Lane& lane, uint32_t id, const Signal* of) {
  header_at_ = out_.text().size();
  body_from_ = out_.size() + sizeof(wire::Header);
  const auto batch = static_cast<uint32_t>(reinterpret_cast<uintptr_t>(of) / alignof(Signal));
  wire::append_request(out_.text(), id, wire::Forward{stream_of(lane), batch});
}

void AgentConnection::end_frames() {
  const auto size = static_cast<uint32_t>(out_.size() - body_from_);
  LH_CHECK(size <= wire::kMaxForward);
  std::memcpy(out_.text().data() + header_at_, &size, sizeof size);
}

void AgentConnection::reset(Lane& lane) {
  wire::append_request(out_.text(), 0, wire::StreamClosed{stream_of(lane)});
  close_lane(lane, {Errc::kUnavailable, "another call gave up on the connection"}, false);
}

// A reply or a notice may cross the closing of its stream.
bool AgentConnection::on_notice(const wire::Frame& frame, Time now) {
  if (wire::StreamOpened notice; frame.header.type == wire::Type::kStreamOpened) {
    if (!wire::decode(frame.body, notice)) return false;
    if (Lane* lane = lane_numbered(notice.stream))
      opened(*lane, notice.incarnation, notice.ticks, now);
  }
  if (wire::StreamClosed notice; frame.header.type == wire::Type::kStreamClosed) {
    if (!wire::decode(frame.body, notice)) return false;
    if (Lane* lane = lane_numbered(notice.stream))
      close_lane(*lane, {Errc::kUnavailable, notice.why}, true);
  }
  return true;
}

Lane* AgentConnection::lane_numbered(uint32_t stream) {
  for (const auto& [endpoint, lane] : lanes_) {
    if (stream_of(*lane) == stream && lane->state != Lane::State::kClosed) return lane.get();
  }
  return nullptr;
}

void AgentConnection::for_each_lane(absl::FunctionRef<void(Lane&)> visit) {
  for (const auto& [endpoint, lane] : lanes_) visit(*lane);
}

}  // namespace leasehold::rpc
