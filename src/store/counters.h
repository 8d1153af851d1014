// What a node counts. Each shard keeps its own counts under its lock.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace leasehold::store {

enum Counter : uint8_t {
  kPuts,
  kPutBytes,
  kGrants,
  kMisses,
  kRenewals,
  kReleases,
  kStaleReleases,
  kDuplicateReleases,
  kEvictions,
  kEvictedBytes,
  kEvictedUnread,
  kEvictionCandidates,
  kRemoves,
  kConsumed,
  kTtlExpired,
  kRepairObjects,
  kRepairBytes,
  kObjects,
  kPayloadBytes,
  kMirrorObjects,
  kMirrorBytes,
  kExpiredLeases,
  kSealedWindows,
  kSealedPoolOverflows,
  kAwaitingExpiryBytes,
  kMetadataBytes,
  kCounterCount,
};

inline constexpr std::array<std::string_view, kCounterCount> kCounterNames{"puts",
                                                                           "put_bytes",
                                                                           "grants",
                                                                           "misses",
                                                                           "renewals",
                                                                           "releases",
                                                                           "stale_releases",
                                                                           "duplicate_releases",
                                                                           "evictions",
                                                                           "evicted_bytes",
                                                                           "evicted_unread",
                                                                           "eviction_candidates",
                                                                           "removes",
                                                                           "consumed",
                                                                           "ttl_expired",
                                                                           "repair_objects",
                                                                           "repair_bytes",
                                                                           "objects",
                                                                           "payload_bytes",
                                                                           "mirror_objects",
                                                                           "mirror_bytes",
                                                                           "expired_leases",
                                                                           "sealed_windows",
                                                                           "sealed_pool_overflows",
                                                                           "awaiting_expiry_bytes",
                                                                           "metadata_bytes"};

using Counters = std::array<uint64_t, kCounterCount>;

}  // namespace leasehold::store
