// Client::save.
#include "base/error.h"
#include "save/copier.h"
#include "save/queues.h"

namespace leasehold {
namespace {

Result<> copy_snapshot(client::Core& core, save::FileWriter& file, save::Index& index,
                       const ProgressReport& progress) {
  index.entries.clear();
  LH_TRY(file.clear());
  save::Snapshot snapshot(core, index.prefix);
  LH_TRY(snapshot.take());
  std::atomic<uint64_t> copied{0};
  save::Workers workers(core, [&] {
    if (progress) progress(snapshot.fraction_walked(), copied);
  });
  Mutex mutex;
  return workers.run([&]() -> Result<> {
    save::Copier copier(core, snapshot, file, copied);
    save::Entries own;
    LH_TRY(snapshot.walk(workers, [&](auto seen) { return copier.copy(seen, own); }));
    const Lock lock(mutex);
    std::ranges::move(own, std::back_inserter(index.entries));
    return {};
  });
}

Result<> check_replaceable(const std::string& folder, std::string_view prefix) {
  const Result<save::Index> last = save::FileReader().open(folder);
  if (!last.ok() || last->prefix == prefix) return {};
  return fail(Errc::kInvalidArgument, "'{}' holds a save of '{}', so '{}' needs another folder",
              printable(folder), printable(last->prefix), printable(prefix));
}

}  // namespace

Result<SaveSummary> Client::save(std::string_view prefix, const std::string& folder,
                                 const ProgressReport& progress) const {
  if (!check_key(prefix).ok())
    return Error{Errc::kInvalidArgument, "a save's prefix has 1 to 1024 bytes"};
  save::FileWriter file(folder);
  LH_TRY(file.open());
  LH_TRY(check_replaceable(folder, prefix));
  save::Index index{std::string(prefix)};
  LH_TRY(
      save::restart_if_lost([&] { return copy_snapshot(*cores_->core(), file, index, progress); }));
  save::settle_queues(index.entries);
  LH_TRY(file.commit(index));
  SaveSummary summary = index.summary();
  if (progress) progress(1, summary.bytes);
  return summary;
}

}  // namespace leasehold
