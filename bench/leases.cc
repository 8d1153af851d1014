#include "bench/leases.h"

#include <fmt/core.h>

#include <atomic>

#include "bench/failure.h"

namespace leasehold::bench {

size_t lease_all(const Client& client, Keys keys, std::vector<Lease>& leases) {
  size_t misses = 0;
  for (auto& result : client.lease_many(keys)) {
    if (auto lease = must(std::move(result))) {
      leases.push_back(std::move(*lease));
    } else {
      ++misses;
    }
  }
  return misses;
}

void check_lease(const Lease& lease, const Objects& objects, ObjectId id, Tally& tally) {
  const auto value = lease.read();
  if (!value.ok()) {
    static std::atomic<bool> warned{false};
    if (!warned.exchange(true)) fmt::print(stderr, "first failure: {}\n", value.error().message);
    ++tally.counts["failed"];
  } else if (!objects.matches(id, as_bytes(*value))) {
    ++tally.counts["wrong"];
  }
}

}  // namespace leasehold::bench
