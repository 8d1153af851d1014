// Hinted handoff. A writer that cannot tell whether its put was stored does not wait to find out.
// It stores a standby on nodes that are up, and the head of that copies it to the item's own key.
//
// Invariant: a standby is never delivered, and is removed only once the item's head has said that
// its key exists, as an item or a receipt. So the item is delivered under that key, and no other.
#pragma once

#include <absl/container/btree_map.h>

#include "cluster/engine.h"
#include "leasehold/queue_stats.h"
#include "queue/heads.h"
#include "queue/removal.h"

namespace leasehold::queue {

// It has a lock of its own, which is taken after a shard's.
class Standbys {
 public:
  void observe(wire::ItemId id, store::Object object, bool live);
  void adopt(const Heads& heads);
  void tick(cluster::Engine& engine, cluster::Context& context, Time now);
  void on_reply(const wire::Header& header, const wire::Outcome& outcome);
  // Of the partitions that this node heads, by the name of their queue.
  std::map<std::string, QueueStats, std::less<>> stats() const;

 private:
  struct Standby {
    std::string key;
    uint64_t size = 0;
    bool copied = false;
    uint32_t request = 0;  // That is in flight, or 0.
    Term term = 0;         // Of the item's partition, at the last attempt.
    Version floor = 0;     // That its head has asked for.
    Time due{0};
  };
  struct Attempt {
    wire::ItemId id;
    Standby standby;
    Heads::Head head;
  };

  std::vector<Attempt> due_attempts(const cluster::Replica& replica, Time now);
  static void send(cluster::Engine& engine, const cluster::Locked& at, store::Object value,
                   const Attempt& attempt);

  mutable Mutex mutex_;
  Heads heads_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<wire::ItemId, Standby> standbys_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<uint32_t, wire::ItemId> requests_ ABSL_GUARDED_BY(mutex_);
  uint32_t sent_ ABSL_GUARDED_BY(mutex_) = 0;
  Time now_ ABSL_GUARDED_BY(mutex_){0};  // At the last tick.
};

}  // namespace leasehold::queue
