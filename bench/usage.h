// What the kernel has counted so far: for processes, for the network, and for the whole machine.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace leasehold::bench {

struct Usage {
  double cpu_us = 0;
  double switches = 0;  // Context switches, whether it slept or was preempted.
  double resident_bytes = 0;
};

Usage own_usage();  // Without its memory.
// Of the processes that are still running, with their descendants.
Usage usage_of(const std::vector<pid_t>& roots);

// The `tcp_segments` sent in this network namespace, and the `tcp_messages`: those that carry new
// data. Also the processors' time: `machine_busy_us`, `machine_idle_us` and `machine_stolen_us`.
std::map<std::string, double> machine_counters();

}  // namespace leasehold::bench
