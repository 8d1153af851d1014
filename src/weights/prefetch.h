// Mirrors objects on this host while they are still being put, so that a later read finds them
// here. It is only ever a head start: whatever it misses, that read fetches.
#pragma once

#include "client/core/core.h"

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
  // Whether an item will be put at all. It is asked until it knows.
  std::function<std::optional<bool>(size_t item)> is_coming;
  // With this, the reader goes through the items though another on its host is doing so.
  std::function<void(client::Call&, size_t item, client::Holding&)> on_mirrored;
};

Result<> prefetch(client::Core& core, std::span<const PrefetchItem> items,
                  const PrefetchOptions& options);

}  // namespace leasehold::weights
