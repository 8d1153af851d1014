#include "client/queue/queue_limit.h"

#include <absl/numeric/int128.h>

namespace leasehold::client {
namespace {

// In a small job, a share may be as little as this part of what the job has for each head. With
// larger ones, the queue could take all of that on some nodes, and leave the job's keys no room.
constexpr uint64_t kSharesInAJobs = 16;

uint64_t capped(absl::uint128 number) {
  return static_cast<uint64_t>(std::min<absl::uint128>(number, UINT64_MAX));
}

}  // namespace

Limit::Limit(uint64_t limit, uint64_t job_limit, uint64_t bytes, const Routes& routes) {
  if (limit == 0) return;
  const auto heads =
      std::clamp<uint64_t>(std::ranges::count(may_hold_a_share(routes), true), 1, limit);
  const auto fewest = std::clamp<uint64_t>(limit / kLeastShare, 1, heads);
  const absl::uint128 weight = absl::uint128(limit) * heads * kSharesInAJobs;
  const uint64_t all =
      job_limit == 0 ? fewest : std::clamp(capped(weight / job_limit), fewest, heads);
  share = limit / all;
  // A node with none of the queue admits more than a share, so large puts keep to fewer nodes.
  const uint64_t puts = limit / std::max<uint64_t>(bytes, 1);
  holders = std::clamp(puts, fewest, all);
  larger = all > fewest ? puts % holders : 0;
  larger_share = (puts / holders + 1) * bytes;
  if (job_limit == 0 && fewest < heads) small_job = capped(weight / (fewest + 1));
}

}  // namespace leasehold::client
