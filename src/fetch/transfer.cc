#include "fetch/transfer.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/checksum.h"
#include "base/prefetch.h"

namespace leasehold::fetch {
namespace {

// A buffer this large will not be in any cache by the time its owner reads it.
constexpr uint64_t kUncachedBytes = 16 * kMiB;
// What one receive asks for, so that it is still in the cache when it is checked.
constexpr uint64_t kReceiveBytes = 512 * kKiB;
constexpr uint32_t kShortPiece = 512;
constexpr size_t kPiecesAhead = 8;
constexpr uint64_t kLateBytes = 128 * kKiB;
constexpr size_t kReceiveParts = 256;

}  // namespace

Verdict read_carried(const wire::Grant& grant, Bytes value, uint64_t offset, MutableBytes buffer) {
  if (grant.stamp_after != grant.stamp) return Verdict::kReused;
  const bool whole = buffer.size() == value.size();
  for (uint64_t at = offset / kChunkSize * kChunkSize; at < offset + buffer.size();
       at += kChunkSize) {
    const Bytes chunk = value.subspan(at, std::min(kChunkSize, value.size() - at));
    const uint32_t crc =
        whole ? copy_and_crc32c(&buffer[at], chunk, 0, Reuse::kSoon) : crc32c(chunk);
    if (crc != grant.checksums[at / kChunkSize]) return Verdict::kDamaged;
  }
  if (!whole) std::ranges::copy(value.subspan(offset, buffer.size()), buffer.begin());
  return Verdict::kGood;
}

void Transfer::add(const wire::Grant& grant, uint64_t offset, MutableBytes buffer) {
  const auto read = static_cast<uint32_t>(reads_.size());
  reads_.emplace_back();
  const uint64_t end = offset + buffer.size();
  LH_CHECK(end <= grant.size);
  const uint64_t first = buffer.empty() ? end : offset / kChunkSize * kChunkSize;
  const uint64_t last = buffer.empty() ? end : std::min(round_up(end, kChunkSize), grant.size);
  std::byte* margin = nullptr;
  if (last - first > buffer.size())
    margin = margins_.emplace_back(last - first - buffer.size()).data();

  const Extent* extent = grant.extents.data();
  uint64_t extent_start = 0;
  for (uint64_t at = first; at < last;) {
    while (at >= extent_start + extent->length) extent_start += extent++->length;
    const uint64_t chunk_end = std::min(at / kChunkSize * kChunkSize + kChunkSize, grant.size);
    const uint64_t part_end = at < offset ? offset : at < end ? end : last;
    const uint64_t next = std::min({chunk_end, part_end, extent_start + extent->length});
    const bool wanted = at >= offset && at < end;
    pieces_.push_back(
        {.offset = extent->offset + at - extent_start,
         .to = wanted ? buffer.data() + (at - offset) : std::exchange(margin, margin + (next - at)),
         .length = static_cast<uint32_t>(next - at),
         .expected = grant.checksums[at / kChunkSize],
         .read = read,
         .kind = next == chunk_end ? Kind::kChunkEnd : Kind::kPart});
    at = next;
  }
  pieces_.push_back({.offset = grant.stamp_offset,
                     .length = sizeof(uint32_t),
                     .expected = grant.stamp,
                     .read = read,
                     .kind = Kind::kStamp});
  bytes_ += buffer.size();
}

// Takes a piece that has arrived, once crc_ covers it.
void Transfer::accept(const Piece& piece) {
  Read& read = reads_[piece.read];
  if (piece.kind == Kind::kChunkEnd && std::exchange(crc_, 0) != piece.expected) {
    read.verdict = Verdict::kDamaged;
  } else if (piece.kind == Kind::kStamp && read.stamp != piece.expected) {
    read.verdict = Verdict::kReused;
  } else if (piece.kind == Kind::kStamp && read.verdict == Verdict::kUnread) {
    read.verdict = Verdict::kGood;
  }
}

void Transfer::copy(const segment::Reader& segment, uint64_t incarnation, bool in_place) {
  const Reuse reuse = bytes_ >= kUncachedBytes ? Reuse::kLater : Reuse::kSoon;
  const segment::Geometry& geometry = segment.geometry();
  const Piece* ahead = pieces_.begin();
  for (const Piece& piece : pieces_) {
    // Short pieces are fetched at once, up to the next long one, which this copy will lead into.
    for (; ahead != pieces_.end() && (ahead <= &piece || ahead->length <= kShortPiece) &&
           ahead <= &piece + kPiecesAhead;
         ++ahead) {
      prefetch_to_read(segment.base() + ahead->offset, std::min(ahead->length, kShortPiece));
    }
    const std::byte* next = ahead == pieces_.end() ? nullptr : segment.base() + ahead->offset;
    if (piece.kind == Kind::kStamp && geometry.is_stamp(piece.offset)) {
      reads_[piece.read].stamp = segment.stamp(piece.offset);
    } else if (piece.kind != Kind::kStamp && geometry.in_arena(piece.offset, piece.length)) {
      const Bytes from(segment.base() + piece.offset, piece.length);
      crc_ = in_place ? crc32c({piece.to, piece.length}, crc_)
                      : copy_and_crc32c(piece.to, from, crc_, reuse, next);
    } else {
      reads_[piece.read].verdict = Verdict::kDamaged;
    }
    accept(piece);
    // A dead node's pages may have been freed. To read one takes memory, or ends in SIGBUS.
    if (piece.kind == Kind::kChunkEnd && !segment.alive(incarnation)) return note_node_gone();
  }
  if (!segment.alive(incarnation)) note_node_gone();
}

void Transfer::note_node_gone() {
  for (Read& read : reads_) read.verdict = Verdict::kNodeGone;
}

// Gives the end of the next request, having put the stamps of the reads that begin in it behind it.
size_t Transfer::end_of_stretch() {
  const auto is_bytes = [](const Piece& piece) { return piece.kind != Kind::kStamp; };
  Piece* const first = std::find_if(pieces_.begin() + requested_, pieces_.end(), is_bytes);
  Piece* end = first;
  for (uint64_t total = 0;
       end != pieces_.end() && (total < stretch_of(bytes_) || is_bytes(end[-1]));)
    total += end++->length;
  return std::stable_partition(first, end, is_bytes) - pieces_.begin();
}

// A large transfer asks for its bytes late, which spares the node a copy. It can ask for their
// stamps only once they have come, and does so with the next stretch. Each request covers
// kMaxFetchExtents pieces, so that is how often a reply's header comes.
void Transfer::request_more(wire::OutQueue& out) {
  first_requested_ = requested_;
  requested_ = bytes_ > kLateBytes && !confined_ ? end_of_stretch() : pieces_.size();
  const bool late = requested_ < pieces_.size();
  for (size_t first = first_requested_; first < requested_; first += wire::kMaxFetchExtents) {
    const size_t end = std::min<size_t>(requested_, first + wire::kMaxFetchExtents);
    wire::Fetch fetch;
    fetch.extents.reserve(end - first);
    for (size_t i = first; i < end; ++i) {
      const Piece& piece = pieces_[i];
      Extent* last = fetch.extents.empty() ? nullptr : &fetch.extents.back();
      if (last != nullptr && piece.kind != Kind::kStamp &&
          last->offset + last->length == piece.offset) {
        last->length += piece.length;
      } else {
        fetch.extents.push_back({piece.offset, piece.length});
      }
    }
    if (confined_ && pieces_[end - 1].kind != Kind::kStamp) {
      const Piece* stamp =
          std::ranges::find(&pieces_[end], pieces_.end(), Kind::kStamp, &Piece::kind);
      fetch.extents.push_back({stamp->offset, 0});
    }
    fetch.caught_up = first == first_requested_;
    wire::append_frame(out.text(), {.type = late ? wire::Type::kLateFetch : wire::Type::kFetch},
                       fetch);
  }
}

std::byte* Transfer::destination(const Piece& piece) {
  return piece.kind == Kind::kStamp ? reinterpret_cast<std::byte*>(&reads_[piece.read].stamp)
                                    : piece.to;
}

std::optional<size_t> Transfer::receive(wire::Channel& channel) {
  std::array<iovec, kReceiveParts> parts;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t count = 0;
  if (header_missing_ > 0) {
    parts[count++] = {reinterpret_cast<std::byte*>(&header_ + 1) - header_missing_,
                      header_missing_};
  }
  const size_t end = std::min<size_t>(
      requested_,
      first_requested_ + round_up(received_ - first_requested_ + 1, wire::kMaxFetchExtents));
  for (uint64_t i = received_, total = 0; i < end && count < parts.size() && total < kReceiveBytes;
       ++i) {
    const uint32_t skip = i == received_ ? partly_received_ : 0;
    parts[count++] = {destination(pieces_[i]) + skip, pieces_[i].length - skip};
    total += pieces_[i].length;
  }
  const std::optional<size_t> size = channel.receive(std::span(parts).first(count));
  if (!size) return size;

  const size_t of_header = std::min(*size, header_missing_);
  header_missing_ -= of_header;
  if (header_missing_ == 0 && header_.status != wire::Status::kOk) return std::nullopt;
  partly_received_ += *size - of_header;
  for (; received_ < end && partly_received_ >= pieces_[received_].length; ++received_) {
    const Piece& piece = pieces_[received_];
    partly_received_ -= piece.length;
    if (piece.kind != Kind::kStamp) crc_ = crc32c({piece.to, piece.length}, crc_);
    accept(piece);
  }
  if (received_ == end) header_missing_ = sizeof header_;
  uint64_t to_come = 0;
  for (size_t i = received_; i < end && to_come < kReceiveBytes; ++i) to_come += pieces_[i].length;
  channel.expect(header_missing_ > 0 ? 0 : to_come - partly_received_);
  return size;
}

std::optional<bool> Transfer::advance(wire::Channel& channel, wire::OutQueue& out) {
  if (must_ask()) request_more(out);
  const std::optional<size_t> sent = out.flush(channel);
  if (!sent) return std::nullopt;
  if (*sent > 0) return true;
  const std::optional<size_t> received = receive(channel);
  if (!received) return std::nullopt;
  return *received > 0;
}

}  // namespace leasehold::fetch
