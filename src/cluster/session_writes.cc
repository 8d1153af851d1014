// A session's writes. A value goes from the stream into its room with no lock held, and is
// checksummed as it is copied. Until all of it is there, the key is untouched.
#include <fmt/core.h>

#include "base/probe.h"
#include "cluster/session.h"
#include "store/turns.h"

namespace leasehold::cluster {
namespace {

using wire::Origin;
using wire::Status;
using wire::WriteKind;

constexpr size_t kMostWrites = 64;
// Until a write is submitted, what it replaces is not freed, so the next may evict in its stead.
// The puts of one run therefore take at most this share of the memory, unless there is only one.
constexpr uint64_t kRunShare = 1024;

// Writes that have all their bytes, and are submitted together. It is empty between feeds.
thread_local std::vector<Upload> arrived;
thread_local uint64_t arrived_bytes = 0;

}  // namespace

std::string Session::objection_to_size(uint64_t size) const {
  const uint64_t capacity = engine_.replica.store().capacity();
  if (size <= std::min(capacity, store::kMaxValue)) return "";
  return fmt::format("a value of {} is larger than the node, which has {}", format_size(size),
                     format_size(capacity));
}

std::string Session::objection_to(const wire::Write& write) const {
  const bool peer = role_ == wire::Role::kPeer;
  if (write.kind > (peer ? WriteKind::kPutOfPieces : WriteKind::kRemove) ||
      write.origin > (peer ? Origin::kPiece : Origin::kMirror) ||
      (write.origin == Origin::kPiece && write.kind != WriteKind::kPut) ||
      (write.kind == WriteKind::kPutOfPieces && write.origin != Origin::kChain)) {
    return "there is no such kind of write";
  }
  if (write.retention.reads > wire::kMaxReads) return "reads is out of range";
  if (write.retention.ttl < 0s || write.retention.ttl > wire::kMaxDuration)
    return "ttl is out of range";
  // A copy that is too small for a value is just a full one.
  return peer ? "" : objection_to_size(write.size);
}

// Whether an if-absent put would stop here. It must then take no room, which might evict that key.
bool Session::holds(Context& context, const Key& key) {
  const Locked at = engine_.replica.lock(context, engine_.replica.partition_of(key.hash));
  return !at.partition.role.joining && at.partition.pending_for(key) == nullptr &&
         at.shard.readable(at.shard.find(key));
}

void Session::on(Context& context, uint32_t id, wire::Write& write) {
  std::optional<Waiter> waiter;
  if (std::string objection = objection_to(write); !objection.empty()) {
    reply(id, Status::kInvalid, 0, std::move(objection));
  } else if (accept_key(id, write.key)) {
    waiter = defer(id);
  }
  if (write.origin == Origin::kClient) write.relayed = {};
  const WriteKind kind = write.kind;
  const bool is_piece = write.origin == Origin::kPiece;
  if (kind == WriteKind::kPut)
    incoming_.emplace(Incoming{.answered = !waiter, .missing = write.size});
  if (!waiter) return;
  const uint64_t hash = hash_key(write.key);
  if (kind != WriteKind::kPut) {
    Upload upload{.write = std::move(write), .hash = hash, .waiter = std::move(*waiter)};
    if (kind == WriteKind::kPutOfPieces) return submit_pieces(context, std::move(upload));
    return submit(context, std::move(upload));
  }
  Incoming& incoming = *incoming_;
  incoming.upload.write = std::move(write);
  incoming.upload.hash = hash;
  incoming.upload.waiter = std::move(*waiter);
  is_piece ? begin_piece(context, incoming) : take_room(context, incoming);
}

void Session::take_room(Context& context, Incoming& incoming) {
  Upload& upload = incoming.upload;
  const wire::Write& write = upload.write;
  store::Store& store = engine_.replica.store();
  if (write.if_absent || arrived_bytes + write.size > store.capacity() / kRunShare)
    submit_arrived(context);
  incoming.found_key = write.if_absent && holds(context, upload.key());
  context.guard.unlock();
  if (incoming.found_key) return;
  const PartitionId partition = engine_.replica.partition_of(upload.hash);
  engine_.replica.prefetch(upload.hash);
  prefetch_to_write(&store.state().partitions[partition]);
  // A client that has reserved room here has done so on every copy.
  upload.in_pieces = write.origin == Origin::kClient && write.size > engine_.piece_size &&
                     engine_.rooms.holds(write.id);
  upload.room = engine_.rooms.take(context.evictor, write.id, write.size);
  // The writes before it may free what they replace, or be evictable themselves.
  if (!upload.room && submit_arrived(context))
    upload.room = engine_.rooms.take(context.evictor, write.id, write.size);
  store.unlocked(store::shard_of(partition)).prefetch_key(upload.hash);
}

void Session::receive_value(Context& context, Bytes& bytes) {
  Incoming& incoming = *incoming_;
  Upload& upload = incoming.upload;
  if (upload.write.origin == Origin::kMirror) engine_.reads.mirrors.extend_claim(context, upload);
  while (incoming.missing > 0 && !bytes.empty()) {
    uint64_t step = std::min<uint64_t>(incoming.missing, bytes.size());
    if (upload.room) {
      const Extent extent = upload.room->extents()[incoming.extent];
      step = std::min(step, extent.length - incoming.filled);
      upload.chunker.add(bytes.first(step),
                         engine_.replica.store().base() + extent.offset + incoming.filled);
      incoming.landed += step;
      incoming.filled += step;
      if (incoming.filled == extent.length) {
        ++incoming.extent;
        incoming.filled = 0;
      }
    }
    incoming.missing -= step;
    bytes = bytes.subspan(step);
  }
  if (upload.in_pieces) pass_on(context, incoming);
  const size_t step = std::min(bytes.size(), sizeof(uint32_t) - incoming.digest.size());
  incoming.digest.append(as_text(bytes.first(step)));
  bytes = bytes.subspan(step);
  uint32_t digest = 0;
  if (!wire::decode(incoming.digest, digest)) return;

  if (upload.write.origin == Origin::kPiece) {
    end_piece(incoming);
  } else if (upload.room && digest != upload.chunker.digest()) {
    LH_PROBE("session.wrong_digest");
    upload.waiter.reply(
        Status::kInvalid, 0,
        "the value does not match its checksum; did its buffer change during the put?");
  } else if (incoming.found_key && !holds(context, upload.key())) {
    upload.waiter.reply(Status::kBusy, 0, "the key changed while the value arrived");
  } else if (!incoming.answered) {
    submit(context, std::move(upload));
  }
  incoming_.reset();
}

void Session::submit(Context& context, Upload upload) {
  if (upload.write.origin == Origin::kMirror)
    return engine_.reads.mirrors.finish(context, std::move(upload));
  arrived_bytes += upload.write.size;
  arrived.push_back(std::move(upload));
  if (arrived.size() == kMostWrites) submit_arrived(context);
}

bool Session::submit_arrived(Context& context) {
  if (arrived.empty()) return false;
  store::Turns<kMostWrites> turns;
  for (const Upload& upload : arrived)
    turns.add(store::shard_of(engine_.replica.partition_of(upload.hash)));
  turns.take(
      context.guard, [](const store::Shard& next) { next.prefetch_tables(); },
      [](const store::Shard& next) { next.prefetch_for_put(); },
      [&](size_t i) {
        const Locked at =
            engine_.replica.lock(context, engine_.replica.partition_of(arrived[i].hash));
        engine_.chain.submit(at, std::move(arrived[i]));
      });
  arrived.clear();
  arrived_bytes = 0;
  return true;
}

void Session::on(Context& context, uint32_t id, const wire::Reserve& request) {
  std::string objection = objection_to_size(request.size);
  if (request.wait < 0s || request.wait > wire::kMaxDuration) objection = "wait is out of range";
  if (!objection.empty()) return reply(id, Status::kInvalid, 0, std::move(objection));
  context.guard.unlock();
  if (auto waiter = defer(id)) engine_.rooms.reserve(context.evictor, request, std::move(*waiter));
}

void Session::on(Context& context, uint32_t id, const wire::Cancel& request) {
  context.guard.unlock();
  engine_.rooms.cancel(request.id);
  reply(id, Status::kOk);
}

}  // namespace leasehold::cluster
