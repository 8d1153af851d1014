// Client::save.
#include "base/error.h"
#include "save/copier.h"
#include "save/losses.h"
#include "save/queues.h"
#include "save/weights.h"

namespace leasehold {
namespace {

Error partly_loaded(std::string_view mark) {
  return fail(Errc::kInvalidArgument,
              "'{}' is only partly loaded, so nothing was saved. Load it again, with 'replace', or "
              "remove the key '{}' to accept it as it is",
              printable(mark.substr(0, mark.size() - wire::kLoadMark.size())), printable(mark));
}

// Gives what the nodes said at the cut.
Result<std::vector<wire::Cut>> copy_snapshot(client::Core& core, const save::Losses& losses,
                                             save::FileWriter& file, save::Index& index,
                                             const ProgressReport& progress) {
  index.entries.clear();
  LH_TRY(file.clear());
  save::Snapshot snapshot(core, index.prefix);
  LH_TRY(snapshot.take());
  LH_TRY(losses.check_none_since(core));
  for (const wire::Cut& cut : snapshot.cuts()) {
    if (!cut.load_mark.empty()) return partly_loaded(cut.load_mark);
  }
  // A few nodes may only have missed that load's end.
  const auto count = [&](auto test) { return std::ranges::count_if(snapshot.cuts(), test); };
  if (2 * count(&wire::Cut::unfinished_load) >
      count([](const wire::Cut& cut) { return !cut.headed.empty(); })) {
    return fail(Errc::kInvalidArgument,
                "'{}' is only partly loaded, so nothing was saved. Load it again, with 'replace'",
                printable(index.prefix));
  }
  std::atomic<uint64_t> copied{0};
  save::Workers workers(core, [&] {
    if (progress) progress(snapshot.fraction_walked(), copied);
  });
  Mutex mutex;
  LH_TRY(workers.run([&]() -> Result<> {
    save::Copier copier(core, snapshot, file, copied);
    save::Entries own;
    LH_TRY(snapshot.walk(workers, [&](auto seen) { return copier.copy(seen, own); }));
    const Lock lock(mutex);
    std::ranges::move(own, std::back_inserter(index.entries));
    return {};
  }));
  return std::vector(snapshot.cuts().begin(), snapshot.cuts().end());
}

Result<> check_whole(const save::Index& index) {
  const auto mark = std::ranges::find_if(index.entries, save::is_load_mark);
  if (mark != index.entries.end()) return partly_loaded(mark->key);
  return save::check_weights_whole(index);
}

bool has_nothing(const save::Index& index) {
  return std::ranges::all_of(index.entries, save::is_receipt);
}

// What decides whether a new save may replace the last.
struct Candidate {
  // A new run may use an old one's folder on other nodes. But a client that has seen its node start
  // empty, or any client of a cluster that has lost partitions, has only what was left.
  bool follows_a_loss(const save::Source& last) const {
    const bool is_same_job =
        last.client == source.client || (last.cluster != 0 && last.cluster == source.cluster);
    return is_same_job && last.era != source.era && !was_loaded;
  }

  std::string_view prefix;
  save::Source source;
  bool is_empty = false;
  bool was_loaded = true;  // Since the last loss.
};

Result<> check_replaceable(const save::FileWriter& file, const std::string& folder,
                           const Candidate& next) {
  const std::string_view prefix = next.prefix;
  const Maybe<save::Index> found = file.last_save();
  if (!found.ok())
    return fail(found.error().code, "{}. It was not replaced", found.error().message);
  const std::optional<save::Index>& last = *found;
  if (last && last->prefix != prefix) {
    return fail(Errc::kInvalidArgument, "'{}' holds a save of '{}', so '{}' needs another folder",
                printable(folder), printable(last->prefix), printable(prefix));
  }
  if (!last || has_nothing(*last)) return {};
  if (next.follows_a_loss(last->source)) {
    return fail(Errc::kUnavailable,
                "the nodes have lost data since the save in '{}', so it was not replaced. Load a "
                "save, or use another folder",
                printable(folder));
  }
  if (next.is_empty) {
    return fail(Errc::kInvalidArgument, "'{}' is empty, so its save in '{}' was not replaced",
                printable(prefix), printable(folder));
  }
  return {};
}

}  // namespace

Result<SaveSummary> Client::save(std::string_view prefix, const std::string& folder,
                                 const ProgressReport& progress) const {
  if (!check_key(prefix).ok())
    return Error{Errc::kInvalidArgument, "a save's prefix has 1 to 1024 bytes"};
  save::FileWriter file(folder);
  LH_TRY(file.open());
  LH_TRY(check_replaceable(file, folder, {prefix}));
  client::Core& core = *cores_->core();
  const Result<save::Losses> losses = save::Losses::so_far(core);
  LH_TRY(losses);
  save::Index index{.prefix = std::string(prefix),
                    .source = {losses->cluster, losses->era(), core.salt}};
  std::vector<wire::Cut> cuts;
  LH_TRY(save::restart_if_lost([&]() -> Result<> {
    Result<std::vector<wire::Cut>> copied = copy_snapshot(core, *losses, file, index, progress);
    LH_TRY(copied);
    cuts = std::move(*copied);
    return {};
  }));
  save::settle_queues(index.entries);
  index.source.narrow_queues = save::narrow_queues(
      index.entries,
      std::ranges::count_if(cuts, [](const wire::Cut& cut) { return !cut.headed.empty(); }));
  LH_TRY(check_whole(index));
  LH_TRY(file.finish(index));
  SaveSummary summary = index.summary();
  const Candidate next{prefix, index.source, has_nothing(index),
                       std::ranges::count(cuts, losses->era(), &wire::Cut::loaded_in) > 0};
  index = {};  // The last save's takes its place in memory.
  LH_TRY(check_replaceable(file, folder, next));
  LH_TRY(file.commit());
  if (progress) progress(1, summary.bytes);
  return summary;
}

}  // namespace leasehold
