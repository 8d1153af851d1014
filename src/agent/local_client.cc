#include "agent/local_client.h"

namespace leasehold::agent {
namespace {

constexpr size_t kMaxStreams = 65536;

}  // namespace

size_t LocalClient::on_bytes(Bytes bytes) {
  for (Bytes rest = bytes; !rest.empty();) {
    const std::optional<wire::Frame> frame = frames_.next(rest);
    if (frame ? dispatch(*frame) : !frames_.oversized()) continue;
    close_after_flush();
    break;
  }
  return bytes.size();
}

bool LocalClient::dispatch(const wire::Frame& frame) {
  if (frame.header.type == wire::Type::kForward) return forward(frame);
  if (frame.header.type == wire::Type::kPing) {
    wire::append_frame(out_.text(), {.id = frame.header.id}, wire::Outcome{});
    return true;
  }
  if (wire::OpenStream open; frame.header.type == wire::Type::kOpenStream) {
    if (!wire::decode(frame.body, open) || streams_.size() >= kMaxStreams ||
        streams_.contains(open.stream))
      return false;
    auto& stream = streams_[open.stream];
    stream =
        std::make_shared<Stream>(Stream{this, &uplinks_.to(open.address, open.node), open.stream});
    stream->uplink->open(stream);
    return true;
  }
  wire::StreamClosed closed;
  if (frame.header.type != wire::Type::kStreamClosed || !wire::decode(frame.body, closed))
    return false;
  if (const auto stream = streams_.extract(closed.stream))
    stream.mapped()->uplink->give_up(*stream.mapped());
  return true;
}

bool LocalClient::forward(const wire::Frame& frame) {
  wire::Forward forward;
  if (frame.body.size() < sizeof forward + sizeof(wire::Header)) return false;
  wire::Decoder{frame.body}(forward);
  const auto stream = streams_.find(forward.stream);
  if (stream == streams_.end()) return true;  // The client has yet to hear that it is lost.
  const std::string_view frames = frame.body.substr(sizeof forward);
  Uplink& uplink = *stream->second->uplink;
  if (frame.header.id == 0) {
    uplink.send(frames);
    return true;
  }
  ++unanswered_[forward.batch];
  uplink.ask({stream->second, frame.header.id, forward.batch}, frames);
  return true;
}

// The reply goes straight into the ring, where the client finds it whenever it wakes.
void LocalClient::answer(const Asker& asker, wire::Header header, std::string_view body) {
  header.id = asker.id;
  const std::array<iovec, 2> parts{
      {{&header, sizeof header}, {const_cast<char*>(body.data()), body.size()}}};
  size_t written = out_.empty() ? channel_.rings()->write(parts).value_or(0) : 0;
  for (const iovec& part : parts) {
    const size_t skipped = std::min(written, part.iov_len);
    out_.text().append(static_cast<const char*>(part.iov_base) + skipped, part.iov_len - skipped);
    written -= skipped;
  }
  if (!out_.empty()) flush_soon();
  forget(asker);
}

void LocalClient::forget(const Asker& asker) {
  const auto batch = unanswered_.find(asker.batch);
  if (--batch->second > 0) return;
  unanswered_.erase(batch);
  flush_soon();
}

void LocalClient::on_opened(const Stream& stream, uint64_t incarnation, uint64_t ticks) {
  wire::append_request(out_.text(), 0, wire::StreamOpened{stream.number, incarnation, ticks});
  flush_soon();
}

void LocalClient::on_lost(Stream& stream, wire::StreamClosed notice) {
  notice.stream = stream.number;
  wire::append_request(out_.text(), 0, notice);
  flush_soon();
  streams_.erase(stream.number);
}

void LocalClient::on_closed() {
  for (const auto& [number, stream] : std::exchange(streams_, {})) {
    // Giving one up may drop its uplink, and so end another.
    if (stream->uplink != nullptr) stream->uplink->give_up(*stream);
  }
}

}  // namespace leasehold::agent
