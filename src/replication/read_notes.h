// The reads that a joiner has heard of before it has their value. Were the copies before it lost,
// the value would come from an old copy, with that copy's tally. A note is a tombstone, so a count
// needs no room for the value, and it lasts and travels as the other tombstones do.
//
// Invariant: a value that repair brings gets every read that its key's notes have and its tally
// lacks. No checkpoint drops a note.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

struct ReadNote {
  // Nothing for any other key.
  static std::optional<ReadNote> in(std::string_view key);
  std::string key() const;

  uint64_t hash = 0;  // Of the value's key. The tombstone has the version of the count.
  Version value = 0;
  uint64_t count = 0;
  LH_FIELDS(m.hash, m.value, m.count)
};

// For a count whose value this copy lacks. False if notes cannot stand for its tally.
bool note_reads(const Locked& at, const Pending& count);
// For a value that a fill or a restore brings.
void add_noted_reads(const Locked& at, Pending& put);
// For any remove. If it is a note that a merge has brought after its value, this adds the read.
void add_late_read(const Locked& at, const Pending& remove);

}  // namespace leasehold::replication
