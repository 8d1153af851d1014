// How a queue's limit is split over the nodes.
//
// Invariant: writers with the same map come to the same shares, to within one put.
#pragma once

#include "client/placement/placement.h"

namespace leasehold::client {

// A limit is split evenly over as many nodes as can each have this much.
inline constexpr uint64_t kLeastShare = 16 * kMiB;

// Items of parts are spread as partitions are, and so is their limit.
inline uint64_t share_of(uint64_t bytes, uint64_t partitions, const Routes& routes) {
  const uint64_t all = routes.duties_in_all();
  return bytes / all * partitions + bytes % all * partitions / all;
}

struct Limit {
  // `job_limit` is 0 if it is not known. `bytes` are to be put in one place.
  Limit(uint64_t limit, uint64_t job_limit, uint64_t bytes, const Routes& routes);

  // `rank` is the holder's place among them, in an order that all writers have.
  uint64_t share_of(size_t rank) const { return rank < larger ? larger_share : share; }

  size_t holders = 1;
  uint64_t share = 0;      // 0 if there is no limit.
  uint64_t small_job = 0;  // A job with no more than this would need more holders.
  // Small shares would each waste much of a put. So that many have room for one more.
  size_t larger = 0;
  uint64_t larger_share = 0;
};

}  // namespace leasehold::client
