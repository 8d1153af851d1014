// All that one node keeps in memory of one queue. It refers to no other queue, and to no map.
#pragma once

#include "queue/assemblies.h"
#include "queue/backlog.h"
#include "queue/matcher.h"
#include "queue/quota.h"

namespace leasehold::queue {

struct QueueState {
  Backlog backlog;
  Assemblies assemblies;
  Matcher matcher;
  Quota quota{backlog, assemblies};
  Time used_at{0};
  uint64_t job = 0;
  uint64_t limit = 0;  // 0 until a writer, a loader or another node has given one.

  Supply supply(Time now) const { return {backlog.ready(), backlog.oldest(now)}; }
  QueueStats stats(Time now) const;
  void describe_seal(AssemblyId id);
  void note_expiring(AssemblyId id);  // If its seal goes, it counts as expired.
  bool empty() const { return backlog.empty() && assemblies.empty(); }
  bool idle() const { return empty() && matcher.takers() == 0 && quota.idle(); }
};

}  // namespace leasehold::queue
