// Every message of the protocol. docs/reference/protocol.md explains them.
//
// A frame is a Header and a body. One frame is one operation, and a batch is many frames sent
// together. A reply carries its request's id, and replies may come in any order.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>

#include "base/claim.h"
#include "base/clock.h"
#include "base/key_kind.h"
#include "base/outlook.h"
#include "base/units.h"
#include "leasehold/result.h"
#include "wire/codec.h"
#include "wire/deliveries.h"
#include "wire/local_socket.h"
#include "wire/partition_map.h"

namespace leasehold::wire {

inline constexpr uint32_t kProtocol = 7;
inline constexpr uint32_t kMaxRequest = 128 * kKiB;
inline constexpr uint32_t kMaxReply = 512 * kMiB;
inline constexpr uint32_t kMaxInline = 4 * kMiB;
inline constexpr uint32_t kUsualInline = 512 * kKiB;  // Of a run, unless a Lookup allows more.
inline constexpr uint32_t kAlwaysInline = 4 * kKiB;   // A fetch of so little never pays.
inline constexpr size_t kLongestRun = 64;  // Of lookups or releases that are served together.
inline constexpr uint32_t kMaxFetchExtents = 4096;
inline constexpr uint32_t kMaxReads = 1U << 30;
inline constexpr Duration kMaxDuration = std::chrono::hours(24 * 365 * 50);
// A node's sequence numbers follow time, in ticks of this many bits of nanoseconds.
inline constexpr int kClusterTickShift = 14;
inline constexpr int kLoneTickShift = 6;

inline Duration tick_of(const PartitionMap& map) {
  return Duration(1 << (map.cluster == 0 ? kLoneTickShift : kClusterTickShift));
}

enum class Type : uint8_t {
  kReply = 0,
  kChallenge = 1,
  kHello = 2,
  kPing = 3,
  kMap = 4,
  kLookup = 5,
  kRelease = 6,
  kRenew = 7,
  kContains = 8,
  kWatch = 9,
  kList = 10,
  kPut = 11,
  kReserve = 12,
  kCancel = 13,
  kStats = 14,
  kAdmin = 15,
  kFetch = 16,
  kRemove = 17,
  kConcede = 18,
  kLateFetch = 19,
  kCount = 20,
  kRecall = 21,
  kFindVacant = 22,  // See vacancy.h.
  // Only between nodes. See peer_messages.h.
  kCompare = 23,
  kCopyValue = 24,
  kPiece = 25,
  kCopyPieces = 26,
  kCopyRemove = 27,
  kRecordMiss = 28,
  kOfferValue = 29,
  kCheckValue = 30,
  kHint = 31,
  kCopyCount = 32,
  kConsumptions = 33,
  kNotice = 34,
  kReadChunk = 35,
  kOvertaken = 97,
  kStreamClosed = 98,
};

constexpr bool is_for_peers(Type type) {
  return type >= Type::kCompare && type <= Type::kReadChunk;
}

enum class Status : uint8_t {
  kOk = 0,
  kAbsent = 1,     // This copy has no such key. See Concede for Outcome::version.
  kExists = 2,     // An if-absent put found the key.
  kFull = 3,       // No room on this node.
  kCopyFull = 4,   // No room on another copy.
  kBusy = 5,       // Nothing was done. Try again shortly, or try another copy.
  kWrongNode = 6,  // Nothing was done. The node does not serve that partition in that term.
  kStale = 7,      // Nothing was done. Send it again with Outcome::version as the floor.
  kUnsure = 8,     // The write may have happened. Retry it.
  kTooOld = 9,     // The write may have happened, and the node can no longer tell.
  kUnknown = 10,   // The key may be in a part of the partition that has no copy up.
  kLeaseInvalid = 11,
  kInvalid = 12,
  kUnauthorized = 13,
  kNoCopy = 14,        // Between nodes: the old value is gone, and there was no room for the new.
  kCrowded = 15,       // Between nodes: no slot until a checkpoint has dropped some tombstones.
  kAskHead = 16,       // The object has `reads`, so only the head grants it.
  kTooLate = 17,       // The count was not taken: others had the reads, or the value has gone.
  kReserveFirst = 18,  // The put was not stored. It may find room if it reserves on every copy.
  kQueued = 19,        // A Reserve is still in line for room. Send it again.
  kMakingRoom = 20,    // The same, and the node is evicting for it or surveying its room.
  kLost = 21,          // The key is absent, and its single partition was given up after its put.
};

struct Header {
  uint32_t size = 0;  // Of the body.
  Type type = Type::kReply;
  Status status = Status::kOk;
  uint16_t unused = 0;
  uint32_t id = 0;
  uint32_t epoch = 0;  // In a reply, that of the node's map.
};
static_assert(sizeof(Header) == 16);

using Nonce = std::array<unsigned char, 32>;
using Proof = std::array<unsigned char, 32>;
using TokenBytes = std::array<char, 32>;  // Opaque, except that it begins with the incarnation.

struct Empty {
  using IsMessage = void;
  template <typename Self, typename Coder>
  static void fields(Self& /*message*/, Coder& /*coder*/) {}
};

// In every protocol, a challenge and a hello begin with its number.
struct Challenge {
  static constexpr Type kType = Type::kChallenge;
  uint32_t protocol = kProtocol;
  Nonce nonce{};
  NodeId node = 0;
  uint64_t incarnation = 0;
  LH_FIELDS(m.protocol, m.nonce, m.node, m.incarnation)
};

enum class Role : uint8_t { kControl, kFetch, kPeer, kLifeline, kHealth };

// Names the job whose secret a client holds. It is a part of that secret's text.
struct JobTicket {
  uint64_t nonce = 0;  // Of the job's record. 0 stands for the cluster's own secret.
  uint64_t cluster = 0;
  uint32_t created = 0;  // The epoch. A node with an older map has yet to hear of the job.
  LH_FIELDS(m.nonce, m.cluster, m.created)
};

struct Hello {
  static constexpr Type kType = Type::kHello;
  uint32_t protocol = kProtocol;
  Role role = Role::kControl;
  Nonce nonce{};
  Proof proof{};
  std::string name;
  std::string route;  // As route_of() gives it to the caller. Empty on a Unix socket.
  bool wants_tls = false;
  JobTicket job;
  uint64_t lifeline_key = 0;  // It is not sent. The gate notes here what its Welcome said.
  LH_FIELDS(m.protocol, m.role, m.nonce, m.proof, m.name, m.route, m.wants_tls, m.job)
};

struct Welcome {
  Proof proof{};
  NodeId node = 0;
  uint64_t incarnation = 0;
  uint64_t ticks = 0;  // As in an Outcome.
  LocalSocket local_socket;
  uint64_t lifeline_key = 0;  // With which a lifeline's packets are signed.
  LH_FIELDS(m.proof, m.node, m.incarnation, m.ticks, m.local_socket, m.lifeline_key)
};

// The body of every failure, and of a kOk whose request names no `Reply` of its own.
struct Outcome {
  Version version = 0;  // Of the key that the request is about, or 0.
  uint64_t ticks = 0;   // No later write to this node gets a sequence number this low.
  std::string message;
  Reason reason = Reason::kOther;  // If the status alone does not give it.
  LH_FIELDS(m.version, m.ticks, m.message, m.reason)
};

template <Type type, typename Body>
struct Bare : Empty {
  static constexpr Type kType = type;
  using Reply = Body;
};

struct Pong {
  Time uptime{0};                // Only to another node.
  uint64_t accepted_losses = 0;  // The partitions that `recover` has opened on a lone node.
  LH_FIELDS(m.uptime, m.accepted_losses)
};
using Ping = Bare<Type::kPing, Pong>;

struct Json {
  std::string text;
  LH_FIELDS(m.text)
};
struct StatsRequest {
  static constexpr Type kType = Type::kStats;
  using Reply = Json;
  bool members = true;  // Whether to list those of its cluster. The editor always does.
  LH_FIELDS(m.members)
};

// The reply is a MapReply.
struct MapRequest {
  static constexpr Type kType = Type::kMap;
  uint32_t since = 0;  // The epoch of the client's map, or 0.
  uint16_t port = 0;   // As in ListJobs. So a node has it before the first call returns.
  LH_FIELDS(m.since, m.port)
};

struct Admin {
  static constexpr Type kType = Type::kAdmin;
  using Reply = Json;
  std::string_view json;
  LH_FIELDS(m.json)
};

// What a read has learnt from its earlier requests.
struct Search {
  // The first Outcome::version, in this term, with which a copy said kBusy. Later writes of the key
  // do not hold the read up.
  Version waited_for = 0;
  // The Outcome::version with which the head has said kAbsent in this term, or 0. A `reads` object
  // up to there has gone from the only copy that grants it, so this copy drops it too.
  Version gone_up_to = 0;
  bool head_is_damaged = false;  // Its bytes have failed their checksum, so any copy may grant.
  // To the holder of a layer: the Outcome::version with which the head has just said kUnknown.
  Version on_layer = 0;
  LH_FIELDS(m.waited_for, m.gone_up_to, m.head_is_damaged, m.on_layer)

  bool operator==(const Search&) const = default;
};

// The last frame from a node that stops cleanly. What is unanswered stays so.
struct StreamClosed {
  static constexpr Type kType = Type::kStreamClosed;
  std::string why;
  bool settled = false;  // No write that is unanswered has taken effect, or will.
  LH_FIELDS(m.why, m.settled)
};

struct Lookup {
  static constexpr Type kType = Type::kLookup;
  std::string_view key;
  uint32_t inline_limit = 0;    // A value up to this size may come inside the grant.
  bool release_inline = false;  // If it does, the node may release the lease itself.
  uint64_t deadline = 0;        // In the node's ticks, or 0. After it, the node says kBusy at once.
  Search search;
  LH_FIELDS(m.key, m.inline_limit, m.release_inline, m.deadline, m.search)
};

// Another copy has answered in place of this one. The node leaves large values out of its grants
// for the lookups ahead of this that it has yet to serve. It has no reply.
struct Overtaken : Empty {
  static constexpr Type kType = Type::kOvertaken;
};

struct Grant {
  TokenBytes token{};
  Version version = 0;
  uint64_t size = 0;
  Duration ttl{0};
  uint64_t stamp_offset = 0;
  uint32_t stamp = 0;
  bool counted = false;      // It was put with `reads`.
  bool released = false;     // The node has released the lease already.
  bool hot = false;          // It has had several readers, so the next had better use every copy.
  bool wants_heard = false;  // If `counted`: it has no room to list all its reads. See Count.
  uint32_t reads_left = 0;   // If `counted`: its `reads`, less those that have been counted.
  Version floor = 0;         // If `counted`: see Count.
  absl::InlinedVector<Extent, 2> extents;
  absl::InlinedVector<uint32_t, 4> checksums;
  std::string_view value;    // Empty unless the value came inline.
  uint32_t stamp_after = 0;  // As it was once those bytes had been read.
  LH_FIELDS(m.token, m.version, m.size, m.ttl, m.stamp_offset, m.stamp, m.counted, m.released,
            m.hot, m.wants_heard, m.reads_left, m.floor, m.extents, m.checksums, m.value,
            m.stamp_after)
};

struct Release {  // It has no reply.
  static constexpr Type kType = Type::kRelease;
  TokenBytes token{};
  Claim claim = Claim::kNone;  // With any other, the lease stays in force.
  LH_FIELDS(m.token, m.claim)
};

// Asks for one of a `reads` object's reads, for a reader that has all its bytes. It goes to the
// head until that answers kOk or kAbsent, which both mean that it has counted, or kTooLate. kTooOld
// has a RecentWrites, and means kTooLate if that covers every attempt. With a Header::id of 0, it
// has no reply.
struct Count {
  static constexpr Type kType = Type::kCount;
  TokenBytes token{};
  std::string_view key;
  Version version = 0;  // These three are from the grant.
  uint32_t reads_left = 0;
  Version floor = 0;  // Any attempt that was taken has a higher version. kStale gives a new one.
  Version first_floor = 0;     // The grant's, if an earlier attempt was never refused. Otherwise 0.
  uint64_t id = 0;             // The same in each attempt.
  bool verified = true;        // It is a read. Otherwise the lease is only spent.
  bool keeps_lease = false;    // It is a read, and the lease is released later.
  Claim claim = Claim::kNone;  // The highest that was made of the lease before.
  bool heard = false;  // It only says that this read was acknowledged, so its id may be dropped.
  bool has_waited = false;  // For room in the tally, until the readers there must have died.
  LH_FIELDS(m.token, m.key, m.version, m.reads_left, m.floor, m.first_floor, m.id, m.verified,
            m.keeps_lease, m.claim, m.heard, m.has_waited)
};

struct Renew {
  static constexpr Type kType = Type::kRenew;
  using Reply = TokenBytes;
  TokenBytes token{};
  LH_FIELDS(m.token)
};

struct Contains {
  static constexpr Type kType = Type::kContains;
  std::string_view key;
  Search search;
  LH_FIELDS(m.key, m.search)
};

// The last step of a miss, to each copy that is not in sync: it might hold what the others have
// evicted, and serve it later. A joiner evicts that too, and answers kAbsent.
struct Concede {
  static constexpr Type kType = Type::kConcede;
  std::string_view key;
  Term term = 0;
  // The lowest Outcome::version with which an in-sync copy said kAbsent. That number is in the
  // copy's term, and one in a term newer than the client's does not count.
  Version up_to = 0;
  LH_FIELDS(m.key, m.term, m.up_to)
};

// Asks the second copy about a write to which the head has answered kTooOld in that term. The reply
// is kOk with the write's version, kAbsent if no attempt took effect, or kTooOld.
// With no `first_floor`, it has the head fence off a write that has been given up.
struct Recall {
  static constexpr Type kType = Type::kRecall;
  std::string_view key;
  Term term = 0;
  uint64_t id = 0;
  Version first_floor = 0;
  Version last_floor = 0;  // For a fence, that of the last attempt that was sent to this process.
  LH_FIELDS(m.key, m.term, m.id, m.first_floor, m.last_floor)
};

struct Watch {
  static constexpr Type kType = Type::kWatch;
  std::string_view key;
  Duration wait{0};
  LH_FIELDS(m.key, m.wait)
};

struct List {
  static constexpr Type kType = Type::kList;
  using Reply = struct Survey;
  PartitionId partition = 0;
  uint32_t from = 0;
  std::string_view prefix;
  bool lasting = false;  // No merge may bring a key that the Survey does not name.
  bool merging = false;  // The client is asking every holder of a merge's last part.
  LH_FIELDS(m.partition, m.from, m.prefix, m.lasting, m.merging)
};

struct Listed {
  std::string key;
  uint64_t size = 0;
  Version version = 0;
  bool keep = false;
  uint32_t reads_left = 0;
  bool leased = false;
  LH_FIELDS(m.key, m.size, m.version, m.keep, m.reads_left, m.leased)
};

struct Listing {
  uint64_t next = 0;  // The position after those covered, or kEndPosition.
  std::vector<Listed> objects;
  LH_FIELDS(m.next, m.objects)
};

// A listing from any copy in the chain, in sync or not.
struct Survey {
  Listing listing;
  // Keys that it may yet serve or pass on: those in flight, or in an old copy that is unchecked.
  std::vector<std::string> unsettled;
  Term term = 0;
  bool holders_outside = false;  // No survey reaches them. See PrefixMark.
  bool partial = false;          // Every copy of the partition's older keys is down.
  std::vector<NodeId> holders;   // From a merge's restorer: all the others.
  LH_FIELDS(m.listing, m.unsettled, m.term, m.holders_outside, m.partial, m.holders)
};

// Whether a put's last copy is being sent its bytes too. See deposit.h.
enum class Deposited : uint8_t { kNo, kYes, kWithMoreToCome };

// To the head. The frame is followed by `size` bytes and their 4-byte digest.
struct Put {
  static constexpr Type kType = Type::kPut;
  Term term = 0;
  uint64_t id = 0;          // The same in each attempt. 0 for a write that is never retried.
  Version floor = 0;        // first_version(term), plus the latest ticks heard from this node.
  Version first_floor = 0;  // The lowest floor of an attempt that may have happened, or 0.
  std::string_view key;
  uint64_t size = 0;
  Retention retention;
  bool if_absent = false;
  uint64_t deadline = 0;   // As in a Lookup.
  Term first_term = 0;     // No attempt took effect in an earlier one. See RecentWrites.
  bool tentative = false;  // If there is no room it will ask again, so that is no refusal yet.
  KeyKind kind = KeyKind::kValue;  // Nodes still go by the form of the key.
  Deliveries deliveries;           // Of an item or a part that is being loaded.
  Spill spill;                     // A head that is past these bounds refuses it.
  Deposited deposited = Deposited::kNo;
  LH_FIELDS(m.term, m.id, m.floor, m.first_floor, m.key, m.size, m.retention.keep,
            m.retention.reads, m.retention.ttl, m.if_absent, m.deadline, m.first_term, m.tentative,
            m.kind, m.deliveries, m.spill, m.deposited)
};

struct Remove {  // Its fields are a Put's.
  static constexpr Type kType = Type::kRemove;
  Term term = 0;
  uint64_t id = 0;
  Version floor = 0;
  Version first_floor = 0;
  std::string_view key;
  uint64_t deadline = 0;
  Term first_term = 0;
  uint64_t closing_job = 0;  // If set, it is refused unless the job with this nonce is closing.
  std::string_view marked_prefix;  // If the key is a PrefixMark's. Only a job's secret needs it.
  Version up_to = 0;               // If set, a later value stays, and the reply is kExists.
  LH_FIELDS(m.term, m.id, m.floor, m.first_floor, m.key, m.deadline, m.first_term, m.closing_job,
            m.marked_prefix, m.up_to)
};

struct Reserve {
  static constexpr Type kType = Type::kReserve;
  uint64_t id = 0;  // Of the write that will use the room.
  uint64_t size = 0;
  Duration wait{0};
  bool only_ask = false;   // For a promise of room. Nothing is evicted. It queues only if held up.
  bool tentative = false;  // As in a Put.
  Duration held_up{0};     // How long ago it first found no room on some copy, or 0.
  std::string_view key;    // The room counts against its job.
  Spill spill;             // As in a Put, but on any copy.
  LH_FIELDS(m.id, m.size, m.wait, m.only_ask, m.tentative, m.held_up, m.key, m.spill)
};

struct Cancel {
  static constexpr Type kType = Type::kCancel;
  uint64_t id = 0;
  LH_FIELDS(m.id)
};

// An empty reply is followed by the bytes of the extents, read in this order. As a kLateFetch, it
// lets the node send them by reference, which reads them late and in any order. Stamps must then be
// fetched afterwards, once the bytes have arrived.
struct Fetch {
  static constexpr Type kType = Type::kFetch;
  std::vector<Extent> extents;
  bool caught_up = false;  // Every earlier reply has come in full.
  LH_FIELDS(m.extents, m.caught_up)
};

template <typename Body>
void append_frame(std::string& out, Header header, const Body& body) {
  const size_t start = out.size();
  Encoder{out}(header, body);
  const auto size = static_cast<uint32_t>(out.size() - start - sizeof header);
  std::memcpy(out.data() + start, &size, sizeof size);
}

template <typename Request>
void append_request(std::string& out, uint32_t id, const Request& request) {
  append_frame(out, {.type = Request::kType, .id = id}, request);
}

}  // namespace leasehold::wire
