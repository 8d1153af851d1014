// Moves a call's flows along at once, so that each node's part of a batch runs in parallel.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "client/core/call.h"
#include "rpc/reactor.h"

namespace leasehold::client {

using rpc::Flow;

// Its flows stay on their connections between runs, and hear their replies during whatever else the
// call drives meanwhile. Its end gives up those that are left, so they must outlive it.
class Driver {
 public:
  explicit Driver(Call& call);
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;
  ~Driver();

  void add(std::span<Flow* const> flows);
  // Returns when each has finished or failed, or it is `enough`, or at `until`.
  void run(absl::FunctionRef<bool()> enough, Time until = kNever);
  void run(Time until = kNever);
  Time looked_at() const { return looked_at_; }  // Every connection has been read since.
  // Gives up the flows that are left, since other nodes have answered in their place.
  void pass_over_rest();
  std::span<Flow* const> flows() const { return flows_; }  // Those that are left.
  bool sending() const;
  bool idle() const { return flows_.empty(); }

 private:
  bool forked();
  // Gives when to look again, or kNever if no flow is left.
  Time move_flows(bool begun);

  Call& call_;
  const rpc::Reactor::Scope reactor_;
  rpc::Signal signal_;
  absl::InlinedVector<Flow*, 8> flows_;
  Time looked_at_{0};
  bool abandoned_ = false;
};

// When an attached flow will have been silent for so long. A handshake gets more time.
Time late_at(const Flow& flow, Duration silence);

// Returns when each has finished or failed.
void drive(Call& call, std::span<Flow* const> flows);

}  // namespace leasehold::client
