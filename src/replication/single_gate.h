// Holds back a key of a single partition until the map admits it, and keeps what the node must ask
// the editor for. See wire/single_prefixes.h.
#pragma once

#include <array>
#include <atomic>
#include <set>

#include "base/mutex.h"
#include "wire/partition_map.h"

namespace leasehold::replication {

class SingleGate {
 public:
  void adopt(const PartitionMap& map);
  bool admits(std::string_view key) const;
  void note_request(std::string_view key);
  void want(PrefixHash hash);
  // Those that requests have named, or that an earlier map had, and that the present map lacks.
  std::vector<PrefixHash> wanted() const;

 private:
  bool is_listed(PrefixHash hash) const { return (listed_[hash / 64] >> hash % 64 & 1) != 0; }

  std::atomic<bool> admits_all_{false};
  std::array<std::atomic<uint64_t>, (UINT16_MAX + 1) / 64> listed_{};
  mutable Mutex mutex_;
  std::set<PrefixHash> known_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::replication
