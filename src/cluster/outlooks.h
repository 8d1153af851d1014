// Tells writers that may choose their nodes what one more value would cost this one.
#pragma once

#include "cluster/engine.h"
#include "wire/outlook.h"

namespace leasehold::cluster {

wire::NodeOutlook outlook_for(Engine& engine, Context& context, const JobTable& jobs,
                              const wire::AskOutlook& value);

// Holds one session's writes to their bounds, before anything is evicted for them.
class SpillGate {
 public:
  explicit SpillGate(Engine& engine) : engine_(engine) {}

  // If so, the answer is spilt().
  bool refuses(Context& context, const JobTable& jobs, uint64_t write,
               const wire::AskOutlook& value, const Spill& bounds);

 private:
  // An outlook has a margin, so it holds for the next few small values of a batch.
  struct Pass {
    Time turn{0};
    const JobRecord* job = nullptr;
    Spill bounds;
    uint64_t bytes_left = 0;
  };

  Engine& engine_;
  Pass pass_;
};

wire::Response spilt();

}  // namespace leasehold::cluster
