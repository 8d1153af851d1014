// Client::save.
#include "base/error.h"
#include "client/process.h"
#include "save/copier.h"
#include "save/queues.h"
#include "save/succession.h"
#include "save/weights.h"
#include "wire/marker.h"

namespace leasehold {
namespace {

Error partly_loaded(std::string_view mark) {
  return fail(Errc::kInvalidArgument,
              "'{}' is only partly loaded, so nothing was saved. Load it again, with 'replace', or "
              "remove the key '{}' to accept it as it is",
              printable(mark.substr(0, mark.size() - wire::kLoadMark.size())), printable(mark));
}

Result<> check_no_work_is_unfinished(std::span<const wire::Cut> cuts, std::string_view prefix) {
  std::vector<std::string> keys;
  for (const wire::Cut& cut : cuts) {
    if (!cut.load_mark.empty()) return partly_loaded(cut.load_mark);
    keys.insert(keys.end(), cut.markers.begin(), cut.markers.end());
  }
  const std::vector<wire::Marker> work = wire::unfinished_work(wire::markers_in(keys), prefix);
  if (work.empty()) return {};
  if (work[0].kind == wire::Marker::Kind::kLoad) {
    return fail(Errc::kInvalidArgument,
                "'{}' is only partly loaded, so nothing was saved. Load it again, with 'replace'",
                printable(work[0].start));
  }
  return fail(Errc::kInvalidArgument,
              "'{}' is only partly removed, so nothing was saved. Repeat the removal of '{}', or "
              "load the prefix with 'replace'",
              printable(prefix), printable(work[0].start));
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
  LH_TRY(check_no_work_is_unfinished(snapshot.cuts(), index.prefix));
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

}  // namespace

Result<SaveSummary> Client::save(std::string_view prefix, const std::string& folder,
                                 const ProgressReport& progress) const {
  if (!check_key(prefix).ok())
    return Error{Errc::kInvalidArgument, "a save's prefix has 1 to 1024 bytes"};
  save::FileWriter file(folder);
  LH_TRY(file.open());
  LH_TRY(save::check_folder_is_for(file, prefix));
  client::Core& core = *cores_->core();
  const Result<save::Losses> losses = save::Losses::so_far(core, prefix);
  LH_TRY(losses);
  save::Index index{.prefix = std::string(prefix), .source = {.era = losses->era()}};
  std::vector<wire::Cut> cuts;
  LH_TRY(save::restart_if_lost([&]() -> Result<> {
    Result<std::vector<wire::Cut>> copied = copy_snapshot(core, *losses, file, index, progress);
    LH_TRY(copied);
    cuts = std::move(*copied);
    return {};
  }));
  std::erase_if(index.entries, [](const save::Entry& each) { return is_marker_key(each.key); });
  save::settle_queues(index.entries);
  index.source.narrow_queues = save::narrow_queues(index.entries, cuts);
  LH_TRY(check_whole(index));
  LH_TRY(file.finish(index));
  SaveSummary summary = index.summary();
  const save::Successor next{prefix, save::has_nothing(index), *losses, cuts};
  index = {};  // The last save's takes its place in memory.
  LH_TRY(save::check_replaceable(file, next));
  LH_TRY(file.commit());
  if (progress) progress(1, summary.bytes);
  return summary;
}

}  // namespace leasehold
