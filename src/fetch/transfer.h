// The reader's end of a one-sided read, for any number of objects on one node.
//
// Invariant: a read succeeds only if every chunk that it touches matched its checksum, and the
// object's stamp, read after its bytes, was unchanged. That holds whichever way the bytes came.
// The reader's own deadline is its caller's to check.
#pragma once

#include <vector>

#include "segment/reader.h"
#include "wire/channel.h"
#include "wire/messages.h"

namespace leasehold::fetch {

enum class Verdict : uint8_t { kUnread, kGood, kReused, kNodeGone, kDamaged };

// Fills `buffer` from `offset` in the `value` that came with the grant.
Verdict read_carried(const wire::Grant& grant, Bytes value, uint64_t offset, MutableBytes buffer);

// A transfer of `size` bytes gives verdicts on its reads after each stretch of about this much. So
// a long read that is added as several of this size loses little when its connection fails.
inline uint64_t stretch_of(uint64_t size) { return std::max(4 * kMiB, size / 8); }

class Transfer {
 public:
  // A reader with a job's secret is `confined`. See ConfinedReply.
  explicit Transfer(bool confined = false) : confined_(confined) {}

  // Plans to fill `buffer` from `offset` in the granted object. The range must lie within it.
  // Reads are numbered from 0, in this order.
  void add(const wire::Grant& grant, uint64_t offset, MutableBytes buffer);
  Verdict verdict(size_t read) const { return reads_[read].verdict; }

  // Reads through a mapping of the segment of the process with that incarnation. With `in_place`,
  // the buffers are mappings of the objects themselves, and are only checked.
  void copy(const segment::Reader& segment, uint64_t incarnation, bool in_place);
  void note_node_gone();

  // Reads through a fetch connection, as far as that goes without blocking. Gives whether anything
  // moved, or nothing if the connection failed.
  std::optional<bool> advance(wire::Channel& channel, wire::OutQueue& out);
  bool must_ask() const { return received_ == requested_; }
  bool finished() const { return received_ == pieces_.size() && !pieces_.empty(); }

 private:
  enum class Kind : uint8_t { kPart, kChunkEnd, kStamp };

  // A run of bytes within one extent and one chunk.
  struct Piece {
    uint64_t offset = 0;
    std::byte* to = nullptr;
    uint32_t length = 0;
    uint32_t expected = 0;  // The chunk's checksum, or the stamp.
    uint32_t read = 0;
    Kind kind = Kind::kPart;
  };

  struct Read {
    Verdict verdict = Verdict::kUnread;
    uint32_t stamp = 0;
  };

  void accept(const Piece& piece);
  size_t end_of_stretch();
  void request_more(wire::OutQueue& out);
  std::optional<size_t> receive(wire::Channel& channel);
  std::byte* destination(const Piece& piece);

  absl::InlinedVector<Piece, 4> pieces_;
  absl::InlinedVector<Read, 1> reads_;
  std::vector<std::vector<std::byte>> margins_;  // The parts of a range's end chunks outside it.
  bool confined_;
  uint32_t crc_ = 0;
  uint64_t bytes_ = 0;
  size_t first_requested_ = 0;
  size_t requested_ = 0;
  size_t received_ = 0;
  uint32_t partly_received_ = 0;
  wire::Header header_;
  size_t header_missing_ = sizeof header_;
};

}  // namespace leasehold::fetch
