#include "replication/checkpoints.h"

#include "base/probe.h"
#include "replication/checks.h"
#include "replication/continuity.h"
#include "replication/messages.h"

namespace leasehold::replication {
namespace {

using store::Object;

constexpr size_t kScanStep = CheckpointPage::kCapacity / 2;
constexpr size_t kMostScanned = 1024;  // For one page.
constexpr Duration kRetryAfter = 200ms;
constexpr Duration kPageOverdue = 3s;  // Longer than a failover.

struct Placed {
  uint32_t position;
  std::string_view key;
  Version version;
};
using Values = std::vector<Placed>;

// Above a layer, the head does not know what is left.
bool may_checkpoint(const Locked& at) {
  const Role& role = at.role();
  return at.partition.ready && role.in_chain() && role.missed_writes() && !role.incomplete();
}

bool may_send(const Locked& at) {
  return at.partition.ready && at.role().duty == Duty::kHead && at.role().enough_copies;
}

void send_page(const Locked& at, std::string_view text) {
  note_page(at, text);
  const uint64_t hash = hash_key(text);
  at.follow_up({.op = {.kind = Kind::kRecordMiss,
                       .origin = Origin::kRestore,
                       .term = at.role().term,
                       .key = text,
                       .version = at.replica.next_version(at),
                       .link = at.partition.newest_link},
                .hash = hash});
}

// Gives where it stopped. A value in doubt may be on no other node, so it must not void the one
// before it. There is then no page until it has been sent on.
std::optional<uint64_t> add_published(const Locked& at, uint64_t from, Values& values) {
  std::vector<Object> entries;
  for (size_t seen = 0;
       from < kEndPosition && values.size() < CheckpointPage::kCapacity && seen < kMostScanned;
       seen += entries.size()) {
    entries.clear();
    from = at.shard.scan(at.id, from, kScanStep, entries);
    for (const Object entry : entries) {
      if (entry.state() != store::State::kLive || at.is_void(entry)) continue;
      const Key key(entry.key());
      if (at.in_doubt(entry)) {
        LH_PROBE("checkpoint.met_a_value_in_doubt");
        confirm(at, key);
        return std::nullopt;
      }
      values.push_back({position_of(key.hash), key.text, entry.version()});
    }
  }
  return from;
}

// False if one is of an earlier term. It may yet be refused, and an old copy may have it.
bool add_staged(const Locked& at, uint64_t from, uint64_t to, Values& values) {
  for (const Pending& put : at.partition.pending) {
    const uint32_t position = position_of(put.hash);
    if (put.hold != Hold::kStaged || position < from || position >= to) continue;
    if (put.op.version < first_version(at.role().term)) return false;
    const Object entry = at.find(put.key());
    if (!entry || entry.state() != store::State::kLive)
      values.push_back({position, put.op.key, put.op.version});
  }
  return true;
}

CheckpointPage next_slice(const Locked& at, const Values& values) {
  const Checkpoint& checkpoint = at.partition.checkpoint;
  CheckpointPage page{.hash = hash_at(at.id, checkpoint.next),
                      .version = checkpoint.version,
                      .from = static_cast<uint32_t>(checkpoint.next)};
  std::vector<CheckpointPage::Value> left;
  for (const auto& [position, key, version] : values) {
    const uint64_t id = page.id_of(key);
    if (position == page.from && id >= checkpoint.next_id) left.push_back({id, version});
  }
  page.count = std::min(left.size(), CheckpointPage::kSliceCapacity);
  std::ranges::partial_sort(left, left.begin() + page.count, {}, &CheckpointPage::Value::key);
  std::copy_n(left.begin(), page.count, page.values.begin());
  page.make_slice(checkpoint.next_id,
                  page.count < left.size() ? left[page.count - 1].key : UINT64_MAX);
  return page;
}

std::optional<CheckpointPage> next_page(const Locked& at) {
  const Checkpoint& checkpoint = at.partition.checkpoint;
  Values values;
  std::optional<uint64_t> to = add_published(at, checkpoint.next, values);
  if (!to || !add_staged(at, checkpoint.next, *to, values)) return std::nullopt;
  std::ranges::sort(values, {}, &Placed::position);
  if (values.size() > CheckpointPage::kCapacity) to = values[CheckpointPage::kCapacity].position;
  if (*to == checkpoint.next || checkpoint.next_id != 0) return next_slice(at, values);
  CheckpointPage page{.hash = hash_at(at.id, *to - 1),
                      .version = checkpoint.version,
                      .from = static_cast<uint32_t>(checkpoint.next),
                      .exhaustive = 1};
  for (const auto& [position, key, version] : values) {
    if (position < *to) page.values[page.count++] = {page.id_of(key), version};
  }
  return page;
}

void advance(const Locked& at) {
  Checkpoint& checkpoint = at.partition.checkpoint;
  if (checkpoint.version == 0 || !may_send(at) || at.shard.now() < checkpoint.retry_at ||
      !may_take_notes(at) || at.pending_for(Key(checkpoint.last_page)) != nullptr)
    return;
  checkpoint.retry_at = at.shard.now() + kRetryAfter;
  if (const auto page = next_page(at)) send_page(at, checkpoint.last_page = wire::encode(*page));
}

// The values, or else the tombstones.
std::vector<Object> entries_under(const Locked& at, const CheckpointPage& page, bool values) {
  std::vector<Object> entries;
  for (uint64_t from = page.from; from < page.to();)
    from = at.shard.scan(at.id, from, kScanStep, entries);
  std::erase_if(entries, [&](Object entry) {
    return (entry.state() == store::State::kLive) != values ||
           position_of(hash_key(entry.key())) >= page.to();
  });
  return entries;
}

// A merge does not hold its head's own pages against that head's values. One that the head may only
// have evicted is left to its check.
void drop_old_values(const Locked& at, const CheckpointPage& page) {
  for (const Object entry : entries_under(at, page, true)) {
    if (may_outlast_the_heads(at, entry) && !page.version_of(entry.key())) continue;
    if (!at.is_old(entry) ||
        page.remove_for(entry.key(), entry.version(), entry.has(store::kIfAbsent)) == 0)
      continue;
    LH_PROBE("checkpoint.old_value_dropped");
    const std::string key(entry.key());
    at.shard.remove(Key(key), entry.version(), 0);
  }
}

// The head keeps the tombstone of a value that the page lists, since its misses rest on that. So
// does a copy that has evicted a counted one, since an old copy's tally may lack some reads.
bool replaces(const Locked& at, const CheckpointPage& page, Object tombstone) {
  const std::optional<Version> listed = page.version_of(tombstone.key());
  const bool stays = at.role().is_head() || tombstone.counted();
  return tombstone.version() < (listed ? *listed + (stays ? 0 : 1) : page.version);
}

// The slices of a position replace what came before only all together.
bool replaces(const CheckpointPage& page, const CheckpointPage& earlier) {
  if (page.exhaustive != CheckpointPage::kSlice) return earlier.version <= page.version;
  return page.next_id() == 0 && earlier.version < page.version;
}

// An earlier page that ends in this one's range is wholly covered, since the pages come in order.
// A mark is covered only by them all.
void drop_tombstones(const Locked& at, const CheckpointPage& page, std::string_view text) {
  std::vector<std::string>& marks = at.partition.checkpoint.marks;
  for (const Object entry : entries_under(at, page, false)) {
    if (entry.key() == text || is_note_key(entry.key())) continue;
    if (entry.kind() == KeyKind::kMark) {
      marks.emplace_back(entry.key());
    } else if (const auto earlier = CheckpointPage::in(entry.key());
               earlier ? replaces(page, *earlier)
                       : page.speaks_of(entry.key()) && replaces(at, page, entry)) {
      LH_PROBE("checkpoint.tombstone_dropped");
      note_erasure(at, entry);
      at.shard.erase(entry);
    }
  }
  if (page.to() < kEndPosition || page.next_id() != 0) return;
  for (const std::string& key : std::exchange(marks, {})) {
    const Object mark = at.shard.find(Key(key));
    if (!mark || mark.state() == store::State::kLive || !replaces(at, page, mark)) continue;
    LH_PROBE("checkpoint.mark_dropped");
    at.shard.erase(mark);
    at.extras.marks -= std::min<uint64_t>(at.extras.marks, 1);
  }
}

}  // namespace

void ask_for_checkpoint(const Locked& at, std::string_view key) {
  if (at.role().is_head()) return begin_checkpoint(at);
  if (may_checkpoint(at)) tell(at, at.role().head, wire::Notice{wire::Notice::What::kCrowded, key});
}

void begin_checkpoint(const Locked& at) {
  if (!may_checkpoint(at)) return;
  Checkpoint& checkpoint = at.partition.checkpoint;
  if (checkpoint.version == 0) checkpoint.version = at.replica.next_version(at);
  advance(at);
}

// A checkpoint costs the same however few tombstones it drops, so those with most go first.
void tend_checkpoint(const Locked& at, double load) {
  if (!may_checkpoint(at)) return;
  advance(at);
  Checkpoint& checkpoint = at.partition.checkpoint;
  if (!has_many_tombstones(at) || at.replica.tombstone_load(at) < load) {
    checkpoint.overdue_at = kNever;
    checkpoint.searched = 0;
    return;
  }
  checkpoint.overdue_at = std::min(checkpoint.overdue_at, at.shard.now() + kPageOverdue);
  std::vector<Object> any;
  for (uint64_t from = 0; any.empty();) from = at.shard.scan(at.id, from, 1, any);
  ask_for_checkpoint(at, any[0].key());
}

bool has_many_tombstones(const Locked& at) {
  const uint64_t own = at.shard.tombstones(at.id);
  return own > 0 && own * (kPartitions / store::kShards) >=
                        at.shard.tombstones() - at.shard.single_tombstones();
}

bool expects_checkpoint(const Locked& at) {
  return may_checkpoint(at) && at.role().enough_copies &&
         at.shard.now() < at.partition.checkpoint.overdue_at;
}

// The chain may have changed since an earlier term's page set out, and lack those before it.
void take_page(const Locked& at, const CheckpointPage& page, std::string_view text) {
  if (page.version < first_version(at.role().term)) return;
  if (at.role().unchecked()) drop_old_values(at, page);
  Checkpoint& checkpoint = at.partition.checkpoint;
  if (page.exhaustive == 0) {
    if (at.role().is_head()) checkpoint.lone_keys.insert(page.values[0].key);
    return;
  }
  const uint64_t tombstones = at.shard.tombstones(at.id);
  drop_tombstones(at, page, text);
  // The head may repeat a page without end, as when it has no room for it. So it may whole
  // checkpoints, for tombstones that must stay.
  if (at.shard.tombstones(at.id) < tombstones || page.to() > checkpoint.searched) {
    checkpoint.overdue_at = kNever;
    checkpoint.searched = page.to();
  }
  if (page.version != checkpoint.version) return;
  checkpoint.retry_at = Time(0);
  checkpoint.next_id = page.next_id();
  if (checkpoint.next_id == 0) {
    checkpoint.covered = std::max(checkpoint.covered, page.to());
    checkpoint.next = page.to() % kEndPosition;
    if (checkpoint.next == 0) checkpoint.version = 0;
  }
  advance(at);
}

bool is_checkpointed(const Locked& at, const Key& key) {
  return position_of(key.hash) < at.partition.checkpoint.covered;
}

bool all_absence_lasts(const Locked& at) {
  return at.partition.checkpoint.covered == kEndPosition && at.shard.tombstones(at.id) == 0;
}

bool voids_earlier_attempts(const Locked& at, const Key& key) {
  CheckpointPage page{.hash = hash_at(at.id, position_of(key.hash)),
                      .version = first_version(at.role().term),
                      .from = position_of(key.hash),
                      .count = 1};
  const uint64_t id = page.id_of(key.text);
  if (is_checkpointed(at, key) || at.partition.checkpoint.lone_keys.contains(id)) return true;
  const Object entry = at.find(key);
  const bool held = at.shard.readable(entry);
  if (!may_send(at) || (held && at.in_doubt(entry))) return false;
  page.values[0] = {id, held ? entry.version() : 0};
  std::string text = wire::encode(page);
  if (!at.replica.has_room_for_lone_page(at)) {
    ask_for_checkpoint(at, key.text);
  } else if (at.pending_for(Key(text)) == nullptr) {
    LH_PROBE("checkpoint.page_for_one_key");
    send_page(at, text);
  }
  return false;
}

}  // namespace leasehold::replication
