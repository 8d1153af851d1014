// Values on their way from a call to the main thread's code, where a signal handler may drop them.
//
// Invariant: their reads count unless CallSite proves the drop. So however the interpreter orders
// its work, a call that returns normally counts.
#pragma once

#include "held_reads.h"

namespace leasehold::python {

// The last step of a call. Raises what a signal handler raises now.
void count_on_return(HeldReads reads);
// Counts those that have arrived, without waiting for the interpreter to say so.
void count_arrived_reads();
void follow_main_thread();

}  // namespace leasehold::python
