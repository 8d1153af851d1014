// What a queue's writers and takers were told, and the check that it keeps the queue's promises. It
// knows nothing of the system.
#pragma once

#include <deque>
#include <set>

#include "history.h"
#include "wire/partition_map.h"

namespace leasehold::sim {

struct Handout {
  std::string key;
  Time asked{0};
  Time got{0};
  Time held_until{0};  // By its taker's reckoning: to the end of its lease, or its handing back.
  uint64_t head = 0;   // The process that gave it.
  uint32_t epoch = 0;  // Of that one's map.
  uint32_t epoch_when_asked = 0;
  PartitionId partition = 0;
  bool redelivered = false;
  bool unread = false;  // The client heard of it, and its `take` did not return it.
};

struct ItemHistory {
  Call::Answer put = Call::Answer::kNone;
  bool stale = false;            // Some takers drop it.
  std::set<std::string> tried;   // The keys that it was sent under.
  std::set<std::string> keys;    // That it may be stored under, its standbys' too.
  std::deque<Handout> handouts;  // In the order in which they came.
  std::vector<Time> dones;       // When each that succeeded was answered.
  bool done_in_doubt = false;
  bool still_stored = false;  // At the end, behind a repair that has no room.
};

using QueueHistory = std::map<uint64_t, ItemHistory>;

// Each map, by when it came.
using Maps = std::multimap<Time, PartitionMap>;

// Call once the queue has been drained. `keys` has the counted losses.
void check(const QueueHistory& items, const History& keys, const Maps& maps, World& world);

}  // namespace leasehold::sim
