// Moves several lanes along at once, on the calling thread, so that each node's part of a batch
// runs in parallel.
#pragma once

#include "client/call.h"

namespace leasehold::client {

class Flow {
 public:
  explicit Flow(Endpoint& endpoint) : endpoint(&endpoint) {}
  Flow(Flow&&) = default;
  Flow& operator=(Flow&&) = default;
  virtual ~Flow() = default;

  // Does what it can without blocking. Gives whether anything moved, or nothing if the lane failed.
  virtual std::optional<bool> advance(Time now) = 0;
  virtual bool finished() const = 0;
  // Whether it has more to send, queued or not.
  virtual bool sending() const { return !lane->out.empty(); }

  Endpoint* endpoint;
  wire::Role role = wire::Role::kControl;
  uint64_t incarnation = 0;    // If set, only that process will do.
  Duration patience = kNever;  // How much silence to bear, where there is another copy to ask.
  std::unique_ptr<Lane> lane;
  std::optional<Error> failure;
  Time began_at{0};
  Time moved_at{0};
};

// Gives each flow a lane, and returns when all have finished or failed.
void drive(Call& call, std::span<Flow* const> flows);

}  // namespace leasehold::client
