// The slots of the object table that are promised to puts which are about to reserve room.
//
// Invariant: no new put takes a slot that a promise needs. Both ask under the shard's lock. So a
// put that has evicted for its bytes on one copy is not refused a slot by another.
// A put that waits for a slot counts as promised one, to all that come after it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "cluster/types.h"
#include "wire/slot_promise.h"

namespace leasehold::cluster {

class RoomQueue;

class SlotPromises {
 public:
  explicit SlotPromises(const Clock& clock) : clock_(clock) {}

  // False if the slots that are left are promised to others.
  bool promise(const Locked& at, const Key& key, uint64_t id);
  // Answers it once it has its promise, or with kFull after a while.
  void wait(const Locked& at, const wire::PromiseSlot& request, Waiter waiter);
  // Call after anything that may have freed a slot. It leaves no shard locked.
  void serve(Replica& replica, Context& context);
  // Ends the put's promise. False if it has none, and the slots that are left are promised.
  bool take(const Locked& at, const Key& key, uint64_t id);
  bool holds(const Locked& at, uint64_t id);
  // Call as the put's value arrives.
  void renew(uint64_t id);
  void cancel(uint64_t id);
  // A promise does not lapse while its put has room, or waits for it.
  void expire(RoomQueue& rooms);

 private:
  struct Promise {
    uint32_t shard;
    Time deadline;
  };

  struct Request {
    wire::PromiseSlot asked;
    std::string key;  // That of `asked` is gone.
    PartitionId partition;
    Waiter waiter;
    Time deadline;
    wire::Why why_full;
  };

  void grant(uint32_t shard, uint64_t id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void serve_line(const Locked& at);
  // Takes those for which it is true out of the shard's line.
  template <typename Leaves>
  void dequeue_if(uint32_t shard, Leaves leaves) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::vector<uint64_t> overdue();
  bool end(uint64_t id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool leaves_promised(const Locked& at, const Key& key) const;

  Mutex mutex_;  // No shard is locked under it.
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, Promise> promises_ ABSL_GUARDED_BY(mutex_);
  std::array<std::atomic<uint32_t>, store::kShards> counts_{};  // So that most puts take no lock.
  std::array<std::list<Request>, store::kShards> lines_ ABSL_GUARDED_BY(mutex_);
  std::atomic<uint32_t> awaited_{0};  // A bit for each shard that has a line.
};

}  // namespace leasehold::cluster
