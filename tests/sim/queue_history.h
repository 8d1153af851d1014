// What a queue's writers and takers were told, and the check that it keeps the queue's promises. It
// knows nothing of the system.
#pragma once

#include <deque>
#include <set>

#include "history.h"

namespace leasehold::sim {

struct Handout {
  std::string key;
  Time asked{0};
  Time got{0};
  Time held_until{0};  // By its taker's reckoning: to the end of its lease, or its handing back.
  bool redelivered = false;
  Time shared = kNever;
  Time share_worked{0};       // When the last fetch that succeeded began.
  Time share_ended = kNever;  // When the first that gave kLeaseInvalid returned.
  bool unread = false;        // The client heard of it, and its `take` did not return it.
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

// Call once the queue has been drained. `keys` has the counted losses.
void check(const QueueHistory& items, const History& keys, World& world);

}  // namespace leasehold::sim
