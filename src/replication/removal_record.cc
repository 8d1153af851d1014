#include "replication/removal_record.h"

#include "base/probe.h"
#include "replication/range_tombstones.h"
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

// In a single partition only the head judges the record's size, since a later copy is one that is
// moving, and must take what the head has stored.
bool may_begin_list(const Locked& at, const Pending& write) {
  if (!is_single(at.id)) return admit_mark(at, write);
  return write.origin != Origin::kClient || at.replica.has_room_on_record(at);
}

// The longer list is stored before the shorter one goes, so a crash loses no mark.
bool append(const Locked& at, const PrefixMark& mark, const Pending& write) {
  std::string& open = at.partition.repair.open_list;
  const store::Object shorter = open_list(at);
  const Version version = std::max(write.op.version, shorter ? shorter.version() : 0);
  const uint32_t position = position_of(hash_bytes(wire::encode(mark), version));
  const std::string key =
      (shorter ? open : std::string(kMarkListTag) + wire::encode(hash_at(at.id, position))) +
      wire::encode(mark);
  if (!(shorter || may_begin_list(at, write)) || !at.shard.remove(Key(key), version, 0)) {
    review_record(at);
    return false;
  }
  if (shorter) at.shard.erase(shorter);
  open = key;
  return true;
}

// A writer's part or a reservation uses the name again. The remove of a key that is not here is
// meant for the absent item, all of which goes with any one of its keys. A receipt for an item that
// is not here says that a standby has taken its place, and does not last.
std::optional<PrefixMark> mark_for(const Locked& at, const Pending& write, Term term) {
  const std::string_view key = write.op.key;
  const std::optional<wire::PartKey> part = wire::PartKey::parse(key);
  const std::optional<wire::ItemKey> item = wire::ItemKey::parse(key);
  const bool is_named = part || (item && item->seal);
  if (write.op.kind == Kind::kRemove)
    return is_named && !at.shard.find(write.key()) ? mark_of_item(key, term) : std::nullopt;
  if (part ? !part->addition : wire::ReservationKey::parse(key).has_value())
    return mark_of_item(key, term);
  if (item && !is_named && write.op.retention.reads > 0 && !at.shard.find(write.key()))
    return PrefixMark::of(key, term);
  return std::nullopt;
}

// What is absent has no version from `absent_before` on, and the item that is put now has no other.
std::optional<PrefixMark> name_to_record(const Locked& at, const Pending& write) {
  const Term term = at.role().absent_before;
  if (term == 0 || (write.origin != Origin::kClient && write.origin != Origin::kChain) ||
      write.op.version < first_version(term))
    return std::nullopt;
  const std::optional<PrefixMark> mark = mark_for(at, write, term);
  if (!mark) return std::nullopt;
  const bool is_known =
      at.partition.repair.open_list.find(wire::encode(*mark)) != std::string::npos;
  return is_known ? std::nullopt : mark;
}

}  // namespace

bool is_for_the_list(const Locked& at, const Pending& remove) {
  if (remove.op.id == 0 || (remove.origin != Origin::kClient && remove.origin != Origin::kChain))
    return false;
  const std::optional<PrefixMark> mark = PrefixMark::in(remove.op.key);
  return mark && mark->keyed && mark->version() <= remove.op.version && at.role().keeps_a_record();
}

bool add_to_list(const Locked& at, const Pending& remove) {
  return append(at, *PrefixMark::in(remove.op.key), remove);
}

bool record_name(const Locked& at, const Pending& write) {
  const std::optional<PrefixMark> mark = name_to_record(at, write);
  return !mark || append(at, *mark, write);
}

void review_record(const Locked& at) {
  const Role& role = at.role();
  if (role.absent_before == 0 || role.incomplete() || role.next ||
      at.replica.has_room_on_record(at))
    return;
  LH_PROBE("single.record_full");
  at.partition.repair.no_room = true;
  at.needs_tending();
}

bool is_on_record(const Locked& at, store::Object tombstone) {
  return at.shard.keeps_older_tombstone(Key(tombstone.key()), /*was_stored=*/false);
}

}  // namespace leasehold::replication
