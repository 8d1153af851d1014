// The messages that only nodes send, to each other. docs/reference/protocol.md explains them.
#pragma once

#include "base/clock.h"
#include "base/tally.h"
#include "wire/deliveries.h"
#include "wire/messages.h"

namespace leasehold::wire {

// Who sends an operation, and so what its receiver does with it.
enum class Origin : uint8_t {
  kClient,   // To the head, which gives it a version. No message names this one.
  kChain,    // From the copy before, to be passed on.
  kFill,     // From the copy before, to a joining copy, which does not pass it on.
  kRestore,  // From a dormant layer's holder or an old copy, to the head.
};

// What every replicated operation begins with.
struct Envelope {
  Origin origin = Origin::kChain;
  Term term = 0;
  uint64_t link = 0;  // Rises whenever the sender gives up on what it has in flight.
  std::string_view key;
  Version version = 0;
  bool resent = false;  // It may have been applied, and read, further down the chain.
  // Of the writes up to this version, if that is ahead of the head's clock. Otherwise 0.
  Version highest_floor = 0;
  LH_FIELDS(m.origin, m.term, m.link, m.key, m.version, m.resent, m.highest_floor)
};

// The frame is followed by `size` bytes and their 4-byte digest.
struct CopyValue {
  static constexpr Type kType = Type::kCopyValue;
  Envelope envelope;
  uint64_t id = 0;   // Of the client's write, or 0.
  Time ttl_ends{0};  // In the receiver's uptime, or 0 for a ttl that counts from the arrival.
  uint64_t size = 0;
  Retention retention;
  bool if_absent = false;
  bool exposed = false;  // It may have been read on a copy that the receiver knows nothing of.
  Tally tally;
  uint8_t heat = 0;
  bool was_if_absent = false;  // As it was first put. It is no condition on the receiver.
  Duration idle{0};            // Since it was last put or read, if it is evictable.
  bool damaged = false;        // No holder has it intact. The digest is of the bytes as they are.
  Deliveries deliveries;
  LH_FIELDS(m.envelope, m.id, m.ttl_ends, m.size, m.retention.keep, m.retention.reads,
            m.retention.ttl, m.if_absent, m.exposed, m.tally, m.heat, m.was_if_absent, m.idle,
            m.damaged, m.deliveries)
};

// Part of a value that is still arriving at the sender, for the room that write `id` has reserved.
// The frame is followed by `size` bytes and four zeros.
struct Piece {
  static constexpr Type kType = Type::kPiece;
  Term term = 0;
  uint64_t id = 0;
  std::string_view key;
  uint64_t offset = 0;
  uint64_t size = 0;
  LH_FIELDS(m.term, m.id, m.key, m.offset, m.size)
};

// Stores a value that has come in pieces. A node that lacks any of it answers kInvalid.
struct CopyPieces {
  static constexpr Type kType = Type::kCopyPieces;
  CopyValue value;
  uint32_t digest = 0;
  bool deposited = false;  // It comes from its writer instead, and is waited for.
  LH_FIELDS(m.value, m.digest, m.deposited)
};

struct CopyRemove {
  static constexpr Type kType = Type::kCopyRemove;
  Envelope envelope;
  uint64_t id = 0;
  bool consumes = false;          // It is for an object's last read.
  bool unfound = false;           // No copy before has found the key, so none has logged the id.
  bool retried = false;           // An earlier attempt may have found it, under another version.
  std::vector<AddedCount> reads;  // If it consumes: more ids to log. See replication/gone_values.h.
  LH_FIELDS(m.envelope, m.id, m.consumes, m.unfound, m.retried, m.reads)
};

// The head's tally of the key's value `of`. A joiner that lacks the value answers kNoCopy, and is
// sent it.
struct CopyCount {
  static constexpr Type kType = Type::kCopyCount;
  Envelope envelope;
  Version of = 0;
  Tally tally;
  Duration hold{0};  // Until the last lease in the tally ends.
  LH_FIELDS(m.envelope, m.of, m.tally, m.hold)
};

// The head has no value for the key, and the version is for its tombstones. The key may be a page
// of a checkpoint.
struct RecordMiss {
  static constexpr Type kType = Type::kRecordMiss;
  Envelope envelope;
  LH_FIELDS(m.envelope)
};

// To a joiner that has kept its old copy. It answers kAbsent if it needs the value.
struct OfferValue {
  static constexpr Type kType = Type::kOfferValue;
  Envelope envelope;
  Tally tally;
  uint32_t reads = 0;
  bool may_be_declined = false;  // It is evictable, and from before the joiner left.
  LH_FIELDS(m.envelope, m.tally, m.reads, m.may_be_declined)
};

// From an old copy that holds this version. The head answers with its own, or 0, and with
// kAbsent if it has only evicted the key.
struct CheckValue {
  static constexpr Type kType = Type::kCheckValue;
  Envelope envelope;
  LH_FIELDS(m.envelope)
};

struct Matches {
  std::vector<uint8_t> held;  // 1 for each fingerprint that the receiver has too, or else 0.
  LH_FIELDS(m.held)
};

// Between an old copy and its chain, about the values from position `from` up to `to`.
struct Compare {
  static constexpr Type kType = Type::kCompare;
  using Reply = Matches;
  PartitionId partition = 0;
  Term term = 0;
  uint64_t from = 0;
  uint64_t to = 0;
  std::vector<uint64_t> fingerprints;
  LH_FIELDS(m.partition, m.term, m.from, m.to, m.fingerprints)
};

// What the last read of a value has logged. See replication/gone_values.h.
struct Consumption {
  Version version = 0;
  std::vector<uint64_t> ids;
  LH_FIELDS(m.version, m.ids)
};

// A page from the source of a fill or a restore. See replication/consumptions.h.
struct Consumptions {
  static constexpr Type kType = Type::kConsumptions;
  PartitionId partition = 0;
  Term term = 0;
  Origin origin = Origin::kFill;
  Version horizon = 0;  // The source may have forgotten those up to this version,
  Duration reach{0};    // unless they were made within so long.
  bool is_last = false;
  std::vector<Consumption> each;
  LH_FIELDS(m.partition, m.term, m.origin, m.horizon, m.reach, m.is_last, m.each)
};

struct Chunk {
  std::string_view bytes;
  LH_FIELDS(m.bytes)
};

// From a node whose own bytes are damaged.
struct ReadChunk {
  static constexpr Type kType = Type::kReadChunk;
  using Reply = Chunk;
  std::string_view key;
  Version version = 0;
  uint64_t chunk = 0;
  LH_FIELDS(m.key, m.version, m.chunk)
};

// Tells another copy that a value is in use. It has no reply.
struct Hint {
  static constexpr Type kType = Type::kHint;
  std::string_view key;
  Version version = 0;
  LH_FIELDS(m.key, m.version)
};

// A fact or a question about one key. It has no reply, and may be late or lost.
struct Notice {
  static constexpr Type kType = Type::kNotice;
  enum class What : uint8_t {
    kWanted,       // To a layer's holder: a reader waits for this key.
    kCrowded,      // To the head: the sender needs a checkpoint of this key's partition.
    kLeasesEnded,  // To the head: `number` claimed leases on this version, within `hold`.
    kReadsLeft,    // To the head: this version has at most `number`.
    kLeftOnLayer,  // To the head of a merge: all that has yet to come is this version, or nothing.
    kLeftOut,      // To a layer's holder: its page would drop the head's plain value. It may pass
                   // this on to its filler, with the term that its own copy began in as `number`.
    kEvicted,      // The answer. `number` is 1 if the page lacks the key only by an eviction.
  };
  What what{};
  std::string_view key;
  Version version = 0;
  Term term = 0;
  uint32_t number = 0;
  Duration hold{0};
  LH_FIELDS(m.what, m.key, m.version, m.term, m.number, m.hold)
};

}  // namespace leasehold::wire
