// Keeps one queue within its share of a node, by making writers ask first. First come, first
// served.
#pragma once

#include <deque>

#include "cluster/queue_service.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

class Quota {
 public:
  // `stored` is always what the queue now has in the partitions that this node heads.
  void ask(const wire::Admit& request, cluster::Waiter waiter, uint64_t stored, Time now);
  // The bytes of that admission are stored, or never will be.
  void end(uint64_t id);
  // Writers of parts must then ask the other nodes first, until all are within their shares.
  void lend() { lent_ = true; }
  void serve(uint64_t stored, Time now);
  void expire(uint64_t stored, Time now);
  bool idle() const { return waiting_.empty() && admitted_.empty(); }

 private:
  struct Request {
    uint64_t id;
    uint64_t bytes;
    uint64_t share;
    Time deadline;
    cluster::Waiter waiter;
    wire::AssemblyId item;
    Duration put_wait;
  };

  void admit_other_parts(wire::AssemblyId item);
  static void refuse(const Request& request, uint64_t stored);

  std::deque<Request> waiting_;
  std::vector<Request> admitted_;
  bool lent_ = false;
};

}  // namespace leasehold::queue
