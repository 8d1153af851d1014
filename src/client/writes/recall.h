// Settles writes whose head joined its chain after they were first tried, and so cannot tell what
// became of them. The next copy can, if it has been there throughout, as after a restart.
#pragma once

#include "client/core/round.h"

namespace leasehold::client {

struct Recollection {
  // kOk if the write took effect, kAbsent if it never will, and kTooOld if no one can tell. After
  // any other, retry the write.
  wire::Status status = wire::Status::kTooOld;
  Version version = 0;
};

// The head must have answered kTooOld to each, by these routes.
std::vector<Recollection> recall(Call& call, const Routes& routes,
                                 std::span<const wire::Recall> writes);

}  // namespace leasehold::client
