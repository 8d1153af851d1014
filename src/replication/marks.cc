#include "replication/marks.h"

#include "base/probe.h"

namespace leasehold::replication {
namespace {

using store::Object;
using wire::PrefixMark;

constexpr size_t kScanned = 1024;

// A mark that names a later term than its own write's would cover puts that came after it.
std::optional<PrefixMark> mark_in(std::string_view key, Version written) {
  const std::optional<PrefixMark> mark = PrefixMark::in(key);
  return mark && mark->version() <= written ? mark : std::nullopt;
}

std::vector<KnownMark>& marks_of(const Locked& at) {
  std::optional<std::vector<KnownMark>>& marks = at.partition.repair.marks;
  if (marks) return *marks;
  marks.emplace();
  for (uint64_t from = 0; from < kEndPosition;) {
    std::vector<Object> entries;
    from = at.shard.scan(at.id, from, kScanned, entries);
    for (const Object entry : entries) {
      if (entry.state() == store::State::kLive) continue;
      if (const auto mark = mark_in(entry.key(), entry.version())) marks->push_back({*mark});
    }
  }
  return *marks;
}

// Whether a value that the mark covers, or a remove in its place, is on its way down the chain.
bool has_pending(const Partition& partition, const PrefixMark& mark) {
  return std::any_of(partition.pending.begin(), partition.pending.end(), [&](const Pending& each) {
    return each.op.version <= mark.version() && mark.matches(each.op.key);
  });
}

// The restorer sends the mark again at each tick, and each time this does one page. It says whether
// the chain is now clear of all that the mark covers. A tombstone is cleared too, since a later
// copy may have the value that left it.
bool clear_page(const Locked& at, KnownMark& known) {
  const PrefixMark& mark = known.mark;
  if (has_pending(at.partition, mark)) return false;
  if (known.cleared == kEndPosition) return true;
  std::vector<Object> entries;
  const uint64_t next = at.shard.scan(at.id, known.cleared, kScanned, entries);
  std::vector<std::string> covered;
  for (const Object entry : entries) {
    if (entry.version() < mark.version() && mark.matches(entry.key()))
      covered.emplace_back(entry.key());
  }
  if (covered.empty()) return (known.cleared = next) == kEndPosition;
  for (const std::string& text : covered) {
    const Key key(text);
    if (at.pending_for(key) != nullptr) continue;
    if (at.shard.readable(at.shard.find(key))) LH_PROBE("chain.mark_came_after_its_value");
    at.follow_up({.op = {.kind = Kind::kRemove,
                         .origin = Origin::kRestore,
                         .term = at.role().term,
                         .key = text,
                         .version = mark.version(),
                         .link = at.partition.newest_link},
                  .hash = key.hash});
  }
  return false;
}

}  // namespace

bool admit_mark(const Locked& at, const Pending& remove) {
  if (!PrefixMark::in(remove.op.key) || !at.shard.keeps_tombstones(at.id) ||
      remove.op.version < first_version(at.role().term) || at.shard.find(remove.key()))
    return true;
  if (!at.replica.has_room_in(at, at.extras.marks)) return false;
  ++at.extras.marks.used;
  return true;
}

Verdict apply_marks(const Locked& at, Operation& op) {
  std::vector<KnownMark>& marks = marks_of(at);
  if (op.kind == Kind::kRemove) {
    if (const auto mark = mark_in(op.key, op.version)) {
      auto known = std::find_if(marks.begin(), marks.end(),
                                [&](const KnownMark& each) { return each.mark == *mark; });
      if (known == marks.end()) known = marks.insert(known, {*mark});
      return at.role().merging == 0 || clear_page(at, *known) ? Verdict() : Status::kBusy;
    }
  }
  for (const KnownMark& known : marks) {
    if (op.version >= known.mark.version() || !known.mark.matches(op.key)) continue;
    if (op.kind == Kind::kPut) LH_PROBE("chain.value_came_after_its_mark");
    op.kind = Kind::kRemove;
    op.version = known.mark.version();
  }
  return std::nullopt;
}

}  // namespace leasehold::replication
