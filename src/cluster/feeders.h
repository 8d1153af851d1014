// Tells each host that wants a piece of this node's objects where to get it. The hosts that have
// the piece multiply with every transfer, and one whose link is busy is asked less.
//
// Invariant: a node is only ever sent to one that has all of the piece, and each of those feeds two
// at a time. It is all advice: a reader checks what it gets, and may always read the object itself.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/mutex.h"
#include "cluster/types.h"
#include "wire/mirror_messages.h"

namespace leasehold::cluster {

class Feeders {
 public:
  void ask(const wire::AskFeeder& request, Waiter waiter, Time now);
  void end_feed(const wire::EndFeed& request, Time now);
  // Frees the feeders of nodes that are slow or gone, and forgets old pieces.
  void expire(Time now);

 private:
  struct Feed {
    NodeId to = 0;  // 0 while it is free.
    Time since{0};
  };
  struct Holder {
    NodeId node = 0;  // 0 is this node, which has the object itself.
    // With one, its link would idle for the round trips between transfers.
    std::array<Feed, 2> under_way;
    uint32_t feeds = 0;

    Feed* free_feed(Time now);
  };
  struct Asker {
    NodeId node = 0;
    Waiter waiter;
    Time since{0};
    uint64_t turn = 0;  // The lowest goes first.
  };
  struct Swarm {
    std::vector<Holder> holders{1};
    std::vector<Asker> askers;
    Time used_at{0};

    void free_feeder_of(NodeId node);
    void match(Time now);
  };

  Mutex mutex_;
  absl::flat_hash_map<uint64_t, Swarm> swarms_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::cluster
