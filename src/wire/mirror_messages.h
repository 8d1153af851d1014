// The messages by which hosts share the pieces of large objects. See README.md.
#pragma once

#include "leasehold/slices.h"
#include "wire/messages.h"

namespace leasehold::wire {

// An object is mirrored in pieces, each from one aligned window of this size.
inline constexpr uint64_t kPieceWindow = kMiB;
inline constexpr size_t kMaxGatheredRuns = 2048;

// Names a piece by its bytes: which they are, and of which value.
struct PieceId {
  uint64_t key_hash = 0;
  Version version = 0;
  uint64_t digest = 0;  // Of the whole value, since a rebuilt cluster may use a version again.
  uint64_t from = 0;
  uint64_t to = 0;
  uint64_t runs_hash = 0;  // 0 if the piece is the whole range.
  uint64_t job = 0;        // The node sets it from the connection, so jobs share no mirrors.
};

// The reply is a Grant, or kAbsent, or kBusy if another client is fetching the mirror.
struct FindMirror {
  static constexpr Type kType{40};
  PieceId piece;
  bool claim = false;  // With kAbsent, the asker becomes the one to fetch it.
  LH_FIELDS(m.piece, m.claim)
};

// Answered when the claim ends, or after a while.
struct AwaitMirror {
  static constexpr Type kType{41};
  PieceId piece;
  LH_FIELDS(m.piece)
};

// The next bytes of a mirror. The last of them end the claim, and so does a `size` of 0.
struct FillMirror {
  static constexpr Type kType{42};
  PieceId piece;
  uint32_t size = 0;
  uint32_t digest = 0;
  uint32_t offset = 0;
  std::string_view bytes;
  LH_FIELDS(m.piece, m.size, m.digest, m.offset, m.bytes)
};

struct Feeder {
  NodeId node = 0;  // 0 stands for the object itself.
  LH_FIELDS(m.node)
};

// To a node that has the object. The reply comes once a feeder is free. kBusy means ask again.
struct AskFeeder {
  static constexpr Type kType{43};
  using Reply = Feeder;
  PieceId piece;
  NodeId node = 0;
  NodeId failed = 0;  // The feeder that was given last time, if any.
  LH_FIELDS(m.piece, m.node, m.failed)
};

// Frees the feeder of `node`.
struct EndFeed {
  static constexpr Type kType{44};
  PieceId piece;
  NodeId node = 0;
  bool can_feed = false;  // The node now has the mirror, and a link to spare.
  LH_FIELDS(m.piece, m.node, m.can_feed)
};

// Asks for those bytes of the runs that lie in one window of a leased object. The node checks the
// chunks that they come from.
struct Gather {
  static constexpr Type kType{45};
  using Reply = struct Gathered;
  TokenBytes token{};
  uint64_t from = 0;  // Where a chunk begins.
  uint64_t to = 0;    // Where one ends.
  std::vector<Runs> runs;
  LH_FIELDS(m.token, m.from, m.to, m.runs)
};

struct Gathered {
  std::string_view bytes;  // End to end.
  uint32_t crc = 0;
  LH_FIELDS(m.bytes, m.crc)
};

}  // namespace leasehold::wire
