// Removes the receipts that nothing can need any more.
//
// Invariant: a receipt goes only if, once its writer could make no more attempts, every partition
// was seen with no undecided standby of its item. Until then one may come to ask about it. Those of
// other items do not hold it up, since they may be waiting for its slot.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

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
  void on_reply(uint32_t id, const wire::StandbyCensus& census);
  size_t size();
  void add_states(PartitionId partition, std::vector<store::ItemState>& states);

 private:
  struct Entry {
    uint32_t slot;
    uint32_t stamp;
    Time spent_at;  // From then on, no attempt at its item can come.
    wire::ItemGroup group;
  };
  struct Due {
    std::vector<std::pair<PartitionId, Entry>> needless;
    std::vector<NodeId> to_ask;
    uint32_t request = 0;
  };

  struct Round {  // Of questions to all the heads.
    Time asked_at{0};
    uint64_t headed = 0;  // The sum of its answers.
    absl::btree_set<wire::ItemGroup> undecided;
  };

  Due look_at_some();

  Standbys& standbys_;
  Mutex mutex_;
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  Heads heads_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<ItemId, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  ItemId cursor_ ABSL_GUARDED_BY(mutex_);
  uint32_t request_ ABSL_GUARDED_BY(mutex_) = 0;  // Of the latest round.
  Round latest_ ABSL_GUARDED_BY(mutex_);
  Round complete_ ABSL_GUARDED_BY(mutex_);  // The last whose answers covered every partition.
};

}  // namespace leasehold::queue
