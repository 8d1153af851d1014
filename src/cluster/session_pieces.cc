// A large value is passed down the chain in pieces while it arrives, so that its put takes the time
// of one transfer, not of one for each copy.
//
// Invariant: pieces touch only reserved room, and never the key. The put that follows them is
// ordered and settled as any other. It takes the room only if that holds all of its value, by the
// digest, and is otherwise sent again whole.
#include "base/probe.h"
#include "cluster/session.h"

namespace leasehold::cluster {

void Session::pass_on(Context& context, Incoming& incoming) {
  Upload& upload = incoming.upload;
  const uint64_t from = incoming.passed_on;
  const uint64_t to = incoming.landed;
  if (from == to || (incoming.missing > 0 && to - from < engine_.piece_size)) return;
  absl::InlinedVector<Bytes, 4> parts;
  uint64_t start = 0;
  for (const Extent& extent : upload.room->extents()) {
    const uint64_t first = std::max(from, start);
    const uint64_t last = std::min(to, start + extent.length);
    if (first < last)
      parts.emplace_back(engine_.replica.store().base() + extent.offset + first - start,
                         last - first);
    start += extent.length;
  }
  upload.in_pieces = engine_.chain.send_piece(
      engine_.replica.lock(context, engine_.replica.partition_of(upload.hash)), upload, from,
      parts);
  context.guard.unlock();
  incoming.passed_on = to;
}

void Session::begin_piece(Context& context, Incoming& piece) {
  Upload& upload = piece.upload;
  context.guard.unlock();
  std::optional<Landing> landing =
      engine_.rooms.lend(upload.write.id, upload.write.target, upload.write.size);
  if (!landing) return;
  piece.landed = piece.passed_on = piece.filled = landing->size;
  for (const Extent& extent : landing->room.extents()) {
    if (piece.filled < extent.length) break;
    piece.filled -= extent.length;
    ++piece.extent;
  }
  upload.room = std::move(landing->room);
  upload.chunker = std::move(landing->chunker);
  upload.in_pieces = true;
}

void Session::end_piece(Incoming& piece) {
  Upload& upload = piece.upload;
  upload.waiter.reply(upload.room ? wire::Status::kOk : wire::Status::kInvalid);
  if (!upload.room) return;
  Landing landing(std::move(*upload.room));
  landing.size = piece.landed;
  landing.chunker = std::move(upload.chunker);
  engine_.rooms.give_back(upload.write.id, std::move(landing));
}

void Session::submit_pieces(Context& context, Upload upload) {
  wire::Write& write = upload.write;
  context.guard.unlock();
  std::optional<Landing> landing =
      engine_.rooms.take_landed(write.id, write.size, std::exchange(write.target, 0));
  if (!landing) {
    LH_PROBE("session.pieces_missing");
    return upload.waiter.reply(wire::Status::kInvalid, 0, "some pieces of the value are missing");
  }
  LH_PROBE("session.put_of_pieces");
  write.kind = wire::WriteKind::kPut;
  upload.room = std::move(landing->room);
  upload.chunker = std::move(landing->chunker);
  upload.in_pieces = true;
  submit(context, std::move(upload));
}

}  // namespace leasehold::cluster
