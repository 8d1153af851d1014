#include "replication/misses.h"

#include "base/probe.h"
#include "replication/checkpoints.h"
#include "replication/checks.h"
#include "replication/continuity.h"
#include "replication/crowding.h"

namespace leasehold::replication {
namespace {

using store::Object;

// Above a layer, only a key that the head has an entry for can miss, so there are not many.
bool has_room_to_record(const Locked& at, const Key& key) {
  if (at.shard.find(key) || is_page_key(key.text)) return true;
  if (at.role().incomplete() || at.replica.has_room_for_miss(at)) return true;
  LH_PROBE("chain.no_room_for_a_miss");
  ask_for_checkpoint(at, key.text);
  return false;
}

}  // namespace

bool may_miss(const Locked& at, const Key& key) {
  const Role& role = at.role();
  if (!role.records_misses) return true;
  if (!role.enough_copies) return false;
  if (!role.is_head()) return at.shard.find(key) || note_absent(at, key);
  // The tombstone of a remove that is still on its way says nothing of the other copies.
  if (const Pending* pending = at.pending_for(key); pending && pending->op.kind == Kind::kRemove)
    return pending->miss_was_recorded && pending->began == role.term;
  const Object entry = at.shard.find(key);
  if (entry ? records_miss(at, entry) : is_checkpointed(at, key) && note_absent(at, key))
    return true;
  confirm(at, key);
  return false;
}

bool records_miss(const Locked& at, Object entry) {
  return entry && entry.version() >= first_version(at.role().term) && entry.confirmed();
}

// Nothing is pending on the key, so a new version is above all its values and below all to come.
Verdict begin_miss(const Locked& at, Pending& pending) {
  if (!has_room_to_record(at, pending.key())) return Status::kFull;
  pending.op.kind = Kind::kRecordMiss;
  pending.op.version = at.replica.next_version(at);
  return std::nullopt;
}

// This runs on the way back, so a copy with no room can refuse, and holds up no write to the key.
Status record_miss(const Locked& at, const Pending& pending) {
  const Key key = pending.key();
  if (!at.role().joining() && at.shard.readable(at.find(key))) return Status::kOk;
  if (!has_room_to_record(at, key)) return Status::kFull;
  if (!at.shard.remove(key, pending.op.version, 0)) {
    ask_for_slots(at);
    ask_for_checkpoint(at, key.text);
    return Status::kFull;
  }
  if (const auto page = CheckpointPage::in(key.text)) {
    take_page(at, *page, key.text);
  } else if (const Object tombstone = at.shard.find(key)) {
    LH_PROBE("chain.miss_recorded");
    tombstone.confirm();
  }
  return Status::kOk;
}

void note_removed_everywhere(const Locked& at, const Pending& remove) {
  if (!at.role().records_misses) return;
  const Object entry = at.shard.find(remove.key());
  if (entry && entry.version() == remove.op.version) entry.confirm();
}

}  // namespace leasehold::replication
