// A writer's copy of the stream that it last wrote.
#pragma once

#include <atomic>

#include "base/forks.h"
#include "weights/delta/history.h"

namespace leasehold::weights::delta {

struct Shadow {
  uint64_t group_bytes() const {
    return shards_in_a_group(history.shard_bytes) * history.shard_bytes;
  }
  Bytes shard(uint64_t part) const {
    const uint64_t at = part * history.shard_bytes;
    return {&groups[at / group_bytes()][at % group_bytes()],
            std::min(history.shard_bytes, size - at)};
  }

  History history;
  std::vector<std::unique_ptr<std::byte[]>> groups;
  uint64_t size = 0;
  uint64_t forks = forks_so_far();  // A child's copy would give the history a second heir.
};

// Keeps one between publishes. A writer takes it, so that no other has it meanwhile.
class ShadowKeeper {
 public:
  ShadowKeeper() = default;
  ShadowKeeper(const ShadowKeeper&) = delete;
  ShadowKeeper& operator=(const ShadowKeeper&) = delete;
  ~ShadowKeeper() { exchange(nullptr); }

  std::unique_ptr<Shadow> exchange(std::unique_ptr<Shadow> other) {
    return std::unique_ptr<Shadow>(kept_.exchange(other.release()));
  }

  // Tells a writer that is storing a new base to make do with what it has stored.
  std::atomic<bool> is_wanted{false};

 private:
  std::atomic<Shadow*> kept_{nullptr};
};

}  // namespace leasehold::weights::delta
