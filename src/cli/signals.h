// The first SIGINT or SIGTERM asks a command to stop and clean up. A second one ends it at once.
#pragma once

#include "leasehold/types.h"

namespace leasehold::cli {

// After this, those signals also make a blocking system call on the main thread fail with EINTR.
void catch_stop_signals();
bool stop_requested();
void quit_if_stop_requested();

// Sleeps, and says whether to carry on.
bool pause_unless_stopped(Duration duration);

}  // namespace leasehold::cli
