#include "client/mirrors/piece.h"

#include "base/checksum.h"
#include "base/error.h"
#include "client/core/round.h"
#include "client/reads/damaged_copies.h"
#include "wire/runs.h"

namespace leasehold::client {
namespace {

using wire::kPieceWindow;

// A range is fetched whole if under this share of it is not wanted.
constexpr uint64_t kWasteShare = 32;

}  // namespace

Result<> read_range(Call& call, Holding& holding, MutableBytes bytes, uint64_t offset) {
  RangeRead read{&holding, bytes, offset};
  read_all(call, {&read, 1});
  return std::move(read.result);
}

void Piece::cut(Holding& origin, std::span<const Slice> slices, std::vector<Piece>& pieces) {
  const uint64_t key_hash = hash_bytes(origin.key);
  const uint32_t digest = digest_of(origin.grant.checksums);
  for (uint64_t window = 0; window < origin.grant.size; window += kPieceWindow) {
    Piece piece(origin, window, slices);
    if (piece.wanted_ == 0) continue;
    piece.id_.key_hash = key_hash;
    piece.id_.version = origin.grant.version;
    piece.id_.digest = digest;
    pieces.push_back(std::move(piece));
  }
}

Piece::Piece(Holding& origin, uint64_t window, std::span<const Slice> slices) : origin_(&origin) {
  const uint64_t window_end = std::min(window + kPieceWindow, origin.grant.size);
  uint64_t from = window_end;
  uint64_t to = window;
  for (const Slice& slice : slices) {
    uint64_t packed_end = 0;
    uint64_t size = 0;
    wire::for_each_run(slice.runs, window, window_end,
                       [&](uint64_t offset, uint64_t packed, uint64_t length) {
                         from = std::min(from, offset);
                         to = std::max(to, offset + length);
                         packed_end = packed + length;
                         size += length;
                       });
    if (size == 0) continue;
    runs_.push_back(slice.runs);
    buffers_.push_back(slice.buffer.empty() ? MutableBytes()
                                            : slice.buffer.subspan(packed_end - size, size));
    wanted_ += size;
  }
  id_.from = from / kChunkSize * kChunkSize;
  id_.to = std::min(round_up(to, kChunkSize), window_end);
  const uint64_t range = id_.to - id_.from;
  gathered_ = !origin.segment && wanted_ < range - range / kWasteShare &&
              runs_.size() <= wire::kMaxGatheredRuns;
  if (gathered_) id_.runs_hash = hash_bytes(wire::encode(runs_));
}

bool Piece::matches(const wire::Grant& mirror) const {
  return mirror.size == size() &&
         (gathered_ || std::equal(mirror.checksums.begin(), mirror.checksums.end(),
                                  origin_->grant.checksums.begin() + id_.from / kChunkSize));
}

bool Piece::has_buffer() const { return !std::ranges::all_of(buffers_, &MutableBytes::empty); }

std::optional<MutableBytes> Piece::in_place() const {
  if (buffers_.size() != 1 || buffers_[0].size() != size()) return std::nullopt;
  return buffers_[0];
}

void Piece::deliver(Bytes bytes) const {
  const std::byte* next = bytes.data();
  for (size_t i = 0; i < buffers_.size(); ++i) {
    std::byte* to = buffers_[i].data();
    wire::for_each_run(runs_[i], id_.from, id_.to, [&](uint64_t offset, uint64_t, uint64_t length) {
      const std::byte* from = gathered_ ? next : bytes.data() + (offset - id_.from);
      if (to != nullptr) to = std::copy_n(from, length, to);
      next = from + length;
    });
  }
}

Result<> Piece::read_origin(Call& call, MutableBytes bytes) const {
  return gathered_ ? gather(call, bytes) : read_range(call, *origin_, bytes, id_.from);
}

Result<> Piece::gather(Call& call, MutableBytes bytes) const {
  const Question request(wire::Gather{origin_->token(), id_.from, id_.to, runs_});
  Result<std::string> body = ask(call, origin_->endpoint, request);
  // A connection can break while its node lives.
  if (!body.ok() && body.error().code == Errc::kUnavailable && boot_time() < call.started() + 1s)
    body = ask(call, origin_->endpoint, request);
  if (!body.ok() && body.error().code == Errc::kUnavailable) {
    return fail(Errc::kLeaseInvalid, "the lease's node is gone or out of reach: {}",
                body.error().message);
  }
  // Under a live lease, the node says so only of bytes that do not match their checksum.
  if (!body.ok() && body.error().code == Errc::kLeaseInvalid && origin_->check(boot_time()).ok())
    call.core().part<DamagedCopies>().note(origin_->key_hash, origin_->grant.version,
                                           origin_->endpoint.id());
  LH_TRY(body);
  wire::Gathered reply;
  if (!wire::decode(*body, reply) || reply.bytes.size() != bytes.size() ||
      copy_and_crc32c(bytes.data(), as_bytes(reply.bytes), 0, Reuse::kSoon) != reply.crc) {
    return fail(Errc::kLeaseInvalid, "the bytes from {} do not match their checksum",
                origin_->endpoint.address());
  }
  return origin_->check(boot_time());
}

}  // namespace leasehold::client
