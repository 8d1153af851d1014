#include "replication/range_tombstones.h"

#include "base/probe.h"
#include "replication/checkpoints.h"
#include "replication/continuity.h"
#include "replication/messages.h"

namespace leasehold::replication {
namespace {

using store::Object;
using wire::PrefixMark;
using What = wire::Notice::What;

constexpr size_t kScanned = 1024;

// A page has nothing to add to a plain restore, since its head is among the layers.
std::optional<RangeTombstone> page_in(const Locked& at, std::string_view key) {
  const std::optional<CheckpointPage> page = CheckpointPage::in(key);
  if (!page || at.role().merging == 0) return std::nullopt;
  return RangeTombstone{page->from, page->to(), page->from, std::string(key)};
}

// A mark that names a later term than its own write's would cover puts that came after it.
void add_marks(MarkSet& marks, std::string_view key, Version written) {
  for (const PrefixMark& mark : marks_in(key)) {
    if (mark.version() <= written) marks.add(mark);
  }
}

// The version of a remove that stands for that entry, or 0 if the page does not cover it.
Version remove_for(const RangeTombstone& range, const Key& key, Version version, bool if_absent) {
  const uint32_t position = position_of(key.hash);
  if (position < range.from || position >= range.to || is_page_key(key.text) ||
      is_note_key(key.text) || is_mark_key(key.text))
    return 0;
  const std::optional<CheckpointPage> page = CheckpointPage::in(range.key);
  return page ? page->remove_for(key.text, version, if_absent) : 0;
}

// A page does not say whether such a key was removed, or only evicted. See continuity.h.
bool leaves_out(const RangeTombstone& range, const Key& key) {
  const std::optional<CheckpointPage> page = CheckpointPage::in(range.key);
  return page && !page->version_of(key.text);
}

// For an entry of the head that the restorer's range covers. It gives nothing until that has said.
std::optional<bool> may_stay(const Locked& at, const RangeTombstone& range, Object entry) {
  const Key key(entry.key());
  const std::shared_ptr<Peer>& restorer = at.role().layers.restorer;
  if (!restorer || !at.shard.readable(entry) || !may_outlast_the_heads(at, entry) ||
      !leaves_out(range, key))
    return false;
  const std::optional<bool> said = at.partition.repair.only_evicted[std::string(key.text)];
  if (!said) tell(at, restorer, wire::Notice{What::kLeftOut, key.text, 0, at.role().term});
  return said;
}

// What a merge hides must not become a tombstone that shows. The range's own layer may yet bring a
// newer value of the key.
Version keep_hidden(const Locked& at, Version covered, Version remove) {
  const Version shown = first_version(at.role().merging);
  return covered < shown ? std::min(remove, shown - 1) : remove;
}

Ranges& ranges_of(const Locked& at) {
  std::optional<Ranges>& ranges = at.partition.repair.ranges;
  if (ranges) return *ranges;
  ranges.emplace();
  for (uint64_t from = 0; from < kEndPosition;) {
    std::vector<Object> entries;
    from = at.shard.scan(at.id, from, kScanned, entries);
    for (const Object entry : entries) {
      if (entry.state() == store::State::kLive) continue;
      add_marks(ranges->marks, entry.key(), entry.version());
      if (auto page = page_in(at, entry.key())) ranges->pages.push_back(*page);
    }
  }
  return *ranges;
}

void remove_covered(const Locked& at, const Key& key, Object entry, Version version) {
  if (at.shard.readable(entry)) LH_PROBE("chain.range_came_after_its_value");
  at.follow_up({.op = {.kind = Kind::kRemove,
                       .origin = Origin::kRestore,
                       .term = at.role().term,
                       .key = key.text,
                       .version = keep_hidden(at, entry.version(), version),
                       .link = at.partition.newest_link},
                .hash = key.hash});
}

// Whether a value that it may cover, or a remove in its place, is on its way down the chain.
bool has_pending(const Partition& partition, const RangeTombstone& range) {
  return std::ranges::any_of(partition.pending, [&](const Pending& each) {
    return remove_for(range, each.key(), each.op.version, true) != 0;
  });
}

// The restorer sends the range again at each tick, and each time this does some of it. It says
// whether the chain is now clear of all that the range covers. A tombstone is cleared too, since a
// later copy may have the value that left it.
bool clear_some(const Locked& at, RangeTombstone& range) {
  if (has_pending(at.partition, range)) return false;
  if (range.cleared >= range.to) return true;
  if (at.partition.pending.size() > kScanned) return false;  // The chain might refuse the removes.
  std::vector<Object> entries;
  uint64_t next = range.cleared;
  while (next < range.to && entries.size() < kScanned)
    next = at.shard.scan(at.id, next, CheckpointPage::kCapacity, entries);
  bool clear = true;
  for (const Object entry : entries) {
    const Key key(entry.key());
    const Version version = remove_for(range, key, entry.version(), entry.has(store::kIfAbsent));
    if (version == 0) continue;
    const std::optional<bool> stays = may_stay(at, range, entry);
    if (stays == true) {
      LH_PROBE("chain.sole_value_outlasts_a_page");
      continue;
    }
    clear = false;
    if (!stays.has_value() || at.pending_for(key) != nullptr) {
      next = range.cleared;
      continue;
    }
    remove_covered(at, key, entry, version);
  }
  if (std::exchange(range.cleared, next) != next) {
    for (const Object entry : entries)
      at.partition.repair.only_evicted.erase(std::string(entry.key()));
  }
  return clear && next >= range.to;
}

// The same for a mark, or a list of them. The chain is clear once the search has gone round.
bool clear_marked(const Locked& at, Ranges& ranges, uint64_t cleared_at) {
  const auto is_covered = [&](const Pending& each) {
    return ranges.marks.cover_of(each.op.key, each.op.version) != 0;
  };
  if (std::ranges::any_of(at.partition.pending, is_covered)) return false;
  if (ranges.searched >= cleared_at) return true;
  if (at.partition.pending.size() > kScanned) return false;
  const uint64_t from = ranges.searched % kEndPosition;
  std::vector<Object> entries;
  uint64_t next = at.shard.scan(at.id, from, kScanned, entries);
  bool clear = true;
  for (const Object entry : entries) {
    const Version version = ranges.marks.cover_of(entry.key(), entry.version());
    if (version == 0 || (entry.state() != store::State::kLive && !at.role().next)) continue;
    clear = false;
    if (const Key key(entry.key()); at.pending_for(key) != nullptr) {
      next = from;
    } else {
      remove_covered(at, key, entry, version);
    }
  }
  ranges.searched += next - from;
  return clear && ranges.searched >= cleared_at;
}

// Says whether the chain is clear of what that mark, list or page covers.
bool take_range(const Locked& at, Ranges& ranges, const Operation& op) {
  if (const std::optional<RangeTombstone> page = page_in(at, op.key)) {
    auto known = std::ranges::find_if(ranges.pages, [&](const RangeTombstone& each) {
      return each.to == page->to && each.key == op.key.view();
    });
    if (known == ranges.pages.end()) known = ranges.pages.insert(known, *page);
    return clear_some(at, *known);
  }
  const auto [known, is_new] =
      ranges.cleared_at.try_emplace(std::string(op.key.view()), ranges.searched + kEndPosition);
  if (is_new) add_marks(ranges.marks, op.key, op.version);
  return at.role().merging == 0 || clear_marked(at, ranges, known->second);
}

}  // namespace

bool admit_mark(const Locked& at, const Pending& remove) {
  if (is_single(at.id) || !PrefixMark::in(remove.op.key) || !at.shard.keeps_tombstones(at.id) ||
      remove.op.version < first_version(at.role().term) || at.shard.find(remove.key()))
    return true;
  if (!at.replica.has_room_for_mark(at)) {
    ask_for_checkpoint(at, remove.op.key);
    return false;
  }
  ++at.extras.marks;
  return true;
}

Verdict apply_range_tombstones(const Locked& at, Pending& pending) {
  Operation& op = pending.op;
  Ranges& ranges = ranges_of(at);
  if (op.kind == Kind::kRemove && (is_mark_key(op.key) || page_in(at, op.key)))
    return take_range(at, ranges, op) ? Verdict() : Status::kBusy;
  const auto turn_into_remove = [&](Version version) {
    if (op.kind == Kind::kPut) LH_PROBE("chain.value_came_after_its_range");
    op.kind = Kind::kRemove;
    op.version = keep_hidden(at, op.version, version);
  };
  if (const Version version = ranges.marks.cover_of(op.key, op.version)) turn_into_remove(version);
  for (const RangeTombstone& range : ranges.pages) {
    const Version version = remove_for(range, pending.key(), op.version, op.was_if_absent);
    if (version == 0) continue;
    if (op.kind == Kind::kPut && !op.resent() && is_evictable(op.retention) &&
        leaves_out(range, pending.key()) && pages_only_show_eviction(at, pending.key()))
      continue;
    turn_into_remove(version);
  }
  return std::nullopt;
}

void explain_page(const Locked& at, const Key& key, const wire::Notice& question) {
  const Role& role = at.role();
  const Term filled_from = question.number;
  if (!role.head || question.term != role.term ||
      (filled_from == 0 && role.repairs != Origin::kRestore))
    return;
  // A copy that began after the asker's is not the one that filled it.
  const bool had_the_pages = filled_from == 0 || role.base < filled_from;
  if (const std::shared_ptr<Peer> source = source_of_pages(at, key); source && had_the_pages) {
    LH_PROBE("chain.page_traced_to_its_source");
    return tell(at, source, wire::Notice{What::kLeftOut, key.text, 0, role.term, role.base});
  }
  const uint32_t only_evicted = had_the_pages && pages_only_show_eviction(at, key) ? 1 : 0;
  tell(at, role.head, wire::Notice{What::kEvicted, key.text, 0, role.term, only_evicted});
}

void take_explanation(const Locked& at, const wire::Notice& answer) {
  auto& keys = at.partition.repair.only_evicted;
  const auto asked = keys.find(std::string(answer.key));
  if (asked != keys.end() && answer.term == at.role().term) asked->second = answer.number == 1;
}

bool is_under_a_range(const Locked& at, const Key& key, Version version) {
  const Ranges& ranges = ranges_of(at);
  return ranges.marks.cover_of(key.text, version) != 0 ||
         std::ranges::any_of(ranges.pages, [&](const RangeTombstone& range) {
           return remove_for(range, key, version, /*if_absent=*/true) != 0;
         });
}

}  // namespace leasehold::replication
