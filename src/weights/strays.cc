#include "weights/strays.h"

#include <map>

#include "base/error.h"
#include "weights/catalog.h"
#include "weights/delta/bases.h"

namespace leasehold::weights {
namespace {

// Whether a set that has no slot is not current, and never will be. Its slot was lost if it still
// has its mark, and then the rules of catalog.h apply.
Result<bool> is_finished(Records& records, Catalog& catalog, const Set& set) {
  const Maybe<Record> mark = records.get(set.mark());
  LH_TRY(mark);
  if (!*mark) return true;
  const Maybe<Record> claim = records.get(set.claim());
  LH_TRY(claim);
  if (*claim) return false;
  const Maybe<Record> verdict = records.get(set.verdict());
  LH_TRY(verdict);
  if (!*verdict) return catalog.condemn(set);
  Maybe<Manifest> last = catalog.last_manifest();
  LH_TRY(last);
  const std::optional<Manifest> confirmed = Manifest::of_verdict(set, (*verdict)->value);
  if (!confirmed || !*last) return true;
  const Maybe<Manifest> current = catalog.current(*std::move(last));
  LH_TRY(current);
  return *current && (*current)->version > confirmed->version &&
         std::ranges::count((*current)->set.needs, set.id) == 0;
}

}  // namespace

// A slot is put before its shards, so the slots are listed after them.
Result<> free_strays(Records& records, const std::string& name) {
  const std::string prefix = Set::shards_of(name);
  const Result<KeyList> shards = records.list(prefix);
  LH_TRY(shards);
  std::map<std::string, std::vector<std::string>> strays;  // By the id of their set.
  for (const std::string& key : shards->keys)
    strays[key.substr(prefix.size(), key.find('/', prefix.size()) - prefix.size())].push_back(key);
  const Result<KeyList> marks = records.list(Set::marks_of(name));
  LH_TRY(marks);
  for (const std::string& key : marks->keys) strays.try_emplace(key.substr(key.rfind('/') + 1));
  if (strays.empty()) return {};
  Catalog catalog(records, name);
  Maybe<Manifest> current = strays.size() > 1 ? catalog.last_manifest() : Maybe<Manifest>();
  if (current.ok()) current = catalog.current(*current);
  LH_TRY(current);
  const Result<std::vector<Set>> sets = catalog.sets();
  LH_TRY(sets);
  const Result<> freed =
      *current ? delta::free_leftover_bases(records, **current, *sets, shards->keys) : Result<>();
  if (!failed_with(freed, Errc::kFull)) LH_TRY(freed);
  for (const Set& set : *sets) strays.erase(set.id);
  for (const auto& [id, keys] : strays) {
    const Set set{.name = name, .id = id, .sizes = {0}};
    const Result<bool> finished = is_finished(records, catalog, set);
    if (!failed_with(finished, Errc::kFull)) LH_TRY(finished);
    if (!finished.ok() || !*finished) continue;
    LH_TRY(records.remove(set.mark()));
    LH_TRY(records.remove(set.verdict()));
    if (!keys.empty()) LH_TRY(records.remove_many(keys));
  }
  return {};
}

// A listing misses a put that is on its way, so the keys that are known are removed by name.
Result<> free_shards(Records& records, const Set& set, std::optional<size_t> stream) {
  std::vector<std::string> known;
  for (size_t each = 0; each < set.sizes.size(); ++each) {
    if (each == stream.value_or(each))
      std::ranges::move(set.shards_and_spares(each), std::back_inserter(known));
  }
  if (!stream) known.push_back(set.mark());
  if (!known.empty()) LH_TRY(records.remove_many(known));
  const Result<KeyList> rest =
      records.list(stream ? fmt::format("{}{}.", set.prefix(), *stream) : set.prefix());
  if (failed_with(rest, Errc::kUnavailable)) return {};  // They are strays from now on.
  LH_TRY(rest);
  if (!rest->keys.empty()) LH_TRY(records.remove_many(rest->keys));
  return {};
}

}  // namespace leasehold::weights
