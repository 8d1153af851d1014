// Counts visits to rare branches, so that the simulator can show that it reached them.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace leasehold {

std::atomic<uint64_t>& probe_counter(const char* name);
// Every probe that this process has reached, with its count.
std::map<std::string, uint64_t> probe_counts();

}  // namespace leasehold

#define LH_PROBE(name)                                        \
  do {                                                        \
    static auto& lh_probe = ::leasehold::probe_counter(name); \
    lh_probe.fetch_add(1, std::memory_order_relaxed);         \
  } while (false)
