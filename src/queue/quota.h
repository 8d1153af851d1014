// Keeps one queue within its share of a node, by making writers ask first.
//
// Invariant: what is stored, admitted and set aside for unfinished items fits in the share, but for
// an item that finds the node empty, the Overdraft, what readers add, and reservations, which fit
// the whole limit. The parts of begun items are first in line, oldest item first. The rest are
// first come, first served.
#pragma once

#include <deque>
#include <functional>

#include "cluster/queue_service.h"
#include "queue/backlog.h"
#include "queue/overdraft.h"

namespace leasehold::queue {

// A take that waits for stragglers leases nothing until it can have its batch. For the limit, what
// it has counted so far is as good as in its hands.
struct Gathering {
  static constexpr Duration kLasts = 100ms;  // After each of its censuses.

  bool lacks_more_than(size_t ready, Time now) const { return now < until && ready < wanted; }

  size_t wanted = 0;
  Time until{0};
};

class Quota {
 public:
  using ReadersStarve = std::function<bool(AssemblyId holder, Time now)>;

  Quota(const Backlog& backlog, Assemblies& assemblies, const Reservations& reservations,
        ReadersStarve readers_starve = {})
      : backlog_(backlog),
        assemblies_(assemblies),
        readers_starve_(std::move(readers_starve)),
        allowances_(assemblies, reservations) {}
  Quota(const Quota&) = delete;
  Quota& operator=(const Quota&) = delete;

  void ask(const wire::Admit& request, cluster::Waiter waiter, Time now);
  // The bytes of that admission are stored, or never will be.
  void end(uint64_t id, Time now);
  // Writers of parts must then ask the other nodes first, until all are within their shares.
  void lend() { lent_ = true; }
  Gathering& gathering() { return gathering_; }
  void follow(AssemblyId item) { allowances_.follow(item); }
  void adopt(const Heads& heads) { allowances_.keep_only(heads); }
  void serve(Time now);
  void expire(Time now);

  // Both are of the partitions that this node heads.
  uint64_t used() const;
  uint64_t finished() const;  // The bytes of items that lack no part.
  uint64_t allowance_of(AssemblyId item) const { return allowances_.bytes_of(item); }
  bool holds_back(AssemblyId item) const;
  bool idle() const { return waiting_.empty() && admitted_.empty(); }

 private:
  static constexpr uint64_t kNotBegun = UINT64_MAX;
  struct Request {
    uint64_t id;
    uint64_t bytes;           // Of whole items.
    Allowances::Parts parts;  // Or none.
    wire::Share share;
    bool knows_others;
    Time deadline;
    Duration put_wait;
    cluster::Waiter waiter;
    uint64_t rank = kNotBegun;

    bool has_parts() const { return parts.item != AssemblyId{}; }
  };
  struct Admission {
    uint64_t id;
    uint64_t bytes;
    AssemblyId item;
    Time deadline;
    Duration put_wait;
    cluster::Waiter waiter;
  };

  // Each of these two gives whether it has answered the request.
  bool admit_out_of_turn(Request& request, Time now);
  bool admit_in_turn(Request& request, Time now);
  void admit(Request& request, uint64_t bytes, Time now);
  void refuse(const Request& request) const;
  void join_line(Request request);
  void reconsider(AssemblyId item, Time now);
  void end_admissions(absl::FunctionRef<bool(const Admission&)> has_ended, Time now);

  const Backlog& backlog_;
  Assemblies& assemblies_;
  const ReadersStarve readers_starve_;
  Allowances allowances_;
  Overdraft overdraft_{assemblies_, allowances_};
  std::deque<Request> waiting_;  // By rank.
  std::vector<Admission> admitted_;
  uint64_t admitted_bytes_ = 0;  // Of whole items.
  wire::Share latest_share_;     // By the last writer that has asked the other nodes.
  Gathering gathering_;
  bool lent_ = false;
};

}  // namespace leasehold::queue
