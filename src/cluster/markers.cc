#include "cluster/markers.h"

#include "base/prefixed.h"
#include "wire/marker.h"

namespace leasehold::cluster {
namespace {

constexpr std::ptrdiff_t kMostMarkersInAShard = 32;
// Excuses last until the wider removal is repeated, and must not shut that out.
constexpr std::ptrdiff_t kMostMarkersForAnExcuse = kMostMarkersInAShard / 2;

}  // namespace

std::vector<std::string> markers_near(
    Engine& engine, Context& context, std::string_view prefix,
    absl::FunctionRef<bool(const Locked&, store::Object)> counts) {
  std::vector<std::string> keys = engine.prefix_locks.inherited_markers(prefix);
  for (uint32_t shard = 0; shard < store::kShards; ++shard) {
    for (const store::Object entry : context.guard.lock(shard).markers()) {
      const std::optional<wire::Marker> marker = wire::Marker::in(entry.key());
      if (marker && marker->may_overlap(prefix) &&
          counts(engine.replica.lock(context, Key(entry.key())), entry))
        keys.emplace_back(entry.key());
    }
  }
  context.guard.unlock();
  return keys;
}

bool has_marker_against(const Locked& at, std::string_view prefix) {
  return std::ranges::any_of(at.shard.markers(), [&](store::Object entry) {
    const std::optional<wire::Marker> marker = wire::Marker::in(entry.key());
    return marker && marker->tears(prefix) &&
           at.replica.partition_of(hash_key(entry.key())) == at.id;
  });
}

bool has_too_many_markers(const Locked& at, const JobTable& jobs, std::string_view new_key) {
  const std::optional<wire::Marker> marker = wire::Marker::in(new_key);
  if (!marker) return false;
  const JobRecord* job = job_of(jobs.records, marker->start);
  const auto count = std::ranges::count_if(at.shard.markers(), [&](store::Object entry) {
    return entry.key() != new_key && job_of(jobs.records, wire::subject_of(entry.key())) == job;
  });
  const bool is_excuse = marker->kind == wire::Marker::Kind::kWhole;
  return count >= (is_excuse ? kMostMarkersForAnExcuse : kMostMarkersInAShard);
}

}  // namespace leasehold::cluster
