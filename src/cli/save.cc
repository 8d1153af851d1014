// The commands save and load.
#include "base/units.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/output.h"
#include "cli/progress.h"

namespace leasehold::cli {
namespace {

void run_with_bar(const Session& session, std::string_view did,
                  const std::function<Result<SaveSummary>(const ProgressReport&)>& run) {
  constexpr int kWidth = 30;
  std::optional<Progress> progress(std::in_place, session.quiet, "starting");
  const SaveSummary summary = must(run([&](double fraction, uint64_t bytes) {
    const std::string bar(static_cast<size_t>(fraction * kWidth), '#');
    progress->set(fmt::format("[{:<{}}] {:.0f}%, {} {}", bar, kWidth, 100 * fraction,
                              format_size(bytes), did));
  }));
  progress.reset();
  print(fmt::format("{} '{}': {} objects, {}\n", did, printable(summary.prefix), summary.objects,
                    format_size(summary.bytes)));
}

}  // namespace

void save(const Session& session, const std::string& prefix, const std::string& folder) {
  run_with_bar(session, "saved",
               [&](const auto& report) { return session.client.save(prefix, folder, report); });
}

void load(const Session& session, const std::string& folder, bool replace) {
  run_with_bar(session, "loaded", [&](const auto& report) {
    return session.client.load(folder, {replace, report});
  });
}

}  // namespace leasehold::cli
