// The counts that an event loop has left to its clients' threads. It may not block for them, and
// may not await them either, since a cancellation there would drop a value that has counted.
//
// Invariant: nothing waits for a node on the thread of a running loop that has a _LoopCounts,
// unless the program makes a blocking request there.
#pragma once

#include <nanobind/nanobind.h>

namespace leasehold::python {

void bind_loop_counts(nanobind::module_& module);

}  // namespace leasehold::python
