// Finishes a writer on a thread of its own, so that the trainer goes on while a new base is stored.
//
// Invariant: whoever would use the shadow settles first, so the shadow has one user at a time.
#pragma once

#include "weights/delta/shadow.h"
#include "weights/stream_writer.h"

namespace leasehold::weights::delta {

class Finisher {
 public:
  explicit Finisher(std::shared_ptr<ShadowKeeper> keeper) : keeper_(std::move(keeper)) {}
  Finisher(const Finisher&) = delete;
  Finisher& operator=(const Finisher&) = delete;
  // Settles, but soon gives up on nodes that do not answer. That is as if the process had died.
  ~Finisher();

  Result<> start(std::shared_ptr<StreamWriter> writer);
  // Asks for the shadow, and waits until the keeper has it back.
  Result<> settle(const Client& caller);

 private:
  class Run;
  std::unique_ptr<Run> exchange(std::unique_ptr<Run> other);

  std::shared_ptr<ShadowKeeper> keeper_;
  std::atomic<Run*> run_{nullptr};
};

}  // namespace leasehold::weights::delta
