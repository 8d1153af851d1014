#include "weights/catalog.h"

#include "base/error.h"
#include "client/internals.h"
#include "rpc/executor.h"
#include "weights/strays.h"

namespace leasehold::weights {
namespace {

Version version_of(const std::optional<Manifest>& manifest) {
  return manifest ? manifest->version : 0;
}

}  // namespace

Maybe<Manifest> Catalog::last_manifest() {
  const Maybe<Record> record = records_.get(name_);
  LH_TRY(record);
  if (!*record) {
    const Maybe<Record> kept = records_.get(keeper());
    LH_TRY(kept);
    if (!*kept) return {};
    return std::optional(Manifest{.version = ~Version{0}, .set = {.name = name_, .id = "gone"}});
  }
  std::optional<Manifest> manifest = Manifest::decode(name_, (*record)->value, (*record)->version);
  if (!manifest)
    return fail(Errc::kInvalidArgument, "the key '{}' does not hold published weights", name_);
  return manifest;
}

Maybe<Manifest> Catalog::current(std::optional<Manifest> last) {
  Version previous = 0;
  std::tuple<Version, Version, bool> seen;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    if (!last) return {};
    Result<bool> confirmed = confirm(*last);
    if (failed_with(confirmed, Errc::kFull)) confirmed = false;  // It may yet be condemned.
    LH_TRY(confirmed);
    // A set that is gone has usually been replaced, and then the name says by which.
    if (std::exchange(previous, last->version) == last->version || *confirmed) {
      const Result<> kept = *confirmed ? Result<>() : keep_name_from(last->set);
      if (failed_with(kept, Errc::kInterrupted)) return kept.error();
      const Maybe<Manifest> found = *confirmed ? last : survey();
      LH_TRY(found);
      const Result<bool> ended = *found ? has_ended((*found)->set) : false;
      LH_TRY(ended);
      if (*confirmed && !*ended) return last;
      // Any other answer takes several calls, so it counts once a second one agrees.
      const std::tuple now(last->version, version_of(*found), *ended);
      if (std::exchange(seen, now) == now) return *ended ? std::nullopt : *found;
    }
    Maybe<Manifest> again = last_manifest();
    LH_TRY(again);
    last = *std::move(again);
  }
  return fail(Errc::kUnavailable, "the weights '{}' changed during each of {} attempts", name_,
              kAttempts);
}

Result<bool> Catalog::confirm(const Manifest& manifest, Duration wait) {
  const Set& set = manifest.set;
  Maybe<Record> verdict = records_.get(set.verdict());
  LH_TRY(verdict);
  if (!*verdict) {
    if (Result<bool> there = exists(manifest); !there.ok() || !*there) return there;
    const PutOptions options{.retention = {.keep = true}, .if_absent = true, .wait = wait};
    const Maybe<Version> put = records_.put(set.verdict(), manifest.verdict(), options);
    LH_TRY(put);
    verdict = *put ? Maybe<Record>(Record{manifest.verdict()}) : records_.get(set.verdict());
    LH_TRY(verdict);
  }
  if (!*verdict || (*verdict)->value.empty()) return false;
  if (Result<bool> there = exists(manifest); !there.ok() || *there) return there;
  LH_TRY(records_.remove(set.verdict()));  // It may have been put after the set was freed.
  return false;
}

Result<bool> Catalog::condemn(const Set& set) {
  const Maybe<Version> put =
      records_.put(set.verdict(), "", {.retention = {.keep = true}, .if_absent = true});
  LH_TRY(put);
  return put->has_value();
}

Result<> Catalog::keep_name_from(const Set& loser) {
  if (loser.ttl > 0s)
    LH_TRY(records_.put(keeper(), "", {.retention = {.keep = true}, .if_absent = true}));
  return {};
}

Result<> Catalog::keep_name_ahead_of(const Set& set, Duration wait) {
  if (set.ttl > 0s) LH_TRY(records_.put(keeper(), "", {.retention = {.keep = true}, .wait = wait}));
  return {};
}

Result<bool> Catalog::remove_name() {
  Result<bool> removed = records_.remove(name_);
  LH_TRY(removed);
  const Maybe<Record> kept = records_.get(keeper());
  if (!failed_with(kept, Errc::kUnavailable)) LH_TRY(kept);
  return kept.ok() && *kept ? records_.remove(keeper()) : removed;
}

Result<> Catalog::pass_on_ttl(const Manifest& manifest) {
  const Set& set = manifest.set;
  if (set.ttl == 0s) return {};
  const Maybe<Record> kept = records_.get(keeper());  // A set that is not listed puts it anew.
  LH_TRY(kept);
  const Result<std::vector<Set>> all = sets();
  LH_TRY(all);
  if (all->size() != 1 || all->front().id != set.id) return {};
  LH_TRY(records_.put(set.slot(), set.encode(), set.put_options(0s)));
  LH_TRY(records_.put(set.verdict(), manifest.verdict(), set.put_options(0s)));
  const Maybe<Manifest> last = last_manifest();
  LH_TRY(last);
  if (*kept && version_of(*last) == manifest.version)
    LH_TRY(records_.remove_up_to(std::array{keeper()}, std::array{(*kept)->version}));
  return {};
}

// The earliest sets have no mark, and their slots are numbered.
Result<bool> Catalog::exists(const Manifest& manifest) {
  const Set& set = manifest.set;
  for (const std::string& key : {set.mark(), set.slot()}) {
    const Maybe<Record> record = records_.get(key);
    LH_TRY(record);
    if (*record) return true;
  }
  if (!manifest.index) return false;
  const Result<std::vector<Set>> all = sets();
  LH_TRY(all);
  return std::ranges::count(*all, set.id, &Set::id) > 0;
}

// True also of one that is being freed.
Result<bool> Catalog::has_ended(const Set& set) {
  if (set.ttl == 0s) return false;
  const Maybe<Record> mark = records_.get(set.mark());
  LH_TRY(mark);
  return !*mark;
}

Maybe<Manifest> Catalog::survey() {
  Result<Entries> entries = listed(Need::kAll);
  if (entries.ok()) entries = with_verdicts(*entries);
  LH_TRY(entries);
  return newest(*entries);
}

Result<std::vector<Set>> Catalog::sets() {
  const Result<Entries> entries = listed(Need::kAll);
  LH_TRY(entries);
  std::vector<Set> all;
  for (const Entry& entry : *entries) all.push_back(entry.set);
  return all;
}

Result<Catalog::Entries> Catalog::listed(Need need) {
  const Result<KeyList> slots = records_.list(Set::slots_of(name_));
  LH_TRY(slots);
  if (slots->partial && need == Need::kAll)
    return fail(Errc::kUnavailable, "every copy of some records of '{}' may be down", name_);
  const Result<RecordList> found = records_.get_many(slots->keys, 0s);
  LH_TRY(found);
  Entries entries;
  for (size_t i = 0; i < found->size(); ++i) {
    const std::optional<Record>& record = (*found)[i];
    if (std::optional<Set> set = record ? Set::decode(name_, record->value) : std::nullopt)
      entries.push_back({slots->keys[i], record->version, std::move(*set)});
  }
  return entries;
}

Result<RecordList> Catalog::get_each(const Entries& entries, std::string (Set::*key)() const) {
  std::vector<std::string> keys;
  for (const Entry& entry : entries) keys.push_back((entry.set.*key)());
  return records_.get_many(keys, 0s);
}

// Gives those that still had their slots after their verdicts were read.
Result<Catalog::Entries> Catalog::with_verdicts(const Entries& entries) {
  const Result<RecordList> verdicts = get_each(entries, &Set::verdict);
  LH_TRY(verdicts);
  std::vector<std::string> slots;
  for (const Entry& entry : entries) slots.push_back(entry.slot);
  const Result<RecordList> now = records_.get_many(slots, 0s);
  LH_TRY(now);
  Entries still;
  for (size_t i = 0; i < entries.size(); ++i) {
    if ((*now)[i] && (*now)[i]->version == entries[i].slot_version)
      still.emplace_back(entries[i]).verdict = (*verdicts)[i];
  }
  return still;
}

std::optional<Manifest> Catalog::newest(const Entries& entries) {
  std::optional<Manifest> best;
  for (const Entry& entry : entries) {
    std::optional<Manifest> confirmed =
        entry.verdict ? Manifest::of_verdict(entry.set, entry.verdict->value) : std::nullopt;
    if (version_of(confirmed) > version_of(best)) best = std::move(confirmed);
  }
  return best;
}

Result<> Catalog::collect() {
  const Result<Entries> all = listed(Need::kThoseInReach);
  LH_TRY(all);
  const Result<RecordList> claims = get_each(*all, &Set::claim);
  LH_TRY(claims);
  // This confirms the set of a publisher that died just too soon.
  Maybe<Manifest> in_use = last_manifest();
  if (in_use.ok()) in_use = current(*in_use);
  LH_TRY(in_use);
  const Result<Entries> entries = with_verdicts(*all);
  LH_TRY(entries);
  const Maybe<Manifest> named = last_manifest();
  LH_TRY(named);
  Ids spared;
  for (size_t i = 0; i < all->size(); ++i) {
    if ((*claims)[i]) spared.insert((*all)[i].set.id);
  }
  for (const std::optional<Manifest>& manifest : {*in_use, newest(*entries)}) {
    if (manifest && *named) spared.insert(manifest->set.id);
  }
  for (const Entry& entry : *entries) {
    if (entry.verdict || spared.contains(entry.set.id)) continue;
    const Result<bool> condemned = condemn(entry.set);
    if (!failed_with(condemned, Errc::kFull)) LH_TRY(condemned);
    if (!condemned.ok() || !*condemned) spared.insert(entry.set.id);
  }
  LH_TRY(spare_needed(*entries, spared));
  if (*in_use && *named) spared.insert((*in_use)->set.needs.begin(), (*in_use)->set.needs.end());
  for (const Entry& entry : *entries) {
    const Result<> freed = spared.contains(entry.set.id) ? Result<>() : free(entry);
    if (!failed_with(freed, Errc::kFull)) LH_TRY(freed);
  }
  // A set that outlasts its name for a draft's sake must not be current when the name returns.
  for (const Entry& entry : *entries) {
    if (!*named && spared.contains(entry.set.id) && entry.verdict && !entry.verdict->value.empty())
      LH_TRY(records_.remove_up_to(std::array{entry.set.verdict()},
                                   std::array{entry.verdict->version}));
  }
  return {};
}

// Those of `entries` that are not spared will never be current. A draft that builds on one had its
// slot before that was so, but perhaps not when they were listed.
Result<> Catalog::spare_needed(const Entries& entries, Ids& spared) {
  Ids seen;
  Ids needed;
  Ids may_be_needed;
  for (const Entry& entry : entries) {
    const std::optional<Manifest> confirmed =
        entry.verdict ? Manifest::of_verdict(entry.set, entry.verdict->value) : std::nullopt;
    const Set& set = confirmed ? confirmed->set : entry.set;
    seen.insert(set.id);
    if (spared.contains(set.id)) {
      needed.insert(set.needs.begin(), set.needs.end());
    } else if (confirmed && set.deltas > 0) {
      may_be_needed.insert(set.id);
    }
  }
  absl::erase_if(may_be_needed, [&](const std::string& id) { return needed.contains(id); });
  spared.merge(needed);
  if (may_be_needed.empty()) return {};
  const Result<Entries> now = listed(Need::kAll);
  if (failed_with(now, Errc::kUnavailable)) {
    spared.merge(may_be_needed);
    return {};
  }
  LH_TRY(now);
  for (const Entry& entry : *now) {
    if (!seen.contains(entry.set.id)) spared.insert(entry.set.needs.begin(), entry.set.needs.end());
  }
  return {};
}

Result<> Catalog::free(const Entry& entry) {
  Result<> freed = free_shards(records_, entry.set);
  // Where every copy is down, the first remove of an unused key is in doubt.
  if (failed_with(freed, Errc::kUnavailable)) freed = free_shards(records_, entry.set);
  LH_TRY(freed);
  LH_TRY(records_.remove(entry.slot));
  LH_TRY(records_.remove(entry.set.verdict()));
  return {};
}

Result<> Catalog::collect_dead(Duration limit) {
  const Result<KeyList> claims = records_.list(Set::claims_of(name_));
  LH_TRY(claims);
  Result<RecordList> unchanged = records_.get_many(claims->keys, 0s);
  LH_TRY(unchanged);
  client::Call call(*client::Internals::core(records_.client()));
  const auto silent = [](const std::optional<Record>& claim) { return claim.has_value(); };
  while (std::ranges::any_of(*unchanged, silent) && boot_time() < call.started() + limit) {
    if (call.interrupted(boot_time())) return Error{Errc::kInterrupted, "interrupted"};
    rpc::sleep(10ms);
    const Result<RecordList> now = records_.get_many(claims->keys, 0s);
    LH_TRY(now);
    for (size_t i = 0; i < now->size(); ++i) {
      std::optional<Record>& claim = (*unchanged)[i];
      if (claim && (!(*now)[i] || (*now)[i]->version != claim->version)) claim.reset();
    }
  }
  return collect();
}

}  // namespace leasehold::weights
