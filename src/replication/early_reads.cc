#include "replication/early_reads.h"

#include "base/probe.h"
#include "replication/count_news.h"
#include "replication/read_notes.h"

namespace leasehold::replication {
namespace {

constexpr size_t kMostEarly = 32768;  // For each shard.
constexpr wire::Reading kLastRead{0, 1, true};

// A joiner is otherwise filled by a copy that knows. One that is set aside may yet become a layer.
bool may_be_restored(const Role& role) {
  return role.incomplete() ||
         (role.since != 0 && role.holding < Holding::kWholeCopy && role.records_misses);
}

void tell_early_reads(const Locked& at, Version version, EarlyReads& early,
                      const wire::Counts* source = nullptr) {
  early.told_in = at.role().term;
  for (const wire::Reading& name : early.names)
    at.extras.counts.evidence.update({at.id, version}).add_name(name);
  spread(at, early.key, version, early.total, early.hold_until, source);
}

void add_names(EarlyReads& early, std::span<const wire::Reading> names) {
  for (const wire::Reading& name : names) wire::add_reading(early.names, name);
  if (wire::leave_no_reads(wire::verified_among(early.names))) early.total = wire::kAllReads;
  if (early.total == wire::kAllReads) early.names.clear();
}

template <typename Book, typename Test>
bool any_in(const Book& book, PartitionId id, Test test) {
  return std::any_of(book.lower_bound({id, 0}), book.upper_bound({id, UINT64_MAX}),
                     [&](const auto& entry) { return test(entry.second); });
}

}  // namespace

void keep_early_reads(const Locked& at, const Key& key, Version version, const wire::Tally& total,
                      const wire::Readings& names, Time hold_until, const wire::Counts* source) {
  auto& all = at.extras.counts.early;
  const CountedId id(at.id, version);
  const store::Object entry = at.shard.find(key);
  if (!may_be_restored(at.role()) || (entry && entry.version() >= version)) return;
  if (source != nullptr && source->gone && !at.role().incomplete()) return void(all.erase(id));
  if (all.size() >= kMostEarly && !all.contains(id)) return;
  LH_PROBE("counts.told_before_the_value");
  EarlyReads& early = all.try_emplace(id, EarlyReads{std::string(key.text)}).first->second;
  const EarlyReads before = early;
  early.total = wire::higher(early.total, total);
  early.hold_until = std::max(early.hold_until, hold_until);
  add_names(early, names);
  if (early.total == wire::kAllReads && before.total != wire::kAllReads)
    write_read_note(at, key, version, kLastRead);
  for (const wire::Reading& name : wire::verified_among(early.names)) {
    if (std::ranges::count(before.names, name) == 0) write_read_note(at, key, version, name);
  }
  if (early.total != before.total || (source == nullptr && early.names != before.names))
    tell_early_reads(at, version, early, source);
}

void recover_early_reads(const store::Shard& shard, CountBooks& books) {
  recover_read_notes(shard, [&](const Key& key, Version version, wire::Reading name) {
    const CountedId id(shard.partition_of(key.hash), version);
    add_names(books.early.try_emplace(id, EarlyReads{std::string(key.text)}).first->second,
              {&name, 1});
  });
}

std::optional<EarlyReads> take_early_reads(const Locked& at, Version version) {
  auto node = at.extras.counts.early.extract({at.id, version});
  return node ? std::optional(std::move(node.mapped())) : std::nullopt;
}

bool has_untold_reads(const Locked& at) {
  const CountBooks& books = at.extras.counts;
  return any_in(books.news, at.id, [](const News&) { return true; }) ||
         any_in(books.early, at.id,
                [&](const EarlyReads& early) { return early.told_in != at.role().term; });
}

void retell_early_reads(const Locked& any) {
  CountBooks& books = any.extras.counts;
  const uint32_t epoch = any.replica.epoch();
  if (std::exchange(books.early_told_in, epoch) == epoch) return;
  for (auto entry = books.early.begin(); entry != books.early.end();) {
    auto& [id, early] = *entry;
    const Locked at = any.replica.lock(any.context, id.first);
    if (early.told_in != at.role().term) tell_early_reads(at, id.second, early);
    const bool has_no_map = at.role().term == 0;
    entry = has_no_map || may_be_restored(at.role()) ? std::next(entry) : books.early.erase(entry);
  }
}

}  // namespace leasehold::replication
