// An operation on one key, from its arrival at a node until the next node has answered it.
#pragma once

#include <list>
#include <optional>

#include "base/checksum.h"
#include "base/recycler.h"
#include "lease/token.h"
#include "replication/environment.h"
#include "replication/key_text.h"
#include "replication/unconfirmed_bytes.h"
#include "wire/peer_messages.h"

namespace leasehold::replication {

using wire::Origin;
using wire::Status;

// Each has a message of its own. One may turn into another on a node, as a put that finds no room
// turns into a remove.
enum class Kind : uint8_t { kPut, kRemove, kCount, kRecordMiss, kOffer, kCheck };

// What may have become of an operation before it came here. Each includes the one before.
enum class Sending : uint8_t {
  kFirst,
  kResent,   // It may have been applied, and read, further down the chain.
  kExposed,  // It may have been read on a copy that this one knows nothing of.
};

// Whether a remove has found its key. It is logged only by copies that know that it has.
enum class Finding : uint8_t {
  kSettled,      // It has, or its id says that nobody can tell.
  kUnfound,      // Not on any copy so far.
  kUnfoundAgain  // The same, but an earlier attempt may have, under another version.
};

// What a count does to its object's tally.
struct Counting {
  Version of = 0;
  uint32_t ended = 0;  // These three are added, unless they have been before.
  uint32_t verified = 0;
  uint32_t callers = 0;
  uint32_t most_left = UINT32_MAX;  // Of its reads.
  bool was_last_caller = false;     // All the others had read it before this one's lease.
  bool is_first = false;            // No other attempt can have been taken.
  bool heard = false;               // For these two, see wire::Count.
  bool has_waited = false;
  bool owes_release = false;          // Of `lease`, once the count has been judged.
  std::optional<lease::Token> lease;  // If it is first, and another write may come before it.
  Duration hold{0};                   // No copy evicts it within so long.
};

// wire/messages.h and wire/peer_messages.h explain the fields.
struct Operation {
  Kind kind = Kind::kPut;
  Origin origin = Origin::kClient;
  Term term = 0;
  uint64_t id = 0;
  Version floor = 0;
  Version first_floor = 0;
  Version highest_floor = 0;
  KeyText key;
  uint64_t size = 0;
  Retention retention;
  bool if_absent = false;
  bool was_if_absent = false;
  uint64_t deadline = 0;
  Version up_to = 0;
  Version version = 0;
  uint64_t link = 0;
  Time ttl_ends{0};
  Sending sending = Sending::kFirst;
  Tally tally;
  Counting counting;
  bool consumes = false;
  Finding finding = Finding::kSettled;
  uint8_t heat = 0;
  Duration idle{0};
  bool damaged = false;
  bool room_was_set_aside = false;  // For repair, on this node. It is not sent.
  bool may_be_declined = false;
  wire::Deliveries deliveries;
  wire::Deposited deposited = wire::Deposited::kNo;  // Until it is first sent on.

  bool resent() const { return sending >= Sending::kResent; }
  bool exposed() const { return sending == Sending::kExposed; }
  void note_resent() { sending = std::max(sending, Sending::kResent); }
  bool unfound() const { return finding != Finding::kSettled; }
};

// An operation whose bytes, if it has any, have arrived.
struct Upload {
  Operation op;
  uint64_t hash = 0;
  Waiter waiter;
  std::optional<store::Room> room;  // Empty for a put that found none.
  Chunker chunker;
  bool repair = false;        // This node's own request to send the key's present state on.
  bool in_pieces = false;     // Its value was passed on as it arrived.
  bool must_reserve = false;  // It has no room, though a reservation might get some.
  UnconfirmedBytes::Share unconfirmed;

  Key key() const { return {op.key, hash}; }
};

// A message that is sent again until it is answered.
struct Attempt {
  uint32_t id = 0;  // 0 while none is in flight.
  uint64_t link = 0;
  bool of_pieces = false;
  Time since{0};   // When the peer last had nothing of this left to answer, or 0.
  Time put_by{0};  // An uptime by which its value had been put, or 0. See PeerClock::lead().
};

enum class Hold : uint8_t { kNothing, kStaged, kPinned };

// The damaged chunk that is being asked for, and of which of that term's holders.
struct Mend {
  uint64_t chunk = 0;
  Term term = 0;
  size_t source = 0;
};

// See overwrites.h.
struct Overwritten {
  Waiter waiter;
  Version version = 0;
};

// An operation that is done here, and waits for the next node.
struct Pending {
  // It leaves the upload its room and checksums.
  Pending(Upload& upload, Term term)
      : op(std::move(upload.op)),
        hash(upload.hash),
        waiter(std::move(upload.waiter)),
        asked_in(term),
        origin(op.origin),
        began(term),
        repair(upload.repair),
        unconfirmed(std::move(upload.unconfirmed)) {}

  Operation op;  // As the next node gets it.
  uint64_t hash;
  Waiter waiter;
  Term asked_in;  // By the waiter.
  Origin origin;  // As it came here.
  Term began;     // On this node.
  bool repair;
  bool confirmed = false;  // Repair brought it, from a copy that knew it to be on enough nodes.
  bool miss_was_recorded = false;  // For a remove: a miss would have lasted even before it.
  Status result = Status::kOk;
  store::Object object;
  Hold hold = Hold::kNothing;
  Attempt attempt;
  std::optional<Mend> mend;  // While this is set, the attempt is for that.
  std::list<Upload> behind;
  std::vector<Overwritten> overwritten;
  UnconfirmedBytes::Share unconfirmed;
  bool indexed = false;  // See PendingIndex.

  Key key() const { return {op.key, hash}; }
  // Until it settles, this copy cannot tell which value readers of the last copy see.
  bool blocks_reads() const {
    return hold == Hold::kStaged || (op.kind == Kind::kRemove && !repair);
  }
};

using PendingList = std::list<Pending, Recycler<Pending>>;

// Each step of an operation gives its final answer, or nothing if it goes on to the next node.
using Verdict = std::optional<Status>;

inline bool took_effect(Status status) {
  return status == Status::kOk || status == Status::kAbsent || status == Status::kNoCopy;
}

inline bool refused(Status status) {
  return status == Status::kFull || status == Status::kCopyFull || status == Status::kCrowded ||
         status == Status::kExists || status == Status::kReserveFirst;
}

// Otherwise its put is still under way.
inline bool may_have_been_stored(const Operation& put) {
  return put.origin == Origin::kChain ? put.resent() : put.origin != Origin::kClient;
}

inline bool is_evictable(const Retention& retention) {
  return !retention.keep && retention.reads == 0;
}

}  // namespace leasehold::replication
