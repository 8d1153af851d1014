// Tells writers that may choose their nodes what one more value would cost this one.
#pragma once

#include "cluster/engine.h"
#include "wire/outlook.h"

namespace leasehold::cluster {

wire::NodeOutlook outlook_for(Engine& engine, Context& context, const JobTable& jobs,
                              const wire::AskOutlook& value);

// Whether that write is to be refused with spilt(), before anything is evicted for it.
bool spills(Engine& engine, Context& context, const JobTable& jobs, uint64_t write,
            const wire::AskOutlook& value, const Spill& bounds);
wire::Response spilt();

}  // namespace leasehold::cluster
