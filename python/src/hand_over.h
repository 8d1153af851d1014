// Decides when the reads of a call count: as it returns, or once aio.call has been awaited.
#pragma once

#include <optional>

#include "held_reads.h"

namespace leasehold::python {

// The last step of a call that returns values. It raises instead if Ctrl-C or a cancellation has
// come, and otherwise has the reads counted as soon as the values have arrived.
void hand_over(HeldReads reads);

// The first step of a call, so that it sees the effect of this thread's earlier reads. One that
// only reads names the keys that it looks up. It raises if a cancellation has come.
void begin_call(std::optional<Keys> looked_up = std::nullopt);

// For ClientOptions::interrupted: runs signal handlers, and looks for a cancellation.
bool interrupted();

void bind_hand_over(nanobind::module_& module);

}  // namespace leasehold::python
