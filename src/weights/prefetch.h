// Mirrors objects on this host while they are still being put, so that a later read finds them
// here. It is only ever a head start: whatever it misses, that read fetches.
#pragma once

#include "client/core.h"

namespace leasehold::weights {

struct PrefetchItem {
  std::string key;
  std::vector<Runs> runs;  // As they will be read.
};

struct PrefetchOptions {
  Duration limit{0};  // On the whole call.
  // Keys that are missing are waited for, in the order given, as long as this key exists.
  std::string while_key;
  // Hosts whose links have other work, such as the writer's. They are asked to send little.
  std::vector<std::string> busy_hosts;
};

Result<> prefetch(client::Core& core, std::span<const PrefetchItem> items,
                  const PrefetchOptions& options);

}  // namespace leasehold::weights
