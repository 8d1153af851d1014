// Makes a miss last while some holder of the partition is outside the chain. That holder may have a
// value which the chain has lost, and would bring it back in a merge.
//
// Invariant: the head then says that a key is absent only if, in this term, each of `copies` nodes
// has been left with a tombstone for it, or with a value that will leave one. A miss needs the
// head's word and then each other copy's, so by its end they all have tombstones.
#include "base/probe.h"
#include "cluster/chain.h"

namespace leasehold::cluster {

using store::Object;

bool Chain::may_miss(const Locked& at, const Key& key) {
  const Role& role = at.partition.role;
  if (!role.records_misses) return true;
  if (!role.enough_copies) return false;
  if (!role.is_head) return true;
  const Object entry = at.shard.find(key);
  if (entry && entry.version() >= first_version(role.term) && entry.slot().unconfirmed == 0)
    return true;
  confirm(at, key);
  return false;
}

// Nothing is pending on the key, so a new version is above all its values and below all to come.
Chain::Verdict Chain::begin_miss(const Locked& at, Pending& pending) {
  if (!at.shard.find(pending.key()) && !replica_.has_room_in(at, at.extras.misses))
    return Status::kFull;
  pending.write.origin = wire::Origin::kChain;
  pending.write.relayed = {.version = replica_.next_version(at)};
  return std::nullopt;
}

// This runs on the way back, so a copy with no room can refuse, and holds up no write to the key.
Chain::Status Chain::record_miss(const Locked& at, const Pending& pending) {
  const Key key = pending.key();
  if (!at.partition.role.joining && at.shard.readable(at.find(key))) return Status::kOk;
  const bool needs_slot = !at.shard.find(key);
  if ((needs_slot && !replica_.has_room_in(at, at.extras.misses)) ||
      !at.shard.remove(key, pending.write.relayed.version, 0)) {
    return Status::kFull;
  }
  if (const Object tombstone = at.shard.find(key)) {
    LH_PROBE("chain.miss_recorded");
    tombstone.slot().unconfirmed = 0;
    if (needs_slot) ++at.extras.misses.used;
  }
  return Status::kOk;
}

}  // namespace leasehold::cluster
