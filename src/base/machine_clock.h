// Readings that mean the same to every process of one boot, whatever its time namespace.
#pragma once

#include "base/clock.h"

namespace leasehold {

// CLOCK_MONOTONIC. It stops while the machine is suspended.
const Clock& running_clock();

}  // namespace leasehold
