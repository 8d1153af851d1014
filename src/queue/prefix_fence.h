// Shuts out the puts of items that were sent before their keys were removed by prefix. Such a put
// may have been acknowledged, by way of a standby or a retry. A writer that still waits sends it
// again.
//
// It is one for the node, since a prefix has keys in every partition. Heights are in the node's
// ticks, as a floor is within its term.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <optional>

#include "base/mutex.h"

namespace leasehold::queue {

class PrefixFence {
 public:
  void raise(std::string_view prefix, uint64_t ticks);
  // Nothing if a put with that floor passes, and otherwise the floor that it needs.
  std::optional<uint64_t> refuses(std::string_view key, uint64_t floor);

 private:
  using Heights = absl::flat_hash_map<uint64_t, uint64_t>;  // By the hash of a prefix.

  Mutex mutex_;
  Heights recent_ ABSL_GUARDED_BY(mutex_);
  Heights older_ ABSL_GUARDED_BY(mutex_);
  uint64_t for_all_ ABSL_GUARDED_BY(mutex_) = 0;  // Stands for the prefixes before those.
  uint64_t given_ ABSL_GUARDED_BY(mutex_) = 0;    // To a writer, as its floor.
  std::atomic<uint64_t> highest_{0};
};

}  // namespace leasehold::queue
