#include "base/probe.h"

#include "base/mutex.h"

namespace leasehold {
namespace {

struct Probes {
  Mutex mutex;
  std::map<std::string, std::atomic<uint64_t>> counters ABSL_GUARDED_BY(mutex);
};

Probes& probes() {
  static Probes all;
  return all;
}

}  // namespace

std::atomic<uint64_t>& probe_counter(const char* name) {
  Probes& all = probes();
  const Lock lock(all.mutex);
  return all.counters[name];
}

std::map<std::string, uint64_t> probe_counts() {
  Probes& all = probes();
  const Lock lock(all.mutex);
  return {all.counters.begin(), all.counters.end()};
}

}  // namespace leasehold
