// Tells apart the counts that cannot be added to a tally, because they may have been already. So
// those that overlapped do not count as one.
//
// Invariant: it never says that fewer reads are left than there are. It may forget, to stay small.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "wire/messages.h"

namespace leasehold::replication {

using CountedId = std::pair<PartitionId, Version>;

// None of n leases had been counted when the first was granted. So if each found at most m reads
// left, they leave at most m - n.
inline uint32_t most_left_after(std::vector<uint32_t> found_left) {
  std::ranges::sort(found_left);
  uint32_t most = UINT32_MAX;
  uint32_t leases = 0;
  for (const uint32_t left : found_left) most = std::min(most, left - std::min(left, ++leases));
  return most;
}

class Roll {
 public:
  bool has(CountedId object) const { return objects_.contains(object); }

  // Gives how many of the object's reads can be left after all its counts here.
  uint32_t add(CountedId object, uint64_t count_id, uint32_t left_at_grant) {
    if (size_ >= kMostCounts) *this = {};
    auto& counts = objects_[object];
    if (counts.size() >= kMostOfOneObject) return most_left_after({left_at_grant});
    size_ += counts.emplace(count_id, left_at_grant).second ? 1 : 0;
    std::vector<uint32_t> found_left;
    found_left.reserve(counts.size());
    for (const auto& [id, left] : counts) found_left.push_back(left);
    return most_left_after(std::move(found_left));
  }

  void forget(CountedId object) {
    if (const auto entry = objects_.extract(object)) size_ -= entry.mapped().size();
  }

 private:
  static constexpr size_t kMostCounts = 16384;
  static constexpr size_t kMostOfOneObject = 1024;

  absl::flat_hash_map<CountedId, absl::flat_hash_map<uint64_t, uint32_t>> objects_;
  size_t size_ = 0;
};

}  // namespace leasehold::replication
