#include "save/succession.h"

#include "base/error.h"
#include "save/queues.h"

namespace leasehold::save {
namespace {

Maybe<Index> last_save_of(const FileWriter& file, std::string_view prefix) {
  Maybe<Index> found = file.last_save();
  if (!found.ok()) return restate(found.error(), "{}. It was not replaced", found.error().message);
  if (const std::optional<Index>& last = *found; last && last->prefix != prefix) {
    return fail(Errc::kInvalidArgument, "'{}' holds a save of '{}', so '{}' needs another folder",
                printable(file.folder_name()), printable(last->prefix), printable(prefix));
  }
  return found;
}

bool descends_from(const Successor& next, const Source& maker, std::span<const Source> loads) {
  const auto is_ours = [&](uint64_t era) { return next.losses.are_none_since(era); };
  if (is_ours(maker.era) || std::ranges::any_of(loads, is_ours, &Source::era) ||
      std::ranges::any_of(next.cuts, is_ours, &wire::Cut::loaded_in))
    return true;
  // Format 1 names no source, so the nodes of its time are taken for it.
  return maker.era == 0 && !next.losses.has_lost_partitions() &&
         std::ranges::any_of(next.cuts, &wire::Cut::was_upgraded);
}

}  // namespace

Result<> check_folder_is_for(const FileWriter& file, std::string_view prefix) {
  LH_TRY(last_save_of(file, prefix));
  return {};
}

Result<> check_replaceable(const FileWriter& file, const Successor& next) {
  const Maybe<Index> found = last_save_of(file, next.prefix);
  LH_TRY(found);
  const std::optional<Index>& last = *found;
  if (!last || has_nothing(*last)) return {};
  const Result<std::vector<Source>> loads = file.loads();
  LH_TRY(loads);
  if (!descends_from(next, last->source, *loads)) {
    return fail(Errc::kUnavailable,
                "the nodes have lost data since the save in '{}', or have never loaded it, so it "
                "was not replaced. Load a save, or remove that one, or use another folder",
                printable(file.folder_name()));
  }
  if (next.is_empty) {
    return fail(Errc::kInvalidArgument, "'{}' is empty, so its save in '{}' was not replaced",
                printable(next.prefix), printable(file.folder_name()));
  }
  return {};
}

}  // namespace leasehold::save
