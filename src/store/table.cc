#include "store/table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kSlotStep = 256;
constexpr uint64_t kSlotsThatComeBack = 4;  // Of those for overwrites. Readers never hold these.
// A page lists 64 values, and a partition's last page fewer. So does one among many tombstones.
constexpr uint64_t kSlotsPerPage = 60;
constexpr uint64_t kLastPages = kPartitions / kShards;

// In the smallest tables, the last pages must make do with the slots of the tombstones they
// replace.
uint64_t slots_for_pages(const segment::Geometry& geometry) {
  return geometry.slots / kSlotsPerPage + std::min(kLastPages, geometry.slots / 32);
}

uint64_t heap_for_pages(const segment::Geometry& geometry) {
  return std::min((geometry.slots / kSlotsPerPage + 2 * kLastPages) * kPageKeySize,
                  geometry.heap_bytes / 4);
}

void clear(Ledger& ledger, uint32_t capacity) {
  ledger = {.capacity = capacity};
  std::fill_n(&ledger.at(0), capacity, AddedCount{});
}

}  // namespace

Table::Table(segment::Memory& memory, uint32_t shard)
    : memory_(memory),
      shard_(shard),
      state_(memory.at<NodeState>(segment::kStateOffset)->shards[shard]),
      slots_offset_(memory.geometry().slots_offset(shard)),
      heap_offset_(memory.geometry().heap_offset(shard)),
      arena_offset_(memory.geometry().arena_offset()),
      slots_(memory.at<Slot>(slots_offset_)),
      seals_(memory.at<std::atomic<uint32_t>>(memory.geometry().seals_offset(shard))),
      heap_(memory.base() + heap_offset_),
      records_(memory, shard, heap_for_pages(memory.geometry())) {}

bool Table::has_room(Need need, uint64_t record, uint64_t freed_slots) const {
  if (need == Need::kUrgent) return true;
  const uint64_t of_overwrites = need == Need::kNewKey ? 0
                                 : need == Need::kBesideReaders
                                     ? kSlotsForOverwrites - kSlotsThatComeBack
                                     : kSlotsForOverwrites;
  const uint64_t of_markers = std::min({markers_, kSlotsForMarkers, of_overwrites});
  const uint64_t of_reserve = need == Need::kBesideReaders ? kSlotsForOverwrites * kPageKeySize : 0;
  const TableRoom room = room_for_new_keys();
  return room.slots + static_cast<int64_t>(freed_slots + of_overwrites - of_markers) > 0 &&
         room.record_bytes >= static_cast<int64_t>(record - of_reserve);
}

std::optional<uint64_t> Table::allocate_record(Need need, uint64_t record) {
  return records_.allocate(record, need == Need::kUrgent || need == Need::kBesideReaders);
}

bool Table::has_hole(Need need, uint64_t record) {
  const std::optional<uint64_t> offset = allocate_record(need, record);
  if (offset) records_.free({*offset, record});
  return offset.has_value();
}

uint64_t Table::slots_for_new_keys() const {
  const uint64_t for_pages = keeps_room_for_pages_ ? slots_for_pages(geometry()) : 0;
  return geometry().slots - for_pages - kSlotsForOverwrites;
}

double Table::share_of(TableRoom entries) const {
  return std::max(
      static_cast<double>(entries.slots) / static_cast<double>(slots_for_new_keys()),
      static_cast<double>(entries.record_bytes) / static_cast<double>(records_.reserve_start()));
}

double Table::share_of(uint64_t entries) const {
  const uint64_t record = record_bytes() / std::max(slots_taken_, 1U);
  return share_of({static_cast<int64_t>(entries), static_cast<int64_t>(entries * record)});
}

// Pages and markers that are stored have used their share of the reserve.
TableRoom Table::room_for_new_keys() const {
  const uint64_t for_pages = keeps_room_for_pages_ ? slots_for_pages(geometry()) : 0;
  const uint64_t in_reserve = std::min(for_pages, pages_) + std::min(kSlotsForMarkers, markers_);
  return {static_cast<int64_t>(slots_for_new_keys() + in_reserve - slots_taken_),
          static_cast<int64_t>(records_.reserve_start() + pages_ * kPageKeySize - record_bytes())};
}

Object Table::create(const Description& description, uint64_t size, std::span<const Extent> extents,
                     Need need) {
  if (!has_free_slot()) return {};
  if (first_free_ > slots_used() || !at(first_free_ - 1).is_vacant())
    exit_for_damage("the list of free slots of shard", shard_);
  const Object object = at(first_free_ - 1);
  Slot& slot = object.slot();
  slot.version = description.version;
  slot.size_low = static_cast<uint32_t>(size);
  slot.size_high = static_cast<uint8_t>(size >> 32);
  slot.key_size = static_cast<uint16_t>(description.key.size());
  slot.flags = description.flags;
  const std::optional<uint64_t> record =
      allocate_record(need, record_size(description, size, extents.size()));
  if (!record) return {};

  first_free_ = slot.links.next;
  ++slots_taken_;
  if (is_page_key(description.key)) ++pages_;
  if (is_marker_key(description.key)) ++markers_;
  slot.record = static_cast<uint32_t>(*record / 4);
  slot.links = {};
  slot.place = static_cast<uint8_t>(Place::kNowhere);
  slot.heat = std::min(description.heat, kMaxHeat);
  slot.pinned = 0;
  slot.old_mark = 0;
  std::memcpy(object.record(), description.key.data(), description.key.size());
  if (object.has(kHasTerms)) object.own_terms() = description.terms;
  LH_CHECK(description.checksums.size() == object.checksums().size());
  std::copy(description.checksums.begin(), description.checksums.end(), object.checksums().begin());
  auto* packed = reinterpret_cast<PackedExtent*>(object.record() + object.extents_at());
  for (const Extent& extent : extents) *packed++ = PackedExtent::pack(extent, arena_offset_);
  if (const uint32_t capacity = description.ledger_capacity()) {
    object.own_terms().has_ledger = 1;
    clear(object.ledger(), capacity);
  }
  if (description.tally != nullptr) object.write_tally(*description.tally);
  return object;
}

// The new record is made under a slot of its own, and takes effect in one store.
uint64_t Table::grow_ledger(Object object, size_t counts, bool must) {
  const uint32_t had = object.ledger_capacity();
  if (counts == 0 || counts < had || had > Tally::kMostListed) return 0;
  const auto capacity = static_cast<uint32_t>(std::min<size_t>(2 * counts, Tally::kMostListed + 1));
  const uint64_t size = object.ledger_at() + Ledger::size_for(capacity);
  const std::optional<uint64_t> record =
      must || had == 0 || record_bytes() + size <= records_.reserve_start() / 8 * 7
          ? records_.allocate(size, false)
          : std::nullopt;
  if (!record) return size;
  Slot& slot = object.slot();
  Slot spare{.record = static_cast<uint32_t>(*record / 4),
             .size_low = slot.size_low,
             .key_size = slot.key_size,
             .flags = slot.flags,
             .size_high = slot.size_high};
  const Object moved(object.id(), &spare, nullptr, heap_);
  std::memcpy(moved.record(), object.record(), object.ledger_at());
  moved.own_terms().has_ledger = 1;
  clear(moved.ledger(), capacity);
  moved.write_tally(object.tally());
  const Extent old{uint64_t{slot.record} * 4, object.record_size()};
  object.amend([&] { slot.record = spare.record; });
  records_.free(old);
  return 0;
}

void Table::destroy(Object object) {
  Slot& slot = object.slot();
  object.set_state(State::kFree);
  --slots_taken_;
  if (is_page_key(object.key())) --pages_;
  if (is_marker_key(object.key())) --markers_;
  records_.free({uint64_t{slot.record} * 4, object.record_size()});
  slot.links.next = std::exchange(first_free_, object.id() + 1);
}

bool Table::reserve_slots(uint32_t first, uint64_t count) {
  return memory_.reserve(stamp_offset(first), count * sizeof(Slot)) &&
         memory_.reserve(geometry().seals_offset(shard_) + first * segment::kSealSize,
                         count * segment::kSealSize);
}

bool Table::grow_slots() {
  const uint32_t used = slots_used();
  if (used + kSlotStep > memory_.geometry().slots || !reserve_slots(used, kSlotStep)) return false;
  for (uint32_t id = used + kSlotStep; id-- > used;) {
    at(id).set_state(State::kFree);
    slots_[id].links.next = std::exchange(first_free_, id + 1);
  }
  state_.slots_used = slots_used_ = used + kSlotStep;
  return true;
}

// Trusts nothing: each bound is checked before the bytes behind it are read.
bool Table::within_bounds(Object object) const {
  const Slot& slot = object.slot();
  if (object.state() > State::kTombstone || slot.key_size == 0) return false;
  uint64_t end = uint64_t{slot.record} * 4 + object.extents_at();
  uint64_t covered = 0;
  for (; covered < object.size(); end += sizeof(PackedExtent)) {
    if (end + sizeof(PackedExtent) > heap_used()) return false;
    const Extent extent = reinterpret_cast<PackedExtent*>(heap_ + end)->unpack(arena_offset_);
    if (extent.length == 0 || !geometry_.in_arena(extent.offset, extent.length)) {
      return false;
    }
    covered += extent.length;
  }
  return end + apparent_ledger_size(object, end) <= heap_used() &&
         covered == footprint(object.size());
}

// In one piece, its parts find the record's layout only once.
[[gnu::flatten]] bool Table::intact(Object object) const {
  return within_bounds(object) && object.matches_seal();
}

// It is past the heap's end if the ledger, which would be `at` there, cannot be one.
uint64_t Table::apparent_ledger_size(Object object, uint64_t at) const {
  if (at > heap_used() || !object.has_ledger()) return 0;
  const uint32_t capacity =
      at + sizeof(Ledger) <= heap_used() ? reinterpret_cast<Ledger*>(heap_ + at)->capacity : 0;
  return capacity == 0 || capacity > Tally::kMostListed + 1 ? heap_used()
                                                            : Ledger::size_for(capacity);
}

uint64_t Table::apparent_record_size(Object object) const {
  const uint64_t start = uint64_t{object.slot().record} * 4;
  uint64_t end = start + object.extents_at();
  if (end > heap_used()) return 0;
  for (uint64_t covered = 0; covered < object.size() && end + sizeof(PackedExtent) <= heap_used();
       end += sizeof(PackedExtent)) {
    covered += std::max(reinterpret_cast<PackedExtent*>(heap_ + end)->unpack(0).length, kGranule);
  }
  const uint64_t ledger = apparent_ledger_size(object, end);
  return std::min(end + (end + ledger <= heap_used() ? ledger : sizeof(Ledger)), heap_used()) -
         start;
}

void Table::note_damage() const {
  memory_.at<NodeState>(segment::kStateOffset)->set_damaged(shard_, true);
}

// The verdict comes first, or a kill in between would hide the loss.
void Table::drop_damaged(Object object) const {
  note_damage();
  spdlog::debug("the slot at offset {} is damaged, and is dropped", stamp_offset(object.id()));
  object.slot().stamp.fetch_add(1U << 30);  // It may be an earlier one, just below a reader's.
  object.set_state(State::kFree);
}

Error Table::invalid_slot(uint32_t id) const {
  return fail(Errc::kInvalidArgument, "the slot at offset {} is not valid", stamp_offset(id));
}

Result<> Table::check_marks() {
  const segment::Geometry& geometry = memory_.geometry();
  if (state_.slots_used > geometry.slots || state_.heap_used > geometry.heap_bytes ||
      state_.heap_used % 4 != 0) {
    return fail(Errc::kInvalidArgument, "a table is larger than its part of the file");
  }
  // A copied segment may have holes where the original had zeros.
  if ((slots_used() > 0 && !reserve_slots(0, slots_used())) ||
      (state_.heap_used > 0 && !memory_.reserve(heap_offset_, state_.heap_used))) {
    return fail(Errc::kFull, "its file system is full");
  }
  // A kill may leave free slots above the mark. An object there means that the mark has fallen.
  for (uint32_t id = slots_used(); id < geometry.slots; ++id) {
    if (!memory_.reserve(stamp_offset(id), sizeof(Slot)) || at(id).seal() == 0) break;
    if (at(id).seal() != seal_of(State::kFree)) return invalid_slot(id);
  }
  return {};
}

void Table::check_sum() {
  if (sum_ == nullptr) return;
  uint64_t total = 0;
  for (uint32_t id = 0; id < slots_used(); ++id) total += at(id).share_of_sum(at(id).seal());
  if (sum_->contradicts(total)) {
    spdlog::error("the segment is on a disk, and its shard {} lacks its last writes", shard_);
    note_damage();
  }
  sum_->restart(total);
}

Result<> Table::recover() {
  LH_TRY(check_marks());
  LH_TRY(migrate());
  check_sum();
  std::vector<std::pair<uint32_t, uint32_t>> records;  // (start, length), in units of 4 bytes.
  for (uint32_t id = slots_used(); id-- > 0;) {
    const Object object = at(id);
    if (object.seal_copy() == kAmending) seals_[id] = object.seal();
    if (object.state() != State::kFree && within_bounds(object) && object.check_seal()) {
      records.emplace_back(object.slot().record, object.record_size() / 4);
      if (object.kind() == KeyKind::kPage) ++pages_;
      if (is_marker_key(object.key())) ++markers_;
    } else {
      if (!object.is_vacant()) drop_damaged(object);
      object.slot().links.next = std::exchange(first_free_, id + 1);
    }
  }
  slots_taken_ = static_cast<uint32_t>(records.size());
  std::sort(records.begin(), records.end());
  uint64_t end = 0;
  for (const auto& [start, length] : records) {
    if (start < end) return fail(Errc::kInvalidArgument, "two objects share a record");
    records_.recover({uint64_t{start} * 4, uint64_t{length} * 4}, end * 4);
    end = uint64_t{start} + length;
  }
  records_.recover({state_.heap_used, 0}, end * 4);
  return {};
}

}  // namespace leasehold::store
