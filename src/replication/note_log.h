// Keeps the notes of continuity.h in the segment, so that the node's next process has them too.
//
// Invariant: what follows a partition's last opening is all that has been noted for it since, for
// as long as it is open. A log that runs out of room is emptied, and so has no opening left.
#pragma once

#include <bitset>
#include <map>
#include <variant>
#include <vector>

#include "store/store.h"
#include "wire/prefix_mark.h"

namespace leasehold::replication {

class NoteLog {
 public:
  using Note = std::variant<uint64_t, wire::PrefixMark>;  // As in KeyNotes.

  explicit NoteLog(store::Store& store) : memory_(store.memory()), end_(store.state().note_log) {}

  // For each partition that was opened, what followed. Empty if the log fails its check.
  std::map<PartitionId, std::vector<Note>> recover();
  void open(PartitionId id);  // Call it before the partition's first note.
  void add(PartitionId id, const Note& note);
  // The log is not told. It is NodeState that says whose notes count.
  void close(PartitionId id);

 private:
  enum Kind : uint8_t { kOpening, kHash, kPrefix, kKeyedPrefix };
  struct Entry {
    uint64_t hash = 0;
    Term term = 0;
    uint16_t size : 14 = 0;
    uint16_t kind : 2 = kOpening;
    PartitionId partition = 0;
  };
  static_assert(sizeof(Entry) == 16);
  static constexpr uint64_t kCapacity = segment::kNoteLogRoom / sizeof(Entry);

  uint64_t offset_of(uint64_t index) const;
  void append(const Entry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  segment::Memory& memory_;
  std::atomic<store::LogEnd>& end_;
  Mutex mutex_;
  std::bitset<kAllPartitions> open_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::replication
