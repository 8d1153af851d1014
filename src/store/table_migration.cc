// Brings an earlier table to this format, in place. Format 2 changed a slot's last 8 bytes, and
// format 3 added the kind and the copies of the seals.
//
// Invariant: each slot changes in one store, and shows its own format, since no state of format 1
// has kSealedBit. So a start that is killed here leaves the next one to carry on.
#include <cstring>

#include "base/error.h"
#include "store/table.h"

namespace leasehold::store {
namespace {

constexpr uint32_t kTableFormat = 3;
constexpr size_t kTailOffset = 56;

struct TailOfFormat1 {
  uint16_t key_size;
  uint16_t check;  // The low half of Object::fixed_crc().
  uint8_t size_high;
  State state;
  uint8_t flags;
  uint8_t place : 3;
  uint8_t heat : 2;
};
static_assert(kTailOffset + sizeof(TailOfFormat1) == sizeof(Slot));

}  // namespace

Result<> Table::migrate() {
  const uint32_t format = state_.table_format;
  if (format == kTableFormat) return {};
  if (format != 0 && format != 2) {
    return fail(Errc::kInvalidArgument, "a table has format {}, and this version reads up to {}",
                format, kTableFormat);
  }
  for (uint32_t id = 0; id < slots_used(); ++id) {
    if (format == 0 && (at(id).seal() & kSealedBit) == 0 && !migrate_slot(id))
      return invalid_slot(id);
    const Object object = at(id);
    const bool lacks_kind =
        object.state() != State::kFree && object.kind() == KeyKind::kValue && within_bounds(object);
    const uint32_t seal = object.seal() ^ (lacks_kind ? seal_of(kind_of(object.key())) : 0);
    object.set_seals(seal, seal);
  }
  state_.table_format = kTableFormat;
  return {};
}

bool Table::migrate_slot(uint32_t id) {
  Slot& stored = slots_[id];
  std::byte* tail = reinterpret_cast<std::byte*>(&stored) + kTailOffset;
  TailOfFormat1 old{};
  std::memcpy(&old, tail, sizeof old);

  Slot slot{.record = stored.record, .version = stored.version, .size_low = stored.size_low};
  std::atomic<uint32_t> seal_copy{0};
  const Object object(id, &slot, &seal_copy, heap_);
  if (old.state != State::kFree) {
    slot.key_size = old.key_size;
    slot.flags = old.flags;
    slot.size_high = old.size_high;
    slot.place = old.place;
    slot.heat = old.heat;
    if (old.state > State::kTombstone || slot.key_size != old.key_size || slot.flags != old.flags ||
        !within_bounds(object) || static_cast<uint16_t>(object.fixed_crc()) != old.check) {
      return false;
    }
  }
  object.set_state(old.state);
  object.confirm();

  uint64_t word = 0;
  std::memcpy(&word, reinterpret_cast<const std::byte*>(&slot) + kTailOffset, sizeof word);
  std::atomic_ref(*reinterpret_cast<uint64_t*>(tail)).store(word, std::memory_order_release);
  return true;
}

}  // namespace leasehold::store
