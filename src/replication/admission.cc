#include "replication/admission.h"

#include <fmt/core.h>

#include "base/probe.h"

namespace leasehold::replication {
namespace {

// A ttl may count from a value's arrival only while its put is under way. A copy whose membership
// has lapsed cannot tell that the put is still waiting for it.
bool needs_end_of_ttl(const Locked& at, const Operation& op) {
  return op.kind == Kind::kPut && op.retention.ttl > 0s && op.ttl_ends == Time(0) &&
         (may_have_been_stored(op) || (op.origin == Origin::kChain && !at.is_member()));
}

// A count with no id is a node's word of what has already happened, and may not be sent again.
bool is_held_for_snapshot(const Locked& at, const Operation& op) {
  const store::Snapshots& snapshots = at.shard.snapshots();
  return !snapshots.empty() && op.origin == Origin::kClient && op.kind <= Kind::kCount &&
         (op.kind != Kind::kCount || op.id != 0) && snapshots.hold(at.id, op.key, at.shard.now());
}

const char* explain(Status status) {
  switch (status) {
    case Status::kBusy:
      return "the node's membership has lapsed, the partition is changing or has too few copies "
             "up, a save is beginning, or a full object table waits for a checkpoint";
    case Status::kWrongNode:
      return "the node does not head that partition now";
    case Status::kUnsure:
      return "the write could not be confirmed on enough copies";
    case Status::kTooOld:
      return "the node cannot tell what the write did: it was cut off, or a copy is down";
    case Status::kReserveFirst:
      return "the put must first reserve its room on every copy";
    case Status::kUnknown:
      return "no complete copy of the key's partition is up";
    default:
      return "";
  }
}

}  // namespace

wire::RecentWrites recent_writes(const Locked& at) {
  if (at.replica.alone()) return {};
  const Time from = std::min(at.partition.followed_from, at.shard.now());
  return {at.role().since, at.shard.now() - from};
}

Verdict admit(const Locked& at, const Upload& upload) {
  const Operation& op = upload.op;
  const Role& role = at.role();
  const bool has_term = op.kind != Kind::kCount || op.origin != Origin::kClient;
  if (!at.partition.ready || (has_term && op.term != role.term)) return Status::kWrongNode;
  if (upload.repair) return role.repairs == op.origin ? Verdict() : Status::kWrongNode;
  if (needs_end_of_ttl(at, op)) {
    LH_PROBE("chain.ttl_came_late");
    return Status::kStale;
  }
  const bool for_head = op.origin != Origin::kChain && op.origin != Origin::kFill;
  if (!role.in_chain() || role.is_head() != for_head) return Status::kWrongNode;
  // Its farewell is going to say that this stand-in has taken nothing.
  if (at.replica.stopping && at.state().last_version == 0 && (role.incomplete() || role.joining()))
    return Status::kBusy;
  // These come from one node in each term: the copy before, or the restorer.
  if (!for_head || (op.origin == Origin::kRestore && op.kind != Kind::kCheck)) {
    if (op.link < at.partition.newest_link) {
      LH_PROBE("chain.write_from_old_link");
      return Status::kBusy;
    }
    at.partition.newest_link = op.link;
    return std::nullopt;
  }
  if (role.handing_over() || is_held_for_snapshot(at, op)) return Status::kBusy;
  if (is_single(at.id) && op.origin == Origin::kClient && op.kind == Kind::kPut &&
      !at.replica.single_gate().admits(op.key))
    return Status::kBusy;
  // A short chain may be waiting for a layer's holders, and they for room that only a remove can
  // make. So that goes ahead, though it is not acknowledged.
  const bool makes_room = op.kind == Kind::kRemove && role.incomplete();
  // The edit that takes a departing head out would leave the reader in doubt.
  if (op.origin == Origin::kClient && op.kind == Kind::kCount && op.id != 0 && !at.fresh())
    return Status::kBusy;
  if (op.origin == Origin::kClient &&
      (!at.is_member() || at.replica.stopping || !(role.enough_copies || makes_room)))
    return Status::kBusy;
  return std::nullopt;
}

void answer(const Locked& at, const Waiter& waiter, const Operation& op, Status status,
            const wire::Why& why_copy_is_full) {
  const bool is_old_write = status == Status::kTooOld && op.kind != Kind::kCount;
  waiter.reply(status, is_old_write ? recent_writes(at).encode() : op.version,
               status == Status::kFull       ? why_full(at.replica.store(), op.size)
               : status == Status::kCopyFull ? why_copy_is_full
                                             : wire::Why(explain(status)));
}

wire::Why why_full(const store::Store& store, uint64_t size) {
  const store::Usage usage = store.usage();
  const char* rest =
      store.out_of_space()
          ? "; the table of objects cannot grow, since the file system of the "
            "node's segment (usually /dev/shm) is full"
          : "; the rest is wanted by repair or puts that wait, is too scattered, or objects and "
            "tombstones have reached --max-objects";
  const bool has_the_bytes = usage.free + usage.evictable >= size;
  return {
      fmt::format("no room for {}: of {}, {} is leased, {} is kept and {} is being written{}",
                  format_size(size), format_size(store.capacity()), format_size(usage.leased),
                  format_size(usage.kept), format_size(usage.writing), has_the_bytes ? rest : ""),
      has_the_bytes ? Reason::kNoPlace : Reason::kMemory};
}

}  // namespace leasehold::replication
