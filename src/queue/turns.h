// The line of writers that want a place in one queue, on the head of wire::partition_of_line().
//
// Invariant: one writer at a time has the turn, in which it counts the queue on all nodes and adds
// to it. The turn goes to the first in line, and a writer that finds no room keeps it only while it
// is the first. All of this is in memory only, so a writer learns as it ends its turn whether it
// has had it throughout.
#pragma once

#include <absl/functional/function_ref.h>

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
  // Items that have a place come first, since the others may be waiting for them to end.
  struct Rank {
    bool is_new;
    Time since;
    auto operator<=>(const Rank&) const = default;
  };
  struct Writer {
    uint64_t id;
    uint64_t item;
    Rank rank;
    cluster::Waiter waiter;
    Duration lasts;
    Time until;        // The end of its turn, or of its request.
    Time gives_up{0};  // After that, it waits only for those that find room.
    bool starves = false;
  };

  void hear_the_holder(const wire::Turn& request, const cluster::Waiter& waiter, Time now);
  void send_away(absl::FunctionRef<bool(const Writer&)> leaves);
  void pass_on(Time now);
  bool is_refused(const Writer& writer, Time now) const;
  void refuse_the_impatient(Time now);

  std::optional<Writer> holder_;
  std::multimap<Rank, Writer> waiting_;
};

}  // namespace leasehold::queue
