#include "save/absent_items.h"

#include <set>

#include "base/error.h"
#include "client/listing/remove_prefix.h"
#include "save/loader.h"
#include "save/queues.h"

namespace leasehold::save {

Result<> end_absent_items(client::Core& core, const Entries& entries, client::PrefixLock& lock) {
  if (core.router.current()->map.lost_singles == 0) return {};
  std::set<std::string_view> queues;
  for (const Entry& entry : entries) {
    if (is_queued(entry)) queues.insert(wire::root_of(entry.key));
  }
  for (const std::string_view queue : queues) {
    const auto end = [&](client::Call& /*call*/) {
      return client::end_absent_keys(core, wire::queue_prefix(queue), lock);
    };
    LH_TRY(through_failovers(core, end, kLoadsPatience));
  }
  return {};
}

}  // namespace leasehold::save
