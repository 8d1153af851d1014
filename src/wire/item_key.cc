#include "wire/item_key.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "base/key_kind.h"
#include "base/partition_tag.h"

namespace leasehold::wire {
namespace {

static_assert(kItemTagSize == kPartitionTagSize);
constexpr size_t kItemTail = kItemTagSize + kItemDigits;
constexpr size_t kPartDigits = 16 + 4 + 2 + 2;
constexpr size_t kReservationDigits = 16 + 16 + 16;
constexpr std::string_view kSealFormat = "FF";
constexpr uint32_t kStrongHashFlag = 0x8000;
constexpr uint32_t kReadersFlag = 0x4000;
constexpr uint32_t kCountedFlag = 0x2000;

void append_hex(std::string& out, uint64_t value, int digits) {
  while (digits-- > 0) out += "0123456789abcdef"[value >> (4 * digits) & 15];
}

uint64_t read_hex(std::string_view digits) {
  uint64_t value = 0;
  std::from_chars(digits.begin(), digits.end(), value, 16);
  return value;
}

// All must be digits. It has no branch for those of a random id to mislead.
uint64_t read_checked_hex(std::string_view digits) {
  uint64_t value = 0;
  for (const uint8_t digit : digits) value = value << 4 | ((digit & 15) + 9 * (digit >> 6));
  return value;
}

PartitionId partition_of_item(std::string_view queue, std::string_view item, bool single) {
  return hash_bytes(item, hash_bytes(queue)) % kPartitions + (single ? kPartitions : 0);
}

// The key must be long enough to have a tag.
bool has_single_tag(std::string_view key, std::string_view queue) {
  return key[queue.size() + kItemInfix.size() + 1] == '~';
}

PartitionId partition_of(const PartKey& part) {
  return part.marked ? part.marked->partition
                     : partition_of_item(part.queue, part.item, part.single);
}

// Takes the digits off the text.
uint64_t take_hex(std::string_view& text, size_t digits) {
  const uint64_t value = read_hex(text.substr(0, digits));
  text.remove_prefix(std::min(digits, text.size()));
  return value;
}

// Leaves the names of the item and the part. False if the fields are malformed.
bool take_readers(std::string_view& text, PartKey& part) {
  const size_t size = take_hex(text, 2);
  Addition& addition = part.addition;
  addition.kind = static_cast<Addition::Kind>(take_hex(text, 1));
  if (size == 0) {
    const auto reader = static_cast<uint8_t>(take_hex(text, 2));
    const AssemblyId item{static_cast<PartitionId>(take_hex(text, 4)), part.step};
    part = PartKey::end_mark(part.queue, item, addition.kind, reader);
    return text.empty() && item.partition < kAllPartitions && reader < kMaxReaders &&
           (addition.kind == Addition::Kind::kDone || addition.kind == Addition::Kind::kDropped);
  }
  if (addition) {
    addition.reader = take_hex(text, 2);
    for (uint64_t* field : {&addition.ticket, &addition.claim, &addition.id})
      *field = take_hex(text, 16);
  }
  if (size >= text.size()) return false;
  part.readers = text.substr(0, size);
  text.remove_prefix(size);
  return addition.kind <= Addition::Kind::kDropped && addition.reader < kMaxReaders &&
         addition.reader <= std::ranges::count(part.readers, ',');
}

void append_readers(std::string& key, const PartKey& part) {
  const Addition& addition = part.addition;
  append_hex(key, part.readers.size(), 2);
  append_hex(key, static_cast<uint8_t>(addition.kind), 1);
  if (addition) append_hex(key, addition.reader, 2);
  if (part.marked) return append_hex(key, part.marked->partition, 4);
  if (addition) {
    for (const uint64_t field : {addition.ticket, addition.claim, addition.id})
      append_hex(key, field, 16);
  }
  key.append(part.readers);
}

std::string as_seal(const ItemKey& item, PartitionId partition) {
  std::string key = item.in(partition, Hashing::kByGroup);
  std::ranges::copy(kSealFormat, key.end() - kSealFormat.size());
  return key;
}

}  // namespace

Result<> check_queue_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxQueueName) {
    return fail(Errc::kInvalidArgument, "a queue's name has 1 to {} bytes, not {}", kMaxQueueName,
                name.size());
  }
  if (name.find('{') == std::string_view::npos && name.front() != '\xff' &&
      queue_prefix(name).find(kItemInfix) == name.size())
    return {};
  return fail(Errc::kInvalidArgument,
              "a queue's name cannot contain '{{' or '/~queue', or begin with byte 0xff");
}

std::string queue_prefix(std::string_view name) { return std::string(name).append(kItemInfix); }

std::optional<ItemKey> ItemKey::parse(std::string_view key) {
  const std::string_view queue = queue_of(key);
  if (queue.empty()) return std::nullopt;
  const std::string_view fields = key.substr(key.size() - kItemDigits);
  return ItemKey{.queue = queue,
                 .step = read_checked_hex(fields.substr(0, 16)),
                 .id = read_checked_hex(fields.substr(16, 16)),
                 .format = static_cast<uint8_t>(read_checked_hex(fields.substr(32))),
                 .standby = key.size() != queue.size() + kItemInfix.size() + kItemTail,
                 .seal = key.ends_with(kSealFormat)};
}

std::string ItemKey::in(PartitionId partition, Hashing hashing) const {
  std::string key;
  key.reserve(queue.size() + kItemInfix.size() + kItemTail);
  key.append(queue).append(kItemInfix).append(kItemTagSize, ' ');
  append_hex(key, step, 16);
  append_hex(key, id, 16);
  append_hex(key, format, 2);
  tag_for_partition(key, key.size() - kItemTail, partition, hashing);
  return key;
}

AssemblyId AssemblyId::of(std::string_view queue, std::string_view item, bool single) {
  return {partition_of_item(queue, item, single), strong_hash(item, hash_bytes(queue))};
}

std::optional<PartKey> PartKey::parse(std::string_view key) {
  if (!key.ends_with('~')) return std::nullopt;
  const std::string_view queue = key.substr(0, key.find(kItemInfix));
  const size_t names_at = queue.size() + kItemInfix.size() + kItemTagSize + kPartDigits;
  if (key.size() <= names_at || queue.empty() || queue.size() > kMaxQueueName ||
      queue.find('{') != std::string_view::npos || queue.front() == '\xff')
    return std::nullopt;
  const std::string_view fields = key.substr(names_at - kPartDigits, kPartDigits);
  std::string_view names = key.substr(names_at, key.size() - names_at - 1);
  const auto parts = static_cast<uint32_t>(read_hex(fields.substr(16, 4)));
  PartKey part{.queue = queue,
               .parts = parts & ~(kStrongHashFlag | kReadersFlag | kCountedFlag),
               .step = read_hex(fields.substr(0, 16)),
               .format = static_cast<uint8_t>(read_hex(fields.substr(20, 2))),
               .weak_hash = (parts & kStrongHashFlag) == 0,
               .single = has_single_tag(key, queue),
               .counted = (parts & kCountedFlag) != 0};
  const bool has_readers = (parts & kReadersFlag) != 0;
  if (part.counted && !has_readers) return std::nullopt;
  if (has_readers && (part.weak_hash || !take_readers(names, part))) return std::nullopt;
  part.item = names.substr(0, read_hex(fields.substr(22)));
  part.name = names.substr(part.item.size());
  const bool placed = std::ranges::equal(
      group_tag_of(partition_of(part)), key.substr(queue.size() + kItemInfix.size(), kItemTagSize));
  if (!placed || (part.parts == 0 && !has_readers) || part.parts > kMaxParts) return std::nullopt;
  return part;
}

PartKey PartKey::end_mark(std::string_view queue, AssemblyId item, Addition::Kind kind,
                          uint8_t reader) {
  return {.queue = queue,
          .parts = 1,
          .addition = {.kind = kind, .reader = reader, .id = reader + 1U},
          .marked = item};
}

std::string PartKey::text() const {
  const PartitionTag& tag = group_tag_of(partition_of(*this));
  std::string key = queue_prefix(queue).append(tag.begin(), tag.end());
  append_hex(key, marked ? marked->hash : step, 16);
  const uint32_t flags = (weak_hash ? 0 : kStrongHashFlag) | (has_readers() ? kReadersFlag : 0) |
                         (counted ? kCountedFlag : 0);
  append_hex(key, parts | flags, 4);
  append_hex(key, format, 2);
  append_hex(key, item.size(), 2);
  if (has_readers()) append_readers(key, *this);
  key.append(item).append(name).push_back('~');
  return key;
}

AssemblyId PartKey::assembly() const {
  if (marked) return *marked;
  return weak_hash ? AssemblyId{partition_of_item(queue, item, single), hash_bytes(item)}
                   : AssemblyId::of(queue, item, single);
}

std::optional<ReservationKey> ReservationKey::parse(std::string_view key) {
  if (!key.ends_with('^')) return std::nullopt;
  const std::string_view queue = key.substr(0, key.find(kItemInfix));
  const size_t name_at = queue.size() + kItemInfix.size() + kItemTagSize + kReservationDigits;
  if (key.size() <= name_at + 1 || !check_queue_name(queue).ok()) return std::nullopt;
  const std::string_view fields = key.substr(name_at - kReservationDigits, kReservationDigits);
  const ReservationKey parsed{queue,
                              key.substr(name_at, key.size() - name_at - 1),
                              read_hex(fields.substr(0, 16)),
                              read_hex(fields.substr(16, 16)),
                              read_hex(fields.substr(32)),
                              has_single_tag(key, queue)};
  if (parsed.id == 0 || parsed.size > kMaxReservedSize || parsed.text() != key) return std::nullopt;
  return parsed;
}

std::string ReservationKey::text() const {
  const PartitionTag& tag = group_tag_of(partition_of_item(queue, item, single));
  std::string key = queue_prefix(queue).append(tag.begin(), tag.end());
  for (const uint64_t number : {step, size, id}) append_hex(key, number, 16);
  key.append(item).push_back('^');
  return key;
}

PartitionId partition_of_line(std::string_view queue) {
  return partition_of_item(queue, "", false);
}

std::string seal_key(std::string_view queue, AssemblyId id) {
  return as_seal({.queue = queue, .id = id.hash}, id.partition);
}

std::string ticket_key(std::string_view queue, std::string_view reader, AssemblyId id,
                       uint64_t round) {
  return as_seal({lane_name(queue, reader), round, id.hash}, id.partition);
}

bool is_ticket(std::string_view key) {
  if (!key.ends_with(kSealFormat)) return false;
  const std::optional<ReaderName> name = ReaderName::parse(queue_of(key));
  return name && name->is_lane();
}

bool is_end_mark(std::string_view key) {
  const std::optional<PartKey> part = PartKey::parse(key);
  return part && part->name.empty() && part->addition.kind >= Addition::Kind::kDone;
}

bool is_seal(std::string_view key) { return key.ends_with(kSealFormat) && !queue_of(key).empty(); }

std::string standby_key(std::string_view item_key, PartitionId partition, Hashing hashing) {
  const size_t tag_at = item_key.size() - kItemTail;
  std::string key(item_key);
  key.insert(tag_at, kItemTagSize, ' ');
  tag_for_partition(key, tag_at, partition, hashing);
  return key;
}

std::string item_key_of(std::string_view standby_key) {
  return std::string(standby_key)
      .erase(standby_key.size() - kItemTail - kItemTagSize, kItemTagSize);
}

}  // namespace leasehold::wire
