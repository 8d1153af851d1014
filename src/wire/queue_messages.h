// The messages of work queues. journal/queues/queue.md explains them.
#pragma once

#include "leasehold/queue_stats.h"
#include "wire/item_key.h"
#include "wire/messages.h"

namespace leasehold::wire {

inline constexpr uint32_t kMaxTake = 1024;  // Items in one request of any kind.
inline constexpr Duration kLongestPark = std::chrono::seconds(10);
inline constexpr uint32_t kMostReadySteps = 65536;
inline constexpr Duration kLongestWaitForATurn = std::chrono::seconds(2);  // In one request.
// A writer makes no attempt at an item this long after one that may have landed.
inline constexpr Duration kLongestDoubt = std::chrono::minutes(5);
// A receipt stays so long. The second half is for attempts that are on their way.
inline constexpr Duration kReceiptLasts = 2 * kLongestDoubt;

// A receipt never has that many reads. Their number says what it is for.
constexpr uint32_t reads_of_receipt(uint64_t owner) {
  return kMaxReads - 1 - position_of(owner) % (kMaxReads / 2);
}
// Those of one that says that an item of parts was removed. It goes as soon as the parts have.
inline constexpr uint32_t kReadsOfRemoval = kMaxReads / 4;

// Names an item on every copy of its partition.
struct ItemId {
  PartitionId partition = 0;
  Version version = 0;
  auto operator<=>(const ItemId&) const = default;
  LH_FIELDS(m.partition, m.version)
};

struct Take {
  static constexpr Type kType{64};
  using Reply = struct Delivery;
  enum class Via : uint8_t {
    kHome,   // To the taker's own node, which may send it on to others, or have it wait.
    kLead,   // To a node that `home` has named.
    kSweep,  // To a node that has told the taker itself of items. It may take promised ones.
  };

  std::string_view queue;
  Via via = Via::kHome;
  NodeId home = 0;
  uint64_t taker = 0;  // The same in all the requests of one call.
  uint64_t claim = 0;  // New for each request. It names the lease on what is delivered.
  uint32_t count = 0;
  uint64_t min_step = 0;
  uint16_t max_deliveries = 0;
  bool set_aside = false;  // It wants the items that have been set aside, and no others.
  Duration wait{0};
  Duration waited{0};         // So far. Takers are served in order of this.
  Duration least_age{0};      // As its Lead says.
  bool keeps_limits = false;  // Its `max_deliveries` is only for items that have had none.
  bool has_swept = false;     // This call has asked every node what it has.
  bool by_step = false;       // It wants the lowest steps first, and none above `max_step`.
  uint64_t max_step = kNoStep;
  LH_FIELDS(m.queue, m.via, m.home, m.taker, m.claim, m.count, m.min_step, m.max_deliveries,
            m.set_aside, m.wait, m.waited, m.least_age, m.keeps_limits, m.has_swept, m.by_step,
            m.max_step)
};

struct DeliveredPart {
  std::string key;
  Grant grant;
  LH_FIELDS(m.key, m.grant)
};

struct Delivered {
  std::string key;
  PartitionId partition = 0;
  uint16_t deliveries = 0;   // That this node knows of, this one included.
  bool redelivered = false;  // It has been delivered before, or may have been.
  Grant grant;               // It has no token. The item is kept, so it needs no read lease.
  std::vector<DeliveredPart> parts;  // If it is a seal or a ticket.
  uint64_t step = kNoStep;
  LH_FIELDS(m.key, m.partition, m.deliveries, m.redelivered, m.grant, m.parts, m.step)
};

struct Lead {
  NodeId node = 0;
  uint32_t count = 0;  // How many items to ask it for.
  // If its oldest is younger, the lead is out of date, and the taker should ask its home again.
  Duration least_age{0};
  LH_FIELDS(m.node, m.count, m.least_age)
};

struct Delivery {
  Duration ttl{0};
  std::vector<Delivered> items;
  std::vector<Lead> leads;
  bool again = false;    // Another request may get more at once.
  bool cold = false;     // Other nodes have not been telling this one of their items.
  bool offered = false;  // The lead is to a node that has items and no taker.
  uint64_t dropped = 0;  // By this node so far, if it is dropping more. It shows progress.
  // Items were leased and then taken back. These copies may have heard only of the first, so the
  // taker abandons its claim there.
  std::vector<NodeId> misinformed;
  bool held_elsewhere = false;  // The wait has ended, and some node has yet to offer what it has.
  std::vector<std::string> dropped_names;  // See Batch::dropped().
  LH_FIELDS(m.ttl, m.items, m.leads, m.again, m.cold, m.offered, m.dropped, m.misinformed,
            m.held_elsewhere, m.dropped_names)
};

// Why an item is handed back. Only a failure counts towards `max_deliveries`.
enum class Return : uint8_t {
  kFailed,
  kDeclined,  // A caller has had it, and did not try it.
  kUnread,    // No caller has had it.
};

struct Held {
  ItemId item;
  uint64_t claim = 0;
  Duration time{0};         // Cut to the node's lease TTL. Zero hands the item back.
  uint16_t deliveries = 0;  // As it was delivered, for a head that does not know of the claim.
  // In a renewal, kUnread says that the take still waits. That holds until one says otherwise.
  Return why = Return::kFailed;
  uint16_t max_deliveries = 0;  // Only a load sets it. Takers say it in their Take.
  // It is in a share, whose holder may have heard that it has ended. So it is never taken up again.
  bool shared = false;
  LH_FIELDS(m.item, m.claim, m.time, m.deliveries, m.why, m.max_deliveries, m.shared)
};

inline constexpr const char* kClaimEnded =
    "the item's lease has ended: it was handed back, or its taker has stopped renewing it";

// What a node knows of a claim on an item.
enum class Standing : uint8_t {
  kUnsure,  // It is not the head, or may yet hear of the claim.
  kLive,
  kEnded,  // Handed back, or not renewed.
  kGone,   // The item is done, dropped or expired.
};

struct Standings {
  Duration ttl{0};  // The node's.
  std::vector<Standing> items;
  LH_FIELDS(m.ttl, m.items)
};

// Renews leases on items that the node heads, or ends them on any copy. It does nothing to an item
// that is under another claim.
struct Hold {
  static constexpr Type kType{65};
  using Reply = Standings;
  std::string_view queue;
  std::vector<Held> items;
  std::vector<uint64_t> abandoned;  // The claims of Takes whose replies will not be read.
  bool only_asks = false;           // It changes nothing.
  LH_FIELDS(m.queue, m.items, m.abandoned, m.only_asks)
};

// What a head knows of an item that has been delivered.
struct Passed {
  Held lease;  // Its claim may be 0 if no one holds it.
  uint16_t max_deliveries = 0;
  bool returned = false;   // That claim has been handed back, and `deliveries` is what came of it.
  bool lapsed = false;     // It was not renewed. One whose time has only run out on the way may be.
  Term term = 0;           // In which the sender headed the partition.
  bool unsure = false;     // It is only a count, whose last a copy may know to be taken back.
  bool seen = false;       // A caller may have had it, whatever the count.
  bool confirmed = false;  // See Confirm.
  Version from = 0;  // If set, it says only those two, of the queue's items from there to this one.
  LH_FIELDS(m.lease, m.max_deliveries, m.returned, m.lapsed, m.term, m.unsure, m.seen, m.confirmed,
            m.from)
};

struct PassedItems {
  std::string queue;
  std::vector<Passed> items;
  uint64_t limit = 0;  // See Confirm.
  LH_FIELDS(m.queue, m.items, m.limit)
};

// Counts of one partition's deliveries, as a segment has kept them. See queue/saved_counts.h.
struct CountBounds {
  struct Count {
    uint64_t hash = 0;  // Of the item's version.
    uint16_t deliveries = 0;
    auto operator<=>(const Count&) const = default;
    LH_FIELDS(m.hash, m.deliveries)
  };

  uint16_t rest = 0;         // No other item's is higher.
  std::vector<Count> named;  // Sorted.

  bool empty() const { return rest == 0 && named.empty(); }
  LH_FIELDS(m.rest, m.named)
};

// The sender has passed on all that it knows of a partition, whose head the receiver is in `term`.
struct Resigned {
  PartitionId partition = 0;
  Term term = 0;
  Duration unsure_for{0};  // Leases that it cannot pass on last this long.
  CountBounds forgotten;   // The counts that it cannot pass on.
  // The sender was the last head, and has told of every delivery of the items from this one on.
  Version known_from = UINT64_MAX;
  LH_FIELDS(m.partition, m.term, m.unsure_for, m.forgotten, m.known_from)
};

// The sender heads the partition in `term`, and has told the receiver of every lease there.
struct Briefed {
  PartitionId partition = 0;
  Term term = 0;
  LH_FIELDS(m.partition, m.term)
};

struct Heard {
  uint32_t epoch = 0;    // Of the receiver's map.
  bool refused = false;  // It has taken the sender's place, and will not honour some lease.
  LH_FIELDS(m.epoch, m.refused)
};

// From a head to its copies, or to the next head.
struct Handover {
  static constexpr Type kType{72};
  using Reply = Heard;
  NodeId node = 0;
  uint64_t incarnation = 0;
  uint64_t number =
      0;  // It rises with each that this process sends. One that comes after a later one is void.
  uint32_t epoch = 0;  // Of the sender's.
  std::vector<PassedItems> queues;
  // These two speak of the items in earlier letters, which the receiver has marked by now.
  std::vector<Resigned> resigned;
  std::vector<Briefed> briefed;
  std::vector<PartitionId> asked;  // The sender heads these, and awaits a Resigned for each.
  LH_FIELDS(m.node, m.incarnation, m.number, m.epoch, m.queues, m.resigned, m.briefed, m.asked)
};

// Removes an item, or a part of one that is done, and is retried as a write is. Only one is ever
// answered kOk.
struct Finish {
  static constexpr Type kType{66};
  Term term = 0;
  uint64_t id = 0;
  Version floor = 0;
  Version first_floor = 0;
  std::string_view key;
  // For an item of parts, the version of its seal. What is newer is of another with the same name.
  Version seal = 0;
  uint64_t claim = 0;  // If it is set, the item stays unless its lease under that is live.
  LH_FIELDS(m.term, m.id, m.floor, m.first_floor, m.key, m.seal, m.claim)
};

// The writer of these items has heard that they are stored, and has made no standby for them.
struct Confirm {
  static constexpr Type kType{67};
  std::string_view queue;
  uint64_t admission = 0;  // That it has now used, or 0.
  std::vector<ItemId> items;
  Duration took{0};    // The put, or 0 if it may have waited for room.
  uint64_t limit = 0;  // Of the whole queue, or 0. The node tells it to its copies, and to saves.
  LH_FIELDS(m.queue, m.admission, m.items, m.took, m.limit)
};

struct Admitted {
  uint64_t small_job_limit = 0;  // If it is set, nothing was admitted. See Admit::small_job.
  bool outdated = false;  // Nothing was admitted, but may be once the other nodes are asked again.
  LH_FIELDS(m.small_job_limit, m.outdated)
};

// What one node may head of a queue of parts, by what the others had when a writer asked them.
struct Share {
  uint64_t sure = 0;  // Other nodes may be borrowing too, so one that has more admits nothing.
  uint64_t most = 0;
  uint64_t finished = 0;  // The same as `most`, if no unfinished item counted.
  LH_FIELDS(m.sure, m.most, m.finished)
};

struct PartSize {
  std::string name;
  uint64_t size = 0;
  LH_FIELDS(m.name, m.size)
};

// Asks for leave to put `bytes` more, such that the node then heads at most `share` of the queue.
struct Admit {
  static constexpr Type kType{68};
  using Reply = Admitted;
  // What a writer of parts knows of the other nodes, which may be using this one's share.
  enum class Others : uint8_t { kUnasked, kMayBorrow, kWithinTheirShares };

  std::string_view queue;
  uint64_t id = 0;
  uint64_t bytes = 0;
  uint64_t share = 0;
  Duration wait{0};
  bool tentative = false;  // As in a Put.
  AssemblyId item;         // If it is made of parts. `parts` then stands for `bytes`.
  uint64_t weak_hash = 0;  // That of `item`, had an earlier release begun it.
  Duration put_wait{0};    // How long the put may then wait for room.
  Others others = Others::kUnasked;
  // If the job's limit is at most this, nothing is admitted, and the reply gives that limit.
  uint64_t small_job = 0;
  uint32_t wanted = 0;  // The parts that the whole item has.
  std::vector<PartSize> parts;
  Share borrowed;  // It stands for `share`, once the others have been asked.
  LH_FIELDS(m.queue, m.id, m.bytes, m.share, m.wait, m.tentative, m.item, m.weak_hash, m.put_wait,
            m.others, m.small_job, m.wanted, m.parts, m.borrowed)
};

// The sum of this over some partitions tells which they are.
inline uint64_t mark_of(PartitionId partition) {
  return hash_bytes(as_text(std::as_bytes(std::span(&partition, 1))));
}

inline uint64_t mark_of_all_partitions(PartitionId count = kPartitions) {
  uint64_t sum = 0;
  for (PartitionId id = 0; id < count; ++id) sum += mark_of(id);
  return sum;
}

struct Inspection {
  QueueStats stats;     // Of the partitions that the node heads.
  uint64_t headed = 0;  // The sum of their marks.
  uint64_t bytes_for_limit = 0;
  uint64_t finished_bytes = 0;         // Of those, the items that lack no part.
  uint64_t lowest_reserved = kNoStep;  // The step. It comes only with `ready_steps`.
  std::vector<uint64_t> ready_steps;   // The lowest, in order.
  std::vector<std::string> dropped_names;
  LH_FIELDS(m.stats, m.headed, m.bytes_for_limit, m.finished_bytes, m.lowest_reserved,
            m.ready_steps, m.dropped_names)
};

struct Inspect {
  static constexpr Type kType{69};
  using Reply = Inspection;
  std::string_view queue;
  uint64_t min_step = 0;  // Of the take that asks. Unfinished items below it are dropped.
  bool borrows = false;   // It asks so that another node may use what this one leaves of a limit.
  // With any, `bytes_for_limit` is that of the whole items in these, whichever node heads them.
  std::vector<PartitionId> partitions;
  uint32_t ready_steps = 0;  // How many of those it wants, up to kMostReadySteps.
  // `bytes_for_limit` leaves out what a reservation for this item would take over.
  AssemblyId reserving;
  bool checks_readers = false;     // It is refused, as a take is, if the items have other readers.
  std::string_view readers;        // The asker's, unless `queue` says them.
  bool announces_readers = false;  // Every node has passed them, so they replace those announced.
  bool checks_copies = false;      // It is refused if unfinished items differ from `single`.
  bool single = false;
  bool lacks_items = false;  // The take's last census found fewer than `ready_steps` in all.
  LH_FIELDS(m.queue, m.min_step, m.borrows, m.partitions, m.ready_steps, m.lacks_items, m.reserving,
            m.checks_readers, m.readers, m.announces_readers, m.checks_copies, m.single)
};

struct Tended {
  bool again = false;  // Another request may do more at once.
  LH_FIELDS(m.again)
};

// Has a head take the next steps for items with readers now, and not at its next tick. It is
// answered once the writes of those steps are.
struct Tend {
  static constexpr Type kType{78};
  using Reply = Tended;
  std::string_view queue;
  std::vector<AssemblyId> items;
  LH_FIELDS(m.queue, m.items)
};

// What a head knows of one item's place in its queue.
struct ItemPlace {
  bool known = false;     // The node heads its partition, and has all of that.
  bool finished = false;  // It has all its parts, or has ended, so a put would do nothing.
  bool renewed = false;   // The reservation that was named is live.
  bool shared = false;    // Some other is.
  uint64_t room = 0;      // That it has under the limit, reserved or stored.
  LH_FIELDS(m.known, m.finished, m.renewed, m.shared, m.room)
};

struct Places {
  Duration ttl{0};
  uint64_t capacity = 0;  // The node's. All parts of an item must fit in it.
  std::vector<ItemPlace> items;
  LH_FIELDS(m.ttl, m.capacity, m.items)
};

// Renews reservations, and asks after their items.
struct KeepPlaces {
  static constexpr Type kType{74};
  using Reply = Places;
  struct Reservation {
    AssemblyId item;
    uint64_t id = 0;  // 0 renews all of the item's.
    LH_FIELDS(m.item, m.id)
  };

  std::string_view queue;
  std::vector<Reservation> items;
  Duration waits_for_room{0};  // How much longer the items wait for larger reservations.
  LH_FIELDS(m.queue, m.items, m.waits_for_room)
};

struct TurnState {
  bool has_turn = false;  // It has had it from when it was given until now.
  bool is_full = false;   // Its wait has ended, and a writer before it finds no room.
  LH_FIELDS(m.has_turn, m.is_full)
};

// To the head of partition_of_line(). See queue/turns.h.
struct Turn {
  static constexpr Type kType{75};
  using Reply = TurnState;
  enum class Kind : uint8_t { kAsk, kFoundNoRoom, kEnd };

  std::string_view queue;
  uint64_t id = 0;  // New for each kAsk.
  Kind kind = Kind::kAsk;
  Duration waited{0};
  Duration wait{0};        // What is left of the writer's.
  Duration lasts{0};       // The turn, from this answer on.
  uint64_t item = 0;       // The hash of its name, if it has one.
  bool is_placed = false;  // The item has a place, and wants only more room.
  LH_FIELDS(m.queue, m.id, m.kind, m.waited, m.wait, m.lasts, m.item, m.is_placed)
};

// Between nodes, to the head of an item's key: whether that standby counts as the item. kOk says
// that it does, now and whenever it is asked again, and kExists that it never will.
struct Supersede {
  static constexpr Type kType{71};
  Term term = 0;
  std::string_view key;
  uint64_t standby = 0;  // The hash of its key.
  LH_FIELDS(m.term, m.key, m.standby)
};

// An item's key shares its group with few others, and there are few enough groups to list.
using ItemGroup = uint16_t;
inline ItemGroup group_of_item(std::string_view key) { return hash_bytes(key) % 16384; }

// Of the partitions that a node heads.
struct StandbyCensus {
  uint64_t headed = 0;               // The sum of their marks, or 0 if it cannot say.
  std::vector<ItemGroup> undecided;  // The groups of their undecided standbys.
  LH_FIELDS(m.headed, m.undecided)
};
using Decided = Bare<Type{73}, StandbyCensus>;  // Between nodes.

// Between nodes, with no reply.
struct QueueNotice {
  static constexpr Type kType{70};
  enum class Kind : uint8_t {
    kWant,    // Takers wait here for `count` items, the first of them since `time` ago.
    kOffer,   // `count` items are promised to them. The sender forgets the want.
    kPass,    // No one here waits for `count` of those.
    kAdvert,  // Only to say what is ready.
    kHeld,    // `count` items are kept for the sender's own takers, for `time` more.
  };

  std::string_view queue;
  NodeId node = 0;
  Kind kind = Kind::kWant;
  uint32_t count = 0;
  uint32_t ready = 0;  // In an offer or an advert, with the age of the oldest as `time`.
  Duration time{0};
  uint64_t min_step = 0;  // In a want: that of some taker, at times the highest.
  LH_FIELDS(m.queue, m.node, m.kind, m.count, m.ready, m.time, m.min_step)
};

}  // namespace leasehold::wire
