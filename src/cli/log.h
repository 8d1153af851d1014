// A service must go on when whoever reads its standard error has stopped.
#pragma once

namespace leasehold::cli {

inline constexpr const char* kLogPattern = "%Y-%m-%dT%H:%M:%S.%e%z %P %l: %v";

// From now on a thread of its own writes the log. A line waits briefly for it, so that none is lost
// in a crash, but not behind one that is stuck. Call this before any other thread starts.
void log_without_blocking();

}  // namespace leasehold::cli
