// All that one node keeps in memory of one queue. It refers to no other queue, and to no map.
#pragma once

#include "queue/assemblies.h"
#include "queue/backlog.h"
#include "queue/matcher.h"
#include "queue/quota.h"
#include "queue/turns.h"

namespace leasehold::queue {

struct QueueState {
  Backlog backlog;
  Assemblies assemblies;
  Matcher matcher;
  Reservations reservations;
  Turns turns;
  Quota quota{backlog, assemblies, reservations};
  std::vector<std::string> dropped;  // The names of some that no take has been told of.
  Time used_at{0};
  uint64_t job = 0;
  uint64_t limit = 0;  // 0 until a writer, a loader or another node has given one.

  Supply supply(Time now) const { return {backlog.ready(), backlog.oldest(now)}; }
  QueueStats stats(Time now) const;
  // For all but its backlog. Reservations that it has taken over last until `leases_end`.
  void set_led(const Heads& heads, Time now, Time leases_end);
  void describe_seal(AssemblyId id);
  void drop_unfinished(uint64_t min_step);
  std::vector<std::string> take_dropped();  // As many as go in one reply.
  void spend(AssemblyId id);                // Its reservations.
  wire::ItemPlace place_of(AssemblyId id, uint64_t reservation) const;
  // What the item's parts have had set aside, beyond the room of its place.
  uint64_t set_aside_for(AssemblyId id) const;
  void note_expiring(AssemblyId id);  // If its seal goes, it counts as expired.
  bool empty() const { return backlog.empty() && assemblies.empty() && reservations.empty(); }
  bool idle() const { return empty() && matcher.takers() == 0 && quota.idle() && turns.idle(); }
};

}  // namespace leasehold::queue
