#include "rpc/stream.h"

#include "rpc/connection.h"
#include "rpc/endpoint.h"

namespace leasehold::rpc {
namespace {

constexpr size_t kDirectBytes = 4 * kKiB;
// A node's ticks lag its clock, and its clock may be slower than this one.
constexpr Duration kTicksLag = 1s;
constexpr int kRateTolerance = 500;

std::atomic<uint64_t> streams{0};

uint64_t queue_releases(Stream& stream, Releases::List& due) {
  const uint64_t mark = stream.endpoint->releases.send_on(stream.id, due);
  for (const wire::Release& release : due) wire::append_request(stream.out.text(), 0, release);
  return mark;
}

}  // namespace

Stream::Stream(Connection& connection, Endpoint& endpoint)
    : connection(connection), endpoint(&endpoint), out(connection.out()), id(++streams) {}

// Into a node's ring, the value goes in one pass with its checksum. It goes past this core's cache,
// which the node would otherwise have to fetch it from. A last byte is always queued, so that the
// flush which follows publishes the rest, or waits for room. Once the ring is full, all of the
// bytes are queued, so that the caller stops offering more.
void Stream::add_value(Bytes bytes) {
  if (segment && bytes.size() >= kDirectBytes) {
    wire::Rings& rings = *connection.channel().rings();
    out.flush(connection.channel());
    const MutableBytes room = out.empty() ? rings.room(bytes.size() - 1) : MutableBytes();
    sending.chunker.add(bytes.first(room.size()), room.data());
    rings.add(room.size());
    sending.bytes += room.size();
    if (out.empty()) bytes = bytes.subspan(room.size(), 1);
  }
  sending.chunker.add(bytes);
  out.borrow(bytes, true);
  sending.bytes += bytes.size();
}

uint64_t Stream::add_releases() {
  Releases::List due;
  return queue_releases(*this, due);
}

void Stream::add_claims_before_counts(Time now) {
  const bool alone = out.empty();
  Releases::List due;
  queue_releases(*this, due);
  const auto is_claim = [](const wire::Release& each) { return each.claim == Claim::kOpen; };
  if (!alone || !std::ranges::all_of(due, is_claim)) return;
  connection.channel().set_corked(true);
  connection.flush(now);
  connection.channel().set_corked(false);
}

void Stream::note_ticks(uint64_t heard, Time now) {
  if (heard == 0) return;  // The connection has answered for a node that has stopped.
  ticks_ = heard;
  ticks_at_ = now;
}

uint64_t Stream::deadline_in_ticks(Time deadline, Time now, Duration tick) const {
  const Duration span = std::max(deadline, now) - ticks_at_;
  return ticks_ + (span + span / kRateTolerance + kTicksLag) / tick;
}

uint64_t Stream::ticks(Time now, Duration tick) const {
  const Duration since = std::max<Duration>(now - ticks_at_ - kTicksLag, 0s);
  return ticks_ + (since - since / kRateTolerance) / tick;
}

}  // namespace leasehold::rpc
