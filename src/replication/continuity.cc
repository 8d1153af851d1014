#include "replication/continuity.h"

namespace leasehold::replication {
namespace {

using store::Object;
using store::RecordKind;

constexpr uint64_t kLeastForNotes = 256 * kMiB;
constexpr uint64_t kMemoryPerByteOfNotes = 32;

bool is_intact(const Role& role) {
  return role.in_chain() && !role.joining() && !role.has_past_holders;
}

// Without a margin, the chain keeps no tombstones. A plain restore brings none.
bool may_continue(const Role& role) {
  const bool is_whole = role.holding == Holding::kLayer || role.holding >= Holding::kWholeCopy;
  const bool is_restored = role.duty != Duty::kNone && role.incomplete() && role.merging == 0;
  return is_whole && !is_restored && (role.may_fall_back || !role.has_past_holders);
}

// A joiner that has been filled answers for what earlier holders had too.
bool may_stand_in(const Role& role) {
  return role.since != 0 && role.has_past_holders && (!role.reads() || role.incomplete());
}

// Other copies' tombstones stand for the misses that they have been asked about. See misses.h. A
// page may list the value, and a miss would then wrongly rest on that page.
Version needs_no_tombstone_below(const Partition& partition) {
  const Continuity& continuity = partition.continuity;
  const Role& role = partition.role;
  return continuity.unbroken && continuity.was_intact && !continuity.sent_a_page &&
                 role.is_head() && !role.incomplete()
             ? continuity.missed_from
             : 0;
}

// Other copies may also be storing a page of another term, which ends their records. So may a head
// that a layer is being restored to.
bool leaves_entries(const Role& role) {
  return role.is_head() && (role.incomplete() ? role.stranded() : role.missed_writes());
}

RecordKind kind_to_save(const Continuity& continuity) {
  if (!continuity.has_record() || continuity.may_lack_an_entry) return RecordKind::kNone;
  if (continuity.stands_in)
    return continuity.has_notes ? RecordKind::kStandInWithNotes : RecordKind::kStandIn;
  return continuity.has_notes ? RecordKind::kWholeWithNotes : RecordKind::kWhole;
}

// One with notes counts only if the log still has them.
void restore_record(Continuity& continuity, RecordKind kind) {
  const bool notes = continuity.has_notes;
  continuity.unbroken = kind == (notes ? RecordKind::kWholeWithNotes : RecordKind::kWhole);
  continuity.stands_in = kind == (notes ? RecordKind::kStandInWithNotes : RecordKind::kStandIn);
}

void save(store::Shard& shard, store::NodeState& state, PartitionId id, Partition& partition) {
  Continuity& continuity = partition.continuity;
  continuity.may_lack_an_entry = !partition.pending.empty() &&
                                 (continuity.may_lack_an_entry || !leaves_entries(partition.role));
  state.set_record(id, kind_to_save(continuity));
  shard.evict_without_trace(id, needs_no_tombstone_below(partition));
}

void save(const Locked& at) { save(at.shard, at.replica.store().state(), at.id, at.partition); }

// A remove shows at once, whatever the next copy then says.
bool may_have_written(const Operation& op, Status status) {
  if (op.kind == Kind::kCheck || op.kind == Kind::kOffer || op.kind == Kind::kCount) return false;
  return op.kind == Kind::kRemove ? status != Status::kStale
                                  : took_effect(status) || status == Status::kUnsure;
}

void drop_notes(Replica& replica, KeyNotes& notes, PartitionId id, Continuity& continuity) {
  if (!std::exchange(continuity.has_notes, false)) return;
  const uint64_t before = notes.bytes();
  notes.clear(id);
  replica.note_log().close(id);
  replica.note_bytes -= before - notes.bytes();
}

bool takes_notes(const Locked& at) {
  return !is_intact(at.role()) && at.partition.continuity.has_record();
}

// Only a head makes clients wait for the sake of its record.
bool must_keep_record(const Role& role) { return role.awaits_old_copy && role.is_head(); }

bool are_notes_full(const Replica& replica) {
  return replica.note_bytes >= room_for_notes(replica);
}

// What is already under way is noted even if the notes are full.
void note(const Locked& at, const auto& hash_or_prefix) {
  if (!takes_notes(at)) return;
  if (are_notes_full(at.replica) && !must_keep_record(at.role())) return break_continuity(at);
  KeyNotes& notes = at.extras.notes;
  const uint64_t before = notes.bytes();
  const bool is_new = notes.add(at.id, hash_or_prefix);
  if (notes.bytes() != before) at.replica.note_bytes += notes.bytes() - before;
  const bool is_first = !std::exchange(at.partition.continuity.has_notes, true);
  if (is_first) at.replica.note_log().open(at.id);
  if (is_new) at.replica.note_log().add(at.id, hash_or_prefix);
  save(at);
}

void note(const Locked& at, const Key& key) {
  if (takes_notes(at)) note(at, KeyNotes::hash_of(key));
}

// A copy notes this as if it were a key's hash, and so knows its own pages when a merge brings
// them.
uint64_t term_of_page(std::string_view text) {
  return CheckpointPage::in(text).value_or(CheckpointPage{}).version >> kTermShift;
}

// On another holder, the same page may have replaced tombstones from before a stand-in came.
bool is_own_page(const Locked& at, const Pending& write) {
  const uint64_t term = term_of_page(write.op.key);
  if (write.op.kind == Kind::kRecordMiss && (write.origin != Origin::kChain || term == write.began))
    return true;
  return !(at.partition.continuity.stands_in && at.role().incomplete()) &&
         at.extras.notes.has(at.id, term);
}

bool has_no_trace_of(const Locked& at, const Key& key) {
  return !at.shard.find(key) && !at.extras.notes.covers(at.id, key);
}

std::optional<NodeId> filler_of(const Role& role) {
  if (!role.joining() || role.place == 0) return std::nullopt;
  return role.others[role.place - 1]->member.id;
}

void account_for(const Locked& at, const Pending& write) {
  const Key key = write.key();
  if (is_page_key(key.text)) {
    std::optional<NodeId>& filler = at.partition.continuity.filler;
    if (write.origin != Origin::kFill || write.op.term != at.role().term ||
        filler != filler_of(at.role()))
      filler.reset();
    is_own_page(at, write) ? note_page(at, key.text) : break_continuity(at);
  } else if (is_mark_key(key.text)) {
    for (const wire::PrefixMark& mark : marks_in(key.text)) note(at, mark);
  } else if (!at.role().missed_writes() || !at.shard.find(key)) {
    note(at, key);
  }
}

}  // namespace

uint64_t room_for_notes(const Replica& replica) {
  return std::max(kLeastForNotes, replica.store().capacity() / kMemoryPerByteOfNotes);
}

bool may_take_notes(const Locked& at) {
  return !(takes_notes(at) && must_keep_record(at.role()) && are_notes_full(at.replica));
}

void recover_continuity(Replica& replica, std::span<Partition> partitions,
                        std::span<ShardExtras> extras) {
  store::NodeState& state = replica.store().state();
  for (const auto& logged : replica.note_log().recover()) {
    const PartitionId id = logged.first;
    const RecordKind kind = state.record_of(id);
    if (kind != RecordKind::kWholeWithNotes && kind != RecordKind::kStandInWithNotes) {
      replica.note_log().close(id);
      continue;
    }
    partitions[id].continuity.has_notes = true;
    for (const NoteLog::Note& each : logged.second)
      std::visit([&](const auto& one) { extras[store::shard_of(id)].notes.add(id, one); }, each);
  }
  for (const ShardExtras& each : extras) replica.note_bytes += each.notes.bytes();
  for (PartitionId id = 0; id < kPartitions; ++id)
    restore_record(partitions[id].continuity, state.record_of(id));
}

void review_continuity(Replica& replica, store::Shard& shard, ShardExtras& extras, PartitionId id,
                       Partition& partition) {
  Continuity& continuity = partition.continuity;
  store::NodeState& state = replica.store().state();
  const Role& role = partition.role;
  continuity.stands_in &= may_stand_in(role);
  if (!continuity.stands_in &&
      (is_intact(role) || !continuity.unbroken || !may_continue(role) || role.since == 0))
    drop_notes(replica, extras.notes, id, continuity);
  if (is_intact(role)) {
    continuity = {.unbroken = true, .was_intact = true};
  } else if (!may_continue(role) && std::exchange(continuity.unbroken, false)) {
    continuity.had_up_to = replica.store().state_of(id).last_version;
  }
  if (role.since == 0) continuity = {};
  const bool begins = role.joining() && shard.empty(id) && partition.pending.empty();
  continuity.stands_in |= begins && role.missed_writes() && !role.incomplete();
  if (begins) continuity.filler = filler_of(role);
  // Only a complete copy drops tombstones, or lets a miss rest on a page.
  if (!role.incomplete()) continuity.filler.reset();
  save(shard, state, id, partition);
}

void break_continuity(const Locked& at) {
  if (is_intact(at.role())) return;
  at.partition.continuity.unbroken = at.partition.continuity.stands_in = false;
  drop_notes(at.replica, at.extras.notes, at.id, at.partition.continuity);
  save(at);
}

bool note_absent(const Locked& at, const Key& key) {
  if (!may_take_notes(at)) return at.extras.notes.covers(at.id, key);
  note(at, key);
  return true;
}

bool note_absent_under(const Locked& at, std::string_view prefix) {
  if (!may_take_notes(at)) return at.extras.notes.covers_all_under(at.id, prefix);
  note(at, wire::PrefixMark::of(prefix, at.role().term));
  return true;
}

// A page or a mark was accounted for when it came.
void note_erasure(const Locked& at, Object tombstone) {
  const std::string_view key = tombstone.key();
  if (!is_page_key(key) && !is_mark_key(key)) note(at, Key(key));
}

void note_page(const Locked& at, std::string_view text) {
  if (is_intact(at.role())) return;
  at.partition.continuity.sent_a_page = true;
  note(at, term_of_page(text));
  save(at);
}

void begin_operation(const Locked& at) {
  Continuity& continuity = at.partition.continuity;
  if (!continuity.has_record() || leaves_entries(at.role())) return;
  continuity.may_lack_an_entry = true;
  at.replica.store().state().set_record(at.id, RecordKind::kNone);
}

void end_operation(const Locked& at, const Pending& operation, Status status) {
  Continuity& continuity = at.partition.continuity;
  if (!is_intact(at.role()) && !operation.repair && may_have_written(operation.op, status)) {
    if (operation.op.kind == Kind::kPut)
      continuity.missed_from = std::min(continuity.missed_from, operation.op.version);
    account_for(at, operation);
  }
  if (continuity.has_record()) save(at);
}

bool was_only_evicted(const Locked& at, const Key& key) {
  return at.partition.continuity.unbroken && has_no_trace_of(at, key);
}

bool pages_only_show_eviction(const Locked& at, const Key& key) {
  return takes_notes(at) && has_no_trace_of(at, key);
}

std::shared_ptr<Peer> source_of_pages(const Locked& at, const Key& key) {
  const Role& role = at.role();
  const auto source = std::ranges::find_if(role.holders, [&](const std::shared_ptr<Peer>& peer) {
    return peer->member.id == at.partition.continuity.filler && !peer->retired && peer != role.head;
  });
  return source != role.holders.end() && has_no_trace_of(at, key) ? *source : nullptr;
}

bool may_outlast_the_heads(const Locked& at, Object value) {
  return value.is_plain() && value.confirmed() && !at.is_void(value);
}

bool predates_old_copies(const Locked& at, Object value) {
  return value.is_plain() && value.confirmed() &&
         value.version() < at.partition.continuity.missed_from;
}

// A node with room to spare takes it, since it costs nothing.
bool has_evicted_before(const Locked& at, Version version) {
  return version <= at.partition.continuity.had_up_to && at.replica.is_nearly_full(at);
}

}  // namespace leasehold::replication
