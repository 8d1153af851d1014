// A group's keys share a partition, so all of it must fit on each node that has a copy.
#pragma once

#include "client/core/core.h"

namespace leasehold::client {

// Puts a batch. It refuses outright each group whose values in it are more than a node's memory,
// since the later ones would evict the earlier, and each reserved key. Any other refusal of a key
// names its group.
std::vector<Maybe<Version>> put_groups(Core& core, std::span<const PutItem> items);

}  // namespace leasehold::client
