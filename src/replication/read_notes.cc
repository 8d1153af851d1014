#include "replication/read_notes.h"

#include <absl/container/flat_hash_set.h>

#include "base/probe.h"
#include "replication/tallies.h"

namespace leasehold::replication {
namespace {

using store::Object;

// With an old copy's list, they must fit in one tally.
constexpr size_t kMostNoted = Tally::kMostListed / 2;

// A key's notes have its hash, and so its position.
std::vector<Object> entries_beside(const Locked& at, uint64_t hash) {
  std::vector<Object> entries;
  at.shard.scan(at.id, position_of(hash), 1, entries);
  return entries;
}

std::vector<AddedCount> noted_reads(const Locked& at, uint64_t hash, Version value) {
  std::vector<AddedCount> reads;
  if (at.shard.tombstones() == 0) return reads;
  for (const Object entry : entries_beside(at, hash)) {
    const std::optional<ReadNote> note = ReadNote::in(entry.key());
    if (note && note->hash == hash && note->value == value)
      reads.push_back({note->count, entry.version()});
  }
  return reads;
}

// Its lease may be among the ended ones already, so that number is only raised to the reads.
void add_read(Tally& tally, uint32_t reads, AddedCount read) {
  if (tally.known >= reads || tally.has(read.id, read.version - 1).value_or(true)) return;
  LH_PROBE("counts.noted_read_added");
  tally.latest.push_back(read);
  ++tally.known;
  ++tally.verified;
  tally.ended = std::max(tally.ended, tally.verified);
  tally.callers = std::max(tally.callers, tally.verified);
}

}  // namespace

std::optional<ReadNote> ReadNote::in(std::string_view key) {
  ReadNote note;
  if (!is_note_key(key) || !wire::decode(key.substr(kNoteTag.size()), note)) return std::nullopt;
  return note;
}

std::string ReadNote::key() const { return std::string(kNoteTag) + wire::encode(*this); }

// A lease that was spent may be taken back, which a note cannot say.
bool note_reads(const Locked& at, const Pending& count) {
  const Tally& tally = count.op.tally;
  if (!at.shard.keeps_tombstones(at.id) || tally.spent > 0 || tally.verified > kMostNoted ||
      tally.known != tally.verified)
    return false;
  absl::flat_hash_set<uint64_t> noted;
  for (const AddedCount read : noted_reads(at, count.hash, count.op.counting.of))
    noted.insert(read.id);
  for (const AddedCount read : tally.latest) {
    if (!read.is_unheard_read() || noted.contains(read.id)) continue;
    const std::string key = ReadNote{count.hash, count.op.counting.of, read.id}.key();
    if (!at.replica.has_room_for_miss(at) || !at.shard.remove({key, count.hash}, read.version, 0))
      return false;
    LH_PROBE("counts.read_noted");
  }
  return true;
}

// A fill has all but the counts of this term that have passed it. This copy has those in notes, or
// with the value if it held that already.
void add_noted_reads(const Locked& at, Pending& put) {
  Operation& op = put.op;
  std::vector<AddedCount> reads = noted_reads(at, put.hash, op.version);
  if (put.origin == Origin::kFill) {
    const Object held = at.shard.find(put.key());
    if (at.shard.readable(held) && held.version() == op.version && held.counted()) {
      std::ranges::copy_if(tally_of(at, held).latest, std::back_inserter(reads),
                           &AddedCount::is_unheard_read);
    }
    std::erase_if(reads, [&](AddedCount read) { return read.version < first_version(op.term); });
  }
  std::ranges::sort(reads, {}, [](AddedCount read) { return Version{read.version}; });
  for (const AddedCount read : reads) add_read(op.tally, op.retention.reads, read);
}

void add_late_read(const Locked& at, const Pending& remove) {
  const std::optional<ReadNote> note = ReadNote::in(remove.op.key);
  if (!note) return;
  for (const Object entry : entries_beside(at, note->hash)) {
    if (!at.shard.readable(entry) || entry.version() != note->value || !entry.counted()) continue;
    Tally tally = tally_of(at, entry);
    add_read(tally, entry.terms().reads, {note->count, remove.op.version});
    store_tally(at, entry, tally, {});
  }
}

}  // namespace leasehold::replication
