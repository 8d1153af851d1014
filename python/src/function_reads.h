// Counts the reads that a function under aio.call has made, once it has been awaited.
//
// Invariant: no await returns a result that rests on a read which did not count.
#pragma once

#include "held_reads.h"

namespace leasehold::python {

// Gives the result, once the get of each value that came too late has been made again. If no read
// has counted, it raises LateGets for that. If a late value has no place in the result, it raises
// an error, and gives the other reads back. Should some of those have counted by then, the error's
// `results` has the result.
nanobind::object count_for(nanobind::object result, HeldReads reads);

}  // namespace leasehold::python
