#include "store/mender.h"

#include <spdlog/spdlog.h>

namespace leasehold::store {
namespace {

// The shard is locked meanwhile. It is enough for every bit of a value of about 128 MiB.
constexpr uint64_t kMostBytesSummed = 512 * kMiB;

struct Bit {
  std::byte* byte;
  int number;

  void flip() const { *byte ^= std::byte{1} << number; }
};

// The slot's fields come first, since they say where the record is.
std::array<std::span<std::byte>, 5> sealed_parts(const Table& table, Object entry,
                                                 uint64_t record_size) {
  auto* slot = reinterpret_cast<std::byte*>(&entry.slot());
  return {std::span(slot + offsetof(Slot, record), slot + offsetof(Slot, lease)),
          std::span(slot + offsetof(Slot, size_low), slot + offsetof(Slot, queued)),
          std::span(slot + offsetof(Slot, queued) + sizeof(Slot::queued), slot + sizeof(Slot)),
          std::as_writable_bytes(std::span(&table.seal_copy(entry.id()), 1)),
          std::span(entry.record(), record_size)};
}

}  // namespace

void Mender::mend_or_exit(Object entry) {
  const uint64_t offset = table_.stamp_offset(entry.id());
  if (!table_.intact(entry) && !mend(entry)) {
    table_.note_damage();  // The slot may have come to look free.
    exit_for_damage("the key or metadata of the object at offset", offset);
  }
  if (!entry.slot().lease.intact()) exit_for_damage("the lease of the object at offset", offset);
}

bool Mender::mend(Object entry) {
  const uint64_t record_size = table_.apparent_record_size(entry);
  uint64_t tries = std::max<uint64_t>(kMostBytesSummed / (record_size + 1), 8 * sizeof(Slot));
  std::vector<Bit> cures;
  for (const std::span<std::byte> part : sealed_parts(table_, entry, record_size)) {
    for (uint64_t i = 0; i < 8 * part.size() && tries > 0; ++i, --tries) {
      const Bit bit{&part[i / 8], static_cast<int>(i % 8)};
      bit.flip();
      if (table_.intact(entry)) cures.push_back(bit);
      bit.flip();
    }
  }
  // The seal adds up two sums, so a bit near the end of one may stand for a bit of the other.
  if (cures.size() > 1) {
    std::erase_if(cures, [&](const Bit& bit) {
      bit.flip();
      const bool agrees = is_indexed_(entry) && matches_bytes(entry);
      bit.flip();
      return !agrees;
    });
  }
  if (cures.size() != 1) return false;
  cures[0].flip();
  spdlog::warn("a bit of the record of '{}' had flipped in memory, and is mended",
               printable(entry.key()));
  return true;
}

bool Mender::matches_bytes(Object entry) const {
  if (!entry.holds_bytes()) return true;
  Chunker chunker;
  uint64_t left = entry.size();
  for (const PackedExtent& packed : entry.extents()) {
    const Extent extent = packed.unpack(table_.arena_offset());
    const Bytes part(table_.base() + extent.offset, std::min(extent.length, left));
    chunker.add(part);
    left -= part.size();
  }
  return std::ranges::equal(chunker.checksums(), entry.checksums());
}

}  // namespace leasehold::store
