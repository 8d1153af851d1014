// The line of writers that want a place in one queue, on the head of wire::partition_of_line().
//
// Invariant: one writer at a time has the turn, in which it counts the queue on all nodes and adds
// to it. The turn goes to the writer that has waited longest. All of this is in memory only, so a
// writer learns as it ends its turn whether it has had it throughout.
#pragma once

#include <map>

#include "cluster/types.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

class Turns {
 public:
  void ask(const wire::Turn& request, cluster::Waiter waiter, Time now);
  void expire(Time now);
  void resign();  // The line has another head.

  bool idle() const { return !holder_ && waiting_.empty(); }

 private:
  struct Writer {
    uint64_t id;
    cluster::Waiter waiter;
    Duration lasts;
    Time until;        // The end of its turn, or of its request.
    Time gives_up{0};  // After that, it waits only for those that find room.
    bool starves = false;
  };

  void pass_on(Time now);
  void refuse_the_impatient(Time now);

  std::optional<Writer> holder_;
  std::multimap<Time, Writer> waiting_;  // By when each began to wait.
};

}  // namespace leasehold::queue
