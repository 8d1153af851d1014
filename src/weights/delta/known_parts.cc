#include "weights/delta/known_parts.h"

#include <absl/container/flat_hash_map.h>
#include <pthread.h>

#include <mutex>

namespace leasehold::weights::delta {
namespace {

// The blocks of 1.75 TiB. Only readers that stop, or whose buffers change, leave entries behind.
constexpr size_t kGeneration = 7 << 20;

using Counts = absl::flat_hash_map<Fingerprint, uint32_t>;
struct Known {
  std::mutex mutex;
  Counts young;
  Counts old;
};

Known& known = *new Known;  // NOLINT(cert-err58-cpp): threads may outlive the statics.
const int kSurvivesForks = pthread_atfork([] { known.mutex.lock(); }, [] { known.mutex.unlock(); },
                                          [] { known.mutex.unlock(); });

}  // namespace

void add_known_part(Fingerprint part) {
  const std::lock_guard lock(known.mutex);
  if (known.young.size() >= kGeneration) known.old = std::exchange(known.young, {});
  ++known.young[part];
}

bool take_known_part(Fingerprint part) {
  const std::lock_guard lock(known.mutex);
  for (Counts* counts : {&known.young, &known.old}) {
    const auto found = counts->find(part);
    if (found == counts->end()) continue;
    if (--found->second == 0) counts->erase(found);
    return true;
  }
  return false;
}

}  // namespace leasehold::weights::delta
