// Finds the partitions that a listing need not survey.
//
// Invariant: as for a survey, a partition is vacant only if every copy in one term's chain has said
// so, each after those before it.
#pragma once

#include <bitset>

#include "client/core/call.h"

namespace leasehold::client {

using Partitions = std::bitset<kAllPartitions>;

// How long a node may be silent before a listing or a removal first goes on without it.
Duration first_silence_timeout(const Call& call);

// Takes one request to each node for each place in a chain. A node that fails leaves its partitions
// to be surveyed.
Result<Partitions> vacant_partitions(Call& call, std::string_view prefix, bool lasting = false);

// Has `survey` see to those that are not vacant. Only its answers can show that the map was too old
// to have the single partitions, so it may be called again for those.
Result<> survey_occupied(Call& call, std::string_view prefix,
                         absl::FunctionRef<Result<>(std::span<const PartitionId>)> survey);

}  // namespace leasehold::client
