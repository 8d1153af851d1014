#include "replication/read_notes.h"

#include "base/probe.h"

namespace leasehold::replication {
namespace {

constexpr Version kVersionOfANote = 1;  // Below any write's, so that it stands for none.

// It follows kNoteTag.
struct ReadNote {
  uint64_t hash = 0;
  Version version = 0;
  wire::Reading name;
  std::string_view key;
  LH_FIELDS(m.hash, m.version, m.name, m.key)
};

}  // namespace

void write_read_note(const Locked& at, const Key& key, Version version, wire::Reading name) {
  if (!at.role().incomplete() || !at.partition.ready) return;
  const std::string text =
      std::string(kNoteTag) + wire::encode(ReadNote{key.hash, version, name, key.text});
  if (text.size() > kMaxKeySize || !at.replica.has_room_for_miss(at) ||
      !at.shard.table().has_room(store::Need::kNewKey, text.size()))
    return;
  LH_PROBE("counts.read_noted");
  at.shard.remove(Key(text), kVersionOfANote, 0);
}

void recover_read_notes(const store::Shard& shard, TakeNote take) {
  if (shard.tombstones() == 0) return;
  for (uint32_t id = 0; id < shard.table().slots_used(); ++id) {
    const store::Object entry = shard.table().at(id);
    if (entry.state() != store::State::kTombstone || !is_note_key(entry.key())) continue;
    ReadNote note;
    if (wire::decode(entry.key().substr(kNoteTag.size()), note) && hash_key(note.key) == note.hash)
      take(Key(note.key, note.hash), note.version, note.name);
  }
}

}  // namespace leasehold::replication
