// What a node counts. Each shard keeps its own counts under its lock.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace leasehold::store {

// Those before kRemoves change most often, and share their cache lines.
enum Counter : uint8_t {
  kGrants,
  kReleases,
  kPuts,
  kPutBytes,
  kObjects,
  kPayloadBytes,
  kEvictions,
  kEvictedBytes,
  kEvictionCandidates,
  kRemoves,
  kMisses,
  kRenewals,
  kStaleReleases,
  kDuplicateReleases,
  kEvictedUnread,
  kConsumed,
  kTtlExpired,
  kRepairObjects,
  kRepairBytes,
  kDamagedValues,
  kMirrorObjects,
  kMirrorBytes,
  kExpiredLeases,  // From here on, only a snapshot has them.
  kSealedWindows,
  kSealedPoolOverflows,
  kAwaitingExpiryBytes,
  kMetadataBytes,
  kCounterCount,
};

inline constexpr std::array<std::string_view, kCounterCount> kCounterNames{"grants",
                                                                           "releases",
                                                                           "puts",
                                                                           "put_bytes",
                                                                           "objects",
                                                                           "payload_bytes",
                                                                           "evictions",
                                                                           "evicted_bytes",
                                                                           "eviction_candidates",
                                                                           "removes",
                                                                           "misses",
                                                                           "renewals",
                                                                           "stale_releases",
                                                                           "duplicate_releases",
                                                                           "evicted_unread",
                                                                           "consumed",
                                                                           "ttl_expired",
                                                                           "repair_objects",
                                                                           "repair_bytes",
                                                                           "damaged_values",
                                                                           "mirror_objects",
                                                                           "mirror_bytes",
                                                                           "expired_leases",
                                                                           "sealed_windows",
                                                                           "sealed_pool_overflows",
                                                                           "awaiting_expiry_bytes",
                                                                           "metadata_bytes"};

using Counters = std::array<uint64_t, kCounterCount>;

}  // namespace leasehold::store
