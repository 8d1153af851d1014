// The chains that a process has lately found silent, late or full. Its puts go elsewhere for a
// while. Any thread may use it, and it takes no lock while it is empty.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <map>

#include "base/mutex.h"
#include "client/core/router.h"

namespace leasehold::client {

// In ascending order. As an entry of a list, it stands for every chain that has all of its nodes.
using NodeSet = absl::InlinedVector<NodeId, 3>;

NodeSet nodes_of(const Routes& routes, PartitionId partition);

inline constexpr Duration kAvoidSilent = 4s;  // A node that has died has left the map by then.
inline constexpr Duration kAvoidSilentAtMost = 64s;
inline constexpr Duration kAvoidBusy = 1s;
inline constexpr Duration kAvoidFull = 200ms;

class Avoided {
 public:
  // A chain that has refused a value of that `size` is not avoided for much smaller ones.
  void add(const NodeSet& nodes, Time until, Time now, uint64_t size = 0);
  // For a chain that a put has left in doubt. To find that out is dear, so each time that it soon
  // does so again, it is avoided for twice as long.
  void add_silent(const NodeSet& nodes, Time now);
  // That chain has answered. A late answer lifts only the first of such spells.
  void note_answer(const NodeSet& nodes, bool was_prompt);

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

  struct Spell {
    Time began;
    Duration length;
  };

  std::atomic<Time> last_end_{Time(0)};
  mutable Mutex mutex_;
  std::vector<Entry> entries_ ABSL_GUARDED_BY(mutex_);
  std::map<NodeSet, Spell> spells_ ABSL_GUARDED_BY(mutex_);  // The last of each silent chain.
};

}  // namespace leasehold::client
