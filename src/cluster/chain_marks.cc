// Keeps a merge from bringing back what a remove_prefix could not see. See wire::PrefixMark.
//
// Invariant: a mark that a client relies on was acknowledged in the term that it names, by `copies`
// nodes with no value that it covers. So one of them heads the merge or is merged into it. The head
// turns each covered value that comes after the mark into a remove. It takes a mark that comes
// after the values only once it has removed them from the whole chain.
#include "base/probe.h"
#include "cluster/chain.h"

namespace leasehold::cluster {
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
    return each.write.relayed.version <= mark.version() && mark.matches(each.write.key);
  });
}

}  // namespace

// New marks have a share of their own, so that no number of them costs an old copy or a miss. Any
// other remove is let through.
bool Chain::admit_mark(const Locked& at, const Pending& pending) {
  if (!PrefixMark::in(pending.write.key) || !at.shard.keeps_tombstones(at.id) ||
      pending.write.relayed.version < first_version(at.partition.role.term) ||
      at.shard.find(pending.key()))
    return true;
  if (!replica_.has_room_in(at, at.extras.marks)) return false;
  ++at.extras.marks.used;
  return true;
}

Chain::Verdict Chain::screen(const Locked& at, wire::Write& write) {
  std::vector<KnownMark>& marks = marks_of(at);
  if (write.kind == wire::WriteKind::kRemove) {
    if (const auto mark = mark_in(write.key, write.relayed.version)) {
      auto known = std::find_if(marks.begin(), marks.end(),
                                [&](const KnownMark& each) { return each.mark == *mark; });
      if (known == marks.end()) known = marks.insert(known, {*mark});
      return clear_page(at, *known) ? Verdict() : Status::kBusy;
    }
  }
  for (const KnownMark& known : marks) {
    if (write.relayed.version >= known.mark.version() || !known.mark.matches(write.key)) continue;
    if (write.kind == wire::WriteKind::kPut) LH_PROBE("chain.value_came_after_its_mark");
    write.kind = wire::WriteKind::kRemove;
    write.relayed.version = known.mark.version();
  }
  return std::nullopt;
}

// The restorer sends the mark again at each tick, and each time this does one page. A tombstone is
// cleared too, since a later copy may have the value that left it.
bool Chain::clear_page(const Locked& at, KnownMark& known) {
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
    if (at.partition.pending_for(key) != nullptr) continue;
    if (at.shard.readable(at.shard.find(key))) LH_PROBE("chain.mark_came_after_its_value");
    submit(at, {.write = {.kind = wire::WriteKind::kRemove,
                          .origin = wire::Origin::kRestore,
                          .term = at.partition.role.term,
                          .key = text,
                          .relayed = {.version = mark.version(), .link = at.partition.newest_link}},
                .hash = key.hash});
  }
  return false;
}

}  // namespace leasehold::cluster
