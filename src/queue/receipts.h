// Removes the receipts that nothing can need any more.
//
// Invariant: a receipt goes only if, once its writer could make no more attempts, every partition
// was seen with no undecided standby. Until then one may come to ask about it.
#pragma once

#include <absl/container/btree_map.h>

#include "queue/standbys.h"

namespace leasehold::queue {

// It has a lock of its own, which is taken after a shard's.
class Receipts {
 public:
  Receipts(const Clock& clock, Standbys& standbys) : standbys_(standbys), clock_(clock) {}

  static bool awaits(uint32_t id) { return id % 4 == 2; }  // See Outbox.

  void observe(ItemId id, store::Object object, bool live);
  void adopt(const Heads& heads);
  void tick(cluster::Engine& engine, cluster::Context& context);
  void on_reply(uint32_t id, uint64_t decided);
  size_t size();

 private:
  struct Entry {
    uint32_t slot;
    uint32_t stamp;
    Time spent_at;  // From then on, no attempt at its item can come.
  };
  struct Due {
    std::vector<std::pair<PartitionId, Entry>> needless;
    std::vector<NodeId> to_ask;
    uint32_t request = 0;
  };

  Due look_at_some();

  Standbys& standbys_;
  Mutex mutex_;
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  Heads heads_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<ItemId, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  ItemId cursor_ ABSL_GUARDED_BY(mutex_);
  // The last round of questions.
  uint32_t request_ ABSL_GUARDED_BY(mutex_) = 0;
  Time asked_at_ ABSL_GUARDED_BY(mutex_){0};
  uint64_t decided_ ABSL_GUARDED_BY(mutex_) = 0;  // The sum of its answers.
  Time all_decided_at_ ABSL_GUARDED_BY(mutex_){0};
};

}  // namespace leasehold::queue
