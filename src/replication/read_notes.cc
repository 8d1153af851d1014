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
  std::string_view padding;
  LH_FIELDS(m.hash, m.version, m.name, m.key, m.padding)
};

// It may be longer than any client's key, but must not be taken for a page.
std::string key_of(ReadNote note) {
  std::string text = std::string(kNoteTag) + wire::encode(note);
  if (!is_page_key(text)) return text;
  note.padding = " ";
  return std::string(kNoteTag) + wire::encode(note);
}

}  // namespace

void write_read_note(const Locked& at, const Key& key, Version version, wire::Reading name) {
  if (!at.partition.ready || !at.replica.has_room_for_miss(at)) return;
  const std::string text = key_of({key.hash, version, name, key.text});
  if (!at.shard.table().has_room(store::Need::kNewKey, text.size())) return;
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
