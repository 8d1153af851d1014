// What the kernel has counted so far: for processes, for the network, and for the whole machine.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace leasehold::bench {

struct Usage {
  double cpu_us = 0;
  double kernel_us = 0;    // Of that time.
  double runnable_us = 0;  // Spent waiting for a core.
  double switches = 0;     // Context switches, whether it slept or was preempted.
  double resident_bytes = 0;

  // All but the memory, each with `role` and an underscore before its name.
  std::map<std::string, double> costs(const std::string& role) const;
};

Usage own_usage();  // Without its memory, and with only this thread's wait for a core.
// Of the processes that are still running, with their descendants.
Usage usage_of(const std::vector<pid_t>& roots);

// The `tcp_segments` sent in this network namespace, and the `tcp_messages`: those that carry new
// data. The `link_bytes` that it sent to other hosts. Also the processors' time: `machine_busy_us`,
// of which `machine_user_us` and `machine_interrupts_us`, `machine_idle_us` and
// `machine_stolen_us`.
std::map<std::string, double> machine_counters();

}  // namespace leasehold::bench
