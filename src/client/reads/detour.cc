#include "client/reads/detour.h"

#include "client/reads/lookup.h"

namespace leasehold::client {

void Detours::find(Call& call, std::span<const RangeRead* const> reads, Duration limit) {
  std::vector<std::string_view> keys;
  std::vector<const RangeRead*> wanted;
  FoundList found;
  for (const RangeRead* read : reads) {
    if (!may_have_one(*read) || !found_.try_emplace(read).second) continue;
    read->holding->endpoint.note_slow(boot_time());  // So that the lookup begins elsewhere.
    found.push_back({.index = keys.size()});
    keys.push_back(read->key);
    wanted.push_back(read);
  }
  if (wanted.empty()) return;
  Call brief = call.briefly(limit);
  look_up(brief, keys, found, Want::kLease);
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (found[i].holding && &found[i].holding->endpoint != &wanted[i]->holding->endpoint)
      found_[wanted[i]] = std::move(found[i].holding);
    if (found[i].error) found_.erase(wanted[i]);
  }
}

Holding* Detours::found_for(const RangeRead& read) const {
  const auto known = found_.find(&read);
  return known == found_.end() ? nullptr : known->second.get();
}

// A cluster that has been founded anew may repeat a version.
Holding* Detours::of(const RangeRead& read) const {
  Holding* const other = found_for(read);
  const wire::Grant& own = read.holding->grant;
  return other != nullptr && other->grant.version == own.version && other->grant.size == own.size &&
                 other->grant.checksums == own.checksums
             ? other
             : nullptr;
}

bool Detours::is_outdated(const RangeRead& read) const {
  return found_for(read) != nullptr && of(read) == nullptr;
}

}  // namespace leasehold::client
