// Keeps queues' limits in the segment, for a save that follows a restart and no put.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "segment/memo.h"

namespace leasehold::queue {

class SavedLimits {
 public:
  explicit SavedLimits(segment::Memory& memory);

  uint64_t of(std::string_view queue) const;  // As the last process left it, or 0.
  void replace(std::span<const std::pair<std::string_view, uint64_t>> limits);

 private:
  segment::Memo memo_;
  absl::flat_hash_map<uint64_t, uint64_t> found_;  // By the hash of the name.
};

}  // namespace leasehold::queue
