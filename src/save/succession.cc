#include "save/succession.h"

#include <set>

#include "base/error.h"
#include "save/queues.h"

namespace leasehold::save {
namespace {

// Only a new run, which shares nothing with the old one, may take its folder without loading it.
bool follows_a_loss(const Candidate& next, const Source& maker, std::vector<Source> homes) {
  const Source& here = next.source;
  homes.push_back(maker);
  if (next.was_loaded || std::ranges::count(homes, here.era, &Source::era) > 0) return false;
  if (next.has_lost_partitions) return true;
  if (maker.era == 0) return !next.was_upgraded;  // Format 1 names no source.
  return std::ranges::any_of(homes, [&](const Source& home) {
    return home.client == here.client || (home.cluster != 0 && home.cluster == here.cluster) ||
           std::ranges::find_first_of(home.addresses, here.addresses) != home.addresses.end();
  });
}

}  // namespace

Source source_of(client::Core& core, const Losses& losses) {
  std::set<std::string> all;
  for (const client::Endpoint* node : core.router.endpoints()) all.insert(node->address());
  return {losses.cluster, losses.era(), core.salt, {}, {all.begin(), all.end()}};
}

Result<> check_replaceable(const FileWriter& file, const std::string& folder,
                           const Candidate& next) {
  const std::string_view prefix = next.prefix;
  const Maybe<Index> found = file.last_save();
  if (!found.ok()) return restate(found.error(), "{}. It was not replaced", found.error().message);
  const std::optional<Index>& last = *found;
  if (last && last->prefix != prefix) {
    return fail(Errc::kInvalidArgument, "'{}' holds a save of '{}', so '{}' needs another folder",
                printable(folder), printable(last->prefix), printable(prefix));
  }
  if (!last || has_nothing(*last)) return {};
  const Result<std::vector<Source>> loads = file.loads();
  LH_TRY(loads);
  if (follows_a_loss(next, last->source, *loads)) {
    return fail(Errc::kUnavailable,
                "the nodes have lost data since the save in '{}', so it was not replaced. Load a "
                "save, or remove that one, or use another folder",
                printable(folder));
  }
  if (next.is_empty) {
    return fail(Errc::kInvalidArgument, "'{}' is empty, so its save in '{}' was not replaced",
                printable(prefix), printable(folder));
  }
  return {};
}

}  // namespace leasehold::save
