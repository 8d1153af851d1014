// Where a value that its writer has sent meets the head's order to store it. Either may come first,
// and on any thread.
//
// Invariant: a deposit is only room with bytes in it, like a value that has come in pieces. Nothing
// but the order stores it, so the chain's rules hold as they are. An order whose bytes do not come
// is answered kInvalid, and the head then sends them itself.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/types.h"

namespace leasehold::cluster {

class Deposits {
 public:
  struct Order {
    Upload put;
    uint32_t digest = 0;
  };

  explicit Deposits(const Clock& clock) : clock_(clock) {}

  // Each gives the put with its room, once both have come and agree. No shard may be locked.
  std::optional<Upload> add_order(Order&& order);
  std::optional<Upload> add_value(Upload&& value);  // It has no room if it found none.
  // Frees the room of a value that no order will come for.
  void drop(uint64_t id);
  void expire();

 private:
  struct Half {
    Upload upload;
    std::optional<uint32_t> digest;  // If it is the order.
    Time until;
    int waits = 0;  // That have run out.
  };

  std::optional<Upload> add(Upload&& upload, std::optional<uint32_t> digest);

  Mutex mutex_;
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  Time now_ ABSL_GUARDED_BY(mutex_) = clock_.now();  // As of the last expire().
  absl::flat_hash_map<uint64_t, std::list<Half, Recycler<Half>>::iterator> by_id_
      ABSL_GUARDED_BY(mutex_);
  std::list<Half, Recycler<Half>> halves_ ABSL_GUARDED_BY(mutex_);  // The oldest is first.
  std::atomic<bool> any_{false};
};

}  // namespace leasehold::cluster
