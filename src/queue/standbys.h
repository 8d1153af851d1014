// A writer that cannot tell whether its put was stored does not wait to find out. It stores a
// standby on nodes that are up. The standby's head then asks the head of the item's own key which
// of the two counts.
//
// Invariant: a standby is delivered only once the item's key holds a receipt that names it, so that
// no attempt can store the item there. It is removed only once that key holds anything else. If
// a loss may have emptied that key, the item may have been delivered, so the standby says so.
#pragma once

#include <absl/container/btree_map.h>

#include "cluster/engine.h"
#include "queue/registry.h"

namespace leasehold::queue {

// Those that are undecided. It has a lock of its own, which is taken after a shard's.
class Standbys {
 public:
  explicit Standbys(Registry& registry) : registry_(registry) {}

  void observe(ItemId id, store::Object object, bool live);
  // `losses` counts the times that a partition has lost its keys.
  void adopt(const Heads& heads, uint64_t losses);
  void tick(cluster::Engine& engine, cluster::Context& context, Time now);
  void on_reply(const wire::Header& header);

  wire::StandbyCensus census(cluster::Replica& replica, cluster::Context& context);

 private:
  struct Standby {
    std::string key;
    uint64_t losses = 0;  // Before its put, or fewer.
    bool needless = false;
    uint32_t request = 0;  // That is in flight, or 0.
    Term term = 0;         // Of the item's partition, at the last request.
    Time due{0};
  };
  struct Step {
    ItemId id;
    Standby standby;
    NodeId decider;
  };

  uint64_t add_those_in_store(std::vector<wire::ItemGroup>& undecided);
  std::vector<Step> due_steps(const cluster::Replica& replica, Time now);

  Registry& registry_;
  Mutex mutex_;
  Heads heads_ ABSL_GUARDED_BY(mutex_);
  uint64_t losses_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::btree_map<ItemId, Standby> standbys_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<uint32_t, ItemId> requests_ ABSL_GUARDED_BY(mutex_);
  uint32_t sent_ ABSL_GUARDED_BY(mutex_) = 0;
  Time now_ ABSL_GUARDED_BY(mutex_){0};  // At the last tick.
};

}  // namespace leasehold::queue
