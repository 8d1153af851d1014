#include "replication/messages.h"

#include "base/probe.h"
#include "replication/item_terms.h"

namespace leasehold::replication {
namespace {

using store::Object;

// Weights come as a stream of values which are no smaller than this.
constexpr uint64_t kBulkSize = 256 * kKiB;

Operation opened(Kind kind, const wire::Envelope& envelope) {
  return {.kind = kind,
          .origin = envelope.origin,
          .term = envelope.term,
          .highest_floor = envelope.highest_floor,
          .key = envelope.key,
          .version = envelope.version,
          .link = envelope.link,
          .sending = envelope.resent ? Sending::kResent : Sending::kFirst};
}

Version first_floor_of(const auto& write) {
  return write.first_floor == 0 ? 0 : std::max(write.first_floor, first_version(write.first_term));
}

void describe_value(Operation& put, Object value, Time now) {
  put.size = value.size();
  put.retention = {.keep = value.has(store::kKeep)};
  put.heat = value.slot().heat;
  put.was_if_absent = value.has(store::kIfAbsent);
  put.tally = value.tally();
  if (!value.has(store::kHasTerms)) return;
  const store::Terms terms = value.terms();
  put.retention.reads = terms.reads;
  if (!value.counted()) {  // See queue/item_record.h.
    put.deliveries = deliveries_in(terms, now);
    put.deliveries.count += terms.claim() != 0 ? 1 : 0;
  }
  if (terms.deadline != 0)
    put.retention.ttl = std::max<Duration>(Time(int64_t{terms.deadline}) - now, 1ns);
}

// False until the peer's clock has been read.
bool date_ttl(const Locked& at, const std::shared_ptr<Peer>& peer, Operation& put,
              Attempt& attempt) {
  put.ttl_ends = Time(0);
  if (put.retention.ttl == 0s || !may_have_been_stored(put)) return true;
  const Time now = at.replica.uptime();
  const bool is_old = put.version < first_version(put.term);
  Time& put_by = is_old ? at.partition.repair.put_by : attempt.put_by;
  if (put_by == Time(0)) put_by = now;
  if (const std::optional<Duration> lead = peer->clock.lead(put_by)) {
    put.ttl_ends = std::max(now + *lead + put.retention.ttl, Time(1));
    return true;
  }
  LH_PROBE("chain.waited_for_a_clock");
  if (const uint32_t id = peer->clock.ask(now, peer->link))
    at.context.links.send(peer, Traffic::kLive, frame_of(at.context, id, wire::Ping{}));
  return false;
}

uint32_t present_digest(const Locked& at, Object value) {
  Chunker chunker;
  for (const Bytes part : bytes_of(at, value)) chunker.add(part);
  return chunker.digest();
}

}  // namespace

uint32_t next_request_id(const Locked& at, Speed speed) {
  const auto id_of = [&](uint32_t number) { return number * kAllPartitions + at.id; };
  const auto is_in_use = [&](uint32_t number) {
    return at.extras.pending.awaiting(at.partition.pending, id_of(number)).has_value();
  };
  return id_of(at.partition.request_ids.next(speed, kFirstForeignId / kAllPartitions, is_in_use));
}

Operation operation_of(const wire::Put& message) {
  return {.term = message.term,
          .id = message.id,
          .floor = message.floor,
          .first_floor = first_floor_of(message),
          .key = message.key,
          .size = message.size,
          .retention = message.retention,
          .if_absent = message.if_absent,
          .deadline = message.deadline,
          .deliveries = message.deliveries,
          .deposited = message.deposited};
}

Operation operation_of(const wire::Remove& message) {
  return {.kind = Kind::kRemove,
          .term = message.term,
          .id = message.id,
          .floor = message.floor,
          .first_floor = first_floor_of(message),
          .key = message.key,
          .deadline = message.deadline,
          .up_to = message.up_to};
}

Operation operation_of(const wire::CopyValue& message) {
  Operation put = opened(Kind::kPut, message.envelope);
  put.id = message.id;
  put.ttl_ends = message.ttl_ends;
  put.size = message.size;
  put.retention = message.retention;
  put.if_absent = message.if_absent;
  if (message.exposed) put.sending = Sending::kExposed;
  put.tally = message.tally;
  put.heat = message.heat;
  put.was_if_absent = message.was_if_absent;
  put.idle = std::clamp(message.idle, Duration(0), wire::kMaxDuration);
  put.damaged = message.damaged;
  put.deliveries = message.deliveries;
  return put;
}

Operation operation_of(const wire::CopyRemove& message) {
  Operation remove = opened(Kind::kRemove, message.envelope);
  remove.id = message.id;
  remove.consumes = message.consumes;
  remove.tally.latest = message.reads;
  if (message.unfound)
    remove.finding = message.retried ? Finding::kUnfoundAgain : Finding::kUnfound;
  return remove;
}

Operation operation_of(const wire::CopyCount& message) {
  Operation count = opened(Kind::kCount, message.envelope);
  count.tally = message.tally;
  count.counting = {.of = message.of,
                    .hold = std::clamp(message.hold, Duration(0), wire::kMaxDuration)};
  return count;
}

Operation operation_of(const wire::RecordMiss& message) {
  return opened(Kind::kRecordMiss, message.envelope);
}

Operation operation_of(const wire::OfferValue& message) {
  Operation offer = opened(Kind::kOffer, message.envelope);
  offer.retention.reads = message.reads;
  offer.tally = message.tally;
  offer.may_be_declined = message.may_be_declined;
  return offer;
}

Operation operation_of(const wire::CheckValue& message) {
  return opened(Kind::kCheck, message.envelope);
}

void send(const Locked& at, const std::shared_ptr<Peer>& peer, Operation& op, Attempt& attempt,
          Object value, bool in_pieces) {
  if (op.term != at.role().term) attempt.since = Time(0);
  op.term = at.role().term;
  attempt.id = 0;
  const bool more_follow = op.deposited == wire::Deposited::kWithMoreToCome;
  const bool deposited = std::exchange(op.deposited, {}) != wire::Deposited::kNo && !op.resent();
  if (peer->retired) return;
  const bool bulk = op.kind == Kind::kPut && (op.size >= kBulkSize || op.origin != Origin::kChain);
  attempt.id = next_request_id(at, bulk || op.kind == Kind::kOffer ? Speed::kSlow : Speed::kQuick);
  attempt.link = op.link = peer->link;
  attempt.of_pieces = in_pieces || deposited;
  if (attempt.since == Time(0)) attempt.since = at.shard.now();

  Links& links = at.context.links;
  const auto frame = [&](const auto& message) { return frame_of(at.context, attempt.id, message); };
  const wire::Envelope envelope{op.origin,
                                op.term,
                                op.link,
                                op.key,
                                op.version,
                                op.resent(),
                                std::exchange(op.highest_floor, 0)};
  switch (op.kind) {
    case Kind::kRemove:
      return links.send(
          peer, op.consumes ? Traffic::kUrgent : Traffic::kLive,
          frame(wire::CopyRemove{envelope, op.id, op.consumes, op.unfound(),
                                 op.finding == Finding::kUnfoundAgain,
                                 op.consumes ? op.tally.latest : std::vector<AddedCount>()}));
    case Kind::kCount:
      return links.send(
          peer, Traffic::kUrgent,
          frame(wire::CopyCount{envelope, op.counting.of, op.tally, op.counting.hold}));
    case Kind::kRecordMiss:
      return links.send(peer, Traffic::kLive, frame(wire::RecordMiss{envelope}));
    case Kind::kOffer:
      return links.send(
          peer, Traffic::kLive,
          frame(wire::OfferValue{envelope, op.tally, op.retention.reads, op.may_be_declined}));
    case Kind::kCheck:
      return links.send(peer, Traffic::kLive, frame(wire::CheckValue{envelope}));
    case Kind::kPut:
      break;
  }
  LH_CHECK(value);
  describe_value(op, value, at.shard.now());
  if (!date_ttl(at, peer, op, attempt)) {
    attempt.id = 0;
    return;
  }
  const wire::CopyValue copy{envelope,     op.id,        op.ttl_ends,  op.size, op.retention,
                             op.if_absent, op.exposed(), op.tally,     op.heat, op.was_if_absent,
                             op.idle,      op.damaged,   op.deliveries};
  const uint32_t digest = op.damaged ? present_digest(at, value) : digest_of(value.checksums());
  if (in_pieces) return links.send(peer, Traffic::kBulk, frame(wire::CopyPieces{copy, digest}));
  if (deposited)
    return links.send(peer, more_follow ? Traffic::kBatched : Traffic::kLive,
                      frame(wire::CopyPieces{copy, digest, true}));
  links.send(peer, bulk ? Traffic::kBulk : Traffic::kLive, frame(copy), bytes_of(at, value),
             as_text(std::as_bytes(std::span(&digest, 1))));
}

void send_piece(const Locked& at, const Operation& put, uint64_t offset,
                std::span<const Bytes> bytes) {
  wire::Piece piece{put.term, put.id, put.key, offset};
  for (const Bytes part : bytes) piece.size += part.size();
  at.context.links.send(at.role().next, Traffic::kBulk,
                        frame_of(at.context, next_request_id(at), piece), bytes,
                        wire::encode(uint32_t{0}));
}

std::shared_ptr<Peer> peer_of(const Locked& at, NodeId node) {
  for (const auto& peer : at.role().others) {
    if (peer->member.id == node) return peer;
  }
  return at.replica.peer(node);
}

absl::InlinedVector<Bytes, 4> slice_of(std::span<const Extent> extents, const std::byte* base,
                                       uint64_t from, uint64_t to) {
  absl::InlinedVector<Bytes, 4> parts;
  uint64_t start = 0;
  for (const Extent& extent : extents) {
    const uint64_t first = std::max(from, start);
    const uint64_t last = std::min(to, start + extent.length);
    if (first < last) parts.emplace_back(base + extent.offset + first - start, last - first);
    start += extent.length;
  }
  return parts;
}

absl::InlinedVector<Bytes, 4> bytes_of(const Locked& at, Object object, uint64_t from,
                                       uint64_t to) {
  store::Extents extents;
  for (const store::PackedExtent& packed : object.extents())
    extents.push_back(packed.unpack(at.shard.table().arena_offset()));
  return slice_of(extents, at.replica.store().base(), from, std::min(to, object.size()));
}

}  // namespace leasehold::replication
