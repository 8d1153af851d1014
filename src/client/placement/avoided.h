// The chains that a process has lately found silent, late or full. Its puts go elsewhere for a
// while. Any thread may use it, and it takes no lock while it is empty.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>

#include "base/mutex.h"
#include "client/core/router.h"

namespace leasehold::client {

// In ascending order. As an entry of a list, it stands for every chain that has all of its nodes.
using NodeSet = absl::InlinedVector<NodeId, 3>;

NodeSet nodes_of(const Routes& routes, PartitionId partition);

inline constexpr Duration kAvoidSilent = 4s;  // A node that has died has left the map by then.
inline constexpr Duration kAvoidBusy = 1s;
inline constexpr Duration kAvoidFull = 200ms;

class Avoided {
 public:
  // A chain that has refused a value of that `size` is not avoided for much smaller ones.
  void add(const NodeSet& nodes, Time until, Time now, uint64_t size = 0);
  void remove(const NodeSet& nodes);

  bool any(Time now) const { return now < last_end_.load(std::memory_order_relaxed); }
  // When a chain of those nodes stops being avoided, or else `now`.
  Time until(const NodeSet& chain, Time now) const;
  bool has(const NodeSet& chain, Time now) const { return until(chain, now) > now; }
  uint64_t least_size(const NodeSet& chain,
                      Time now) const;  // Or UINT64_MAX, if it is not avoided.

 private:
  struct Entry {
    NodeSet nodes;
    Time until;
    uint64_t least_size;
  };

  std::atomic<Time> last_end_{Time(0)};
  mutable Mutex mutex_;
  std::vector<Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::client
