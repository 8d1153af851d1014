#include "replication/crowding.h"

#include "base/probe.h"
#include "replication/checkpoint_page.h"
#include "replication/checkpoints.h"

namespace leasehold::replication {
namespace {

constexpr Duration kStarvedTime = 1s;
constexpr uint64_t kSlackShareOfSlots = 64;
constexpr uint64_t kSmallValue = kMiB;
constexpr uint64_t kFewPieces = 64;

// Those of the shard that a sweep or a checkpoint is about to drop.
uint64_t passing_tombstones(const Locked& at) {
  uint64_t count = 0;
  for (uint32_t id = at.shard.number(); id < at.replica.partition_count(); id += store::kShards) {
    const Locked other = at.replica.lock(at.context, id);
    const bool swept =
        !at.shard.keeps_tombstones(id) && other.partition.sweep_cursor != kEndPosition;
    if (swept || (has_many_tombstones(other) && expects_checkpoint(other)))
      count += at.shard.tombstones(id);
  }
  return count;
}

// Above a layer whose holders stay down, every key that is ever put keeps a slot of the shard.
bool would_crowd_out_others(const Locked& at, Origin origin) {
  return origin == Origin::kClient && at.role().stranded() &&
         at.shard.tombstones() >= at.shard.table().geometry().slots / 4 * 3;
}

bool is_beyond_checkpoints(const Locked& at) {
  return at.role().missed_writes() && has_many_tombstones(at) && !expects_checkpoint(at) &&
         at.replica.crowded(at);
}

bool is_full_of_tombstones(const Locked& at, store::Need need, Origin origin) {
  return at.shard.tombstones() > 0 && need == store::Need::kNewKey && origin != Origin::kFill &&
         (would_crowd_out_others(at, origin) || is_beyond_checkpoints(at));
}

store::Need need_of(const Locked& at, const Key& key) {
  return at.shard.table().need_of(key.text, at.shard.find(key), at.shard.now());
}

// A victim may leave a tombstone in its slot. So a full table evicts ahead, but only until the next
// put's victims would make that one for each page of a checkpoint.
bool has_evicted_enough(const Locked& at, const Pending& put, store::Need need) {
  const uint64_t pages = at.shard.counters()[store::kObjects] / CheckpointPage::kCapacity;
  const uint64_t enough = pages - std::min<uint64_t>(pages, store::kEvictionsForASlot);
  return at.shard.tombstones() > enough &&
         !at.shard.table().has_room(need, put.op.key.view().size()) &&
         passing_tombstones(at) > enough;
}

// As with UnconfirmedBytes: puts that a later copy may refuse evict for only a few slots.
bool would_evict_on_trust(const Locked& at, const Pending& put) {
  const uint64_t slack = at.shard.table().geometry().slots / kSlackShareOfSlots;
  if (!at.role().next || at.extras.pending.size() <= slack || may_have_been_stored(put.op))
    return false;
  return !at.shard.table().has_room(need_of(at, put.key()), put.op.key.view().size());
}

// How many pieces a value's record must have room to list. A small value needs no estimate while
// the records can grow by any list. A few count as one where many records can be evicted, or the
// shard would be searched for each put.
uint64_t pieces_to_list(const Locked& at, const store::Description& entry, uint64_t size) {
  const store::Store& store = at.replica.store();
  const uint64_t most = store::max_extents(store::footprint(size));
  if (size < kSmallValue && !store.out_of_space() &&
      at.shard.table().can_grow_by(store::record_size(entry, size, most)))
    return std::min<uint64_t>(most, 1);
  const uint64_t pieces = store.expected_pieces(size);
  const bool has_victims =
      at.shard.evictable().slots * kSlackShareOfSlots > at.shard.table().slots_used();
  return pieces <= kFewPieces && has_victims ? std::min<uint64_t>(pieces, 1) : pieces;
}

}  // namespace

bool lacks_slot(const Locked& at, const Key& key, uint64_t size, uint32_t reads) {
  // The asker's map or this node's is old, and the put will be told so.
  if (!at.partition.ready || !at.role().in_chain()) return false;
  const store::Need need = need_of(at, key);
  if (is_full_of_tombstones(at, need, at.role().is_head() ? Origin::kClient : Origin::kChain))
    return true;
  if (need == store::Need::kNewKey && at.shard.crowds_other_jobs(key.text, reads)) return true;
  const store::Description entry{.key = key.text,
                                 .flags = reads > 0 ? store::kHasTerms : uint8_t{0},
                                 .terms = {.reads = reads}};
  const uint64_t pieces = pieces_to_list(at, entry, size);
  return !at.shard.could_create(need, store::record_size(entry, size, pieces)) &&
         !ask_for_slots(at);
}

bool leaves_slots(const Locked& at, const Key& key, uint64_t count) {
  if (need_of(at, key) != store::Need::kNewKey) return true;
  const store::Table& table = at.shard.table();
  const uint64_t entries = std::max<uint64_t>(table.geometry().slots - table.free_slots(), 1);
  const store::TableRoom room = at.shard.vacancy();
  return std::cmp_greater(room.slots, count) &&
         std::cmp_greater_equal(room.record_bytes, (count + 1) * (table.record_bytes() / entries));
}

Verdict admit_key(const Locked& at, const Pending& put) {
  if (would_evict_on_trust(at, put)) return Status::kReserveFirst;
  const bool is_fill = put.origin == Origin::kFill;
  if (at.shard.tombstones() == 0 || (put.op.resent() && !is_fill)) return std::nullopt;
  const store::Need need = need_of(at, put.key());
  if (is_full_of_tombstones(at, need, put.origin)) {
    LH_PROBE("chain.full_of_tombstones");
    return Status::kFull;
  }
  return has_evicted_enough(at, put, need) ? wait_for_slot(at, put) : std::nullopt;
}

// A fill that was refused would have its joiner taken for full. It holds up no checkpoint, and so
// can stay in flight.
Verdict wait_for_slot(const Locked& at, const Pending& put) {
  if (!ask_for_slots(at)) return std::nullopt;
  if (put.origin == Origin::kFill) return Status::kBusy;
  return put.op.resent() ? Verdict() : Status::kCrowded;
}

bool ask_for_slots(const Locked& at) {
  at.extras.starved_until = at.shard.now() + kStarvedTime;
  return at.shard.tombstones() > 0 && passing_tombstones(at) > 0;
}

}  // namespace leasehold::replication
