#include "replication/note_log.h"

#include "base/checksum.h"

namespace leasehold::replication {

uint64_t NoteLog::offset_of(uint64_t index) const {
  return memory_.geometry().note_log_offset(index * sizeof(Entry));
}

auto NoteLog::recover() -> std::map<PartitionId, std::vector<Note>> {
  const Lock lock(mutex_);
  const store::LogEnd end = end_;
  std::map<PartitionId, std::vector<Note>> notes;
  uint32_t check = 0;
  for (uint64_t i = 0; i < std::min<uint64_t>(end.entries, kCapacity); ++i) {
    // A damaged count must not lead into a hole.
    if (offset_of(i) % kPageSize == 0 && !memory_.reserve(offset_of(i), kPageSize)) return {};
    const Entry& entry = *memory_.at<Entry>(offset_of(i));
    check = crc32c(std::as_bytes(std::span(&entry, 1)), check);
    std::vector<Note>& own = notes[entry.partition % kAllPartitions];
    if (entry.kind == Kind::kOpening) {
      own.clear();
    } else if (entry.kind == Kind::kHash) {
      own.emplace_back(entry.hash);
    } else {
      own.emplace_back(
          wire::PrefixMark{entry.hash, entry.size, entry.term, entry.kind == Kind::kKeyedPrefix});
    }
  }
  if (check != end.check) return {};
  for (const auto& [id, own] : notes) open_.set(id);
  return notes;
}

void NoteLog::add(PartitionId id, const Note& note) {
  const Lock lock(mutex_);
  if (!open_[id]) return;
  if (const auto* prefix = std::get_if<wire::PrefixMark>(&note)) {
    // Any size above a key's covers nothing.
    append({prefix->hash, prefix->term,
            static_cast<uint16_t>(std::min<size_t>(prefix->size, kMaxKeySize + 1)),
            prefix->keyed ? Kind::kKeyedPrefix : Kind::kPrefix, id});
  } else {
    append({.hash = std::get<uint64_t>(note), .kind = Kind::kHash, .partition = id});
  }
}

void NoteLog::open(PartitionId id) {
  const Lock lock(mutex_);
  if (open_.none()) end_ = store::LogEnd{};
  open_.set(id);
  append({.partition = id});
}

void NoteLog::close(PartitionId id) {
  const Lock lock(mutex_);
  open_.reset(id);
}

void NoteLog::append(const Entry& entry) {
  const store::LogEnd end = end_;
  const uint64_t offset = offset_of(end.entries);
  if (end.entries >= kCapacity ||
      (offset % kPageSize == 0 && !memory_.reserve(offset, kPageSize))) {
    open_.reset();
    end_ = store::LogEnd{};
    return;
  }
  *memory_.at<Entry>(offset) = entry;
  end_ = store::LogEnd{end.entries + 1, crc32c(std::as_bytes(std::span(&entry, 1)), end.check)};
}

}  // namespace leasehold::replication
