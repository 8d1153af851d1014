// Many samplers finish items of parts under a limit that holds only a few, with no faults. Their
// first parts are mostly small, so far more items are begun than fit. Some samplers die.
#pragma once

#include "program.h"

namespace leasehold::sim {

// Call on a strand. It checks that the limit holds, and that every live sampler's item is taken.
void crowd_a_queue(World& world, Fleet& fleet, Program& trainer,
                   std::span<Program* const> samplers);

}  // namespace leasehold::sim
