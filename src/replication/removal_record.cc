#include "replication/removal_record.h"

#include "base/probe.h"
#include "wire/item_key.h"

namespace leasehold::replication {
namespace {

using wire::PrefixMark;

// The list that the next mark extends, if any. A fill that is under way would miss the marks of one
// from an earlier term, were that replaced.
store::Object open_list(const Locked& at) {
  const std::string& key = at.partition.repair.open_list;
  const bool has_room = !key.empty() && key.size() + PrefixMark::kSize <= kMaxKeySize;
  return has_room ? at.shard.find(Key(key)) : store::Object{};
}

void note_full(const Locked& at) {
  if (at.role().absent_before == 0 || at.role().incomplete() || at.role().next) return;
  LH_PROBE("single.record_full");
  at.partition.repair.no_room = true;
  at.needs_tending();
}

// The longer list is stored before the shorter one goes, so a crash loses no mark. Only the head
// judges the record's size, since a later copy must take what that has stored.
bool append(const Locked& at, const PrefixMark& mark, const Pending& write) {
  std::string& open = at.partition.repair.open_list;
  const store::Object shorter = open_list(at);
  const Version version = std::max(write.op.version, shorter ? shorter.version() : 0);
  const uint32_t position = position_of(hash_bytes(wire::encode(mark), version));
  const std::string key =
      (shorter ? open : std::string(kMarkListTag) + wire::encode(hash_at(at.id, position))) +
      wire::encode(mark);
  const bool may_grow =
      shorter || write.origin != Origin::kClient || at.replica.has_room_on_record(at);
  if (!may_grow || !at.shard.remove(Key(key), version, 0)) {
    note_full(at);
    return false;
  }
  if (shorter) at.shard.erase(shorter);
  open = key;
  return true;
}

// What is absent has no version from `absent_before` on, and the item that is put now has no other.
std::optional<PrefixMark> name_to_record(const Locked& at, const Pending& put) {
  if (at.role().absent_before == 0 ||
      (put.origin != Origin::kClient && put.origin != Origin::kChain))
    return std::nullopt;
  const std::optional<wire::PartKey> part = wire::PartKey::parse(put.op.key);
  if (!part || part->addition || put.op.version < first_version(at.role().absent_before))
    return std::nullopt;
  const std::optional<PrefixMark> mark = mark_of_item(put.op.key, at.role().absent_before);
  const bool is_known =
      at.partition.repair.open_list.find(wire::encode(*mark)) != std::string::npos;
  return is_known ? std::nullopt : mark;
}

}  // namespace

bool is_for_the_list(const Locked& at, const Pending& remove) {
  if (!is_single(at.id) || (remove.origin != Origin::kClient && remove.origin != Origin::kChain))
    return false;
  const std::optional<PrefixMark> mark = PrefixMark::in(remove.op.key);
  return mark && mark->keyed && mark->version() <= remove.op.version && at.role().keeps_a_record();
}

bool add_to_list(const Locked& at, const Pending& remove) {
  return append(at, *PrefixMark::in(remove.op.key), remove);
}

bool record_name(const Locked& at, const Pending& put) {
  const std::optional<PrefixMark> mark = name_to_record(at, put);
  return !mark || append(at, *mark, put);
}

void review_record(const Locked& at, bool was_stored) {
  if (at.role().absent_before != 0 && (!was_stored || !at.replica.has_room_on_record(at)))
    note_full(at);
}

bool is_on_record(const Locked& at, store::Object tombstone) {
  return at.shard.keeps_older_tombstone(Key(tombstone.key()), /*was_stored=*/false);
}

}  // namespace leasehold::replication
