// Shares a full node between repair and puts. Writers that wait keep a node full of objects that go
// by themselves: those with `reads` or a short `ttl`, and queues' items. Were repair to wait until
// there are few of them, it would wait for as long as the job runs.
//
// So once a repair is short of room, such objects that are put from then on count as spare room.
// Repair may share what is freed with those writers, until only the puts' headroom is spare.
#pragma once

#include "store/store.h"

namespace leasehold::replication {

class RepairRoom {
 public:
  explicit RepairRoom(store::Store& store);

  // For a repair that is short of room. How much more it may take, and leave `headroom` spare.
  uint64_t beyond(uint64_t headroom);
  // A value of that size has found no room.
  void ask(uint64_t size, uint64_t headroom);
  // Call at each tick. Gives how much of what is freed should wait for repair's next try.
  uint64_t wanted(Duration elapsed);

 private:
  store::Store& store_;
  Mutex mutex_;
  std::optional<store::Newcomers::Watch> watch_ ABSL_GUARDED_BY(mutex_);
  Duration watch_for_ ABSL_GUARDED_BY(mutex_){0};
  uint64_t wanted_ ABSL_GUARDED_BY(mutex_) = 0;
  Duration wanted_for_ ABSL_GUARDED_BY(mutex_){0};
};

}  // namespace leasehold::replication
