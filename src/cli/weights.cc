// The commands on weights, which are one file here.
#include "leasehold/weights.h"

#include "base/units.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"

namespace leasehold::cli {
namespace {

// The links idle between reads of a set that is not on this host yet, so those are long.
constexpr uint64_t kBufferSize = 256 * kMiB;
constexpr int kMaxHolds = 8;

Result<std::vector<weights::Range>> cut_up(const weights::Contents& set) {
  if (!set.index.empty() || set.sizes.size() != 1)
    return Error{Errc::kInvalidArgument,
                 "these weights are not one file; a program must read them"};
  std::vector<weights::Range> ranges;
  for (uint64_t at = 0; at < set.sizes[0]; at += kBufferSize)
    ranges.push_back({0, {static_cast<int64_t>(at), std::min(kBufferSize, set.sizes[0] - at)}});
  return ranges;
}

}  // namespace

void weights_publish(const Session& session, const WeightsArgs& args) {
  Version version = 0;
  store_value(session, {.file = args.file, .sharded = true}, args.publish.wait, [&](Bytes value) {
    version = must(weights::publish(session.client, args.name, {&value, 1}, args.publish));
  });
  print(fmt::format("{}\n", version));
}

void weights_fetch(const Session& session, const WeightsArgs& args) {
  Output output(args.file);
  Progress progress(session.quiet, "waiting for the weights");
  const weights::HoldOptions options{args.newer_than, args.wait, cut_up};
  std::optional<weights::Snapshot> held =
      must(weights::Snapshot::hold(session.client, args.name, options));
  if (!held) {
    quit(Exit::kMiss, "there are no {}weights called '{}'", args.newer_than != 0 ? "newer " : "",
         printable(args.name));
  }
  const Version version = held->version();
  const uint64_t size = held->contents().sizes[0];
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(std::min(size, kBufferSize));
  int holds = 1;
  for (uint64_t done = 0; done < size;) {
    quit_if_stop_requested();
    progress.set(format_size(done) + " of " + format_size(size));
    const std::array part{MutableBytes(buffer.get(), std::min(kBufferSize, size - done))};
    const Result<> read = held->read(part, done / kBufferSize);
    if (read.ok()) {
      output.write(part[0]);
      done += part[0].size();
      continue;
    }
    if (read.error().code != Errc::kLeaseInvalid) quit(read.error());
    if (++holds > kMaxHolds) quit(Exit::kUnavailable, "{}", read.error().message);
    held = must(weights::Snapshot::hold(session.client, args.name, {.choose = cut_up}));
    if (!held || held->version() != version)
      quit(Exit::kChanged, "a lease ended, and '{}' has since changed", printable(args.name));
  }
  output.commit();
  if (!output.is_standard()) print(fmt::format("{}\n", version));
}

void weights_remove(const Session& session, const WeightsArgs& args) {
  if (!must(weights::remove(session.client, args.name)))
    quit(Exit::kMiss, "there are no weights called '{}'", printable(args.name));
}

}  // namespace leasehold::cli
