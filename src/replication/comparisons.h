// Finds in bulk which values an old copy and its chain have in common, so that only the others cost
// a message each. No two values of a partition have one version, so no keys are sent.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Sends the next page of the partition to `peer`, and gives how many entries it looked at. The keys
// that the peer may not have as they are here are added to the repair's, at once or by the reply.
size_t compare_page(const Locked& at, const std::shared_ptr<Peer>& peer);
// Sends the page in flight again, if it needs that.
void pump_comparison(const Locked& at, const std::shared_ptr<Peer>& peer);
// False if `id` is not that of the page in flight.
bool on_comparison_reply(const Locked& at, uint32_t id, Status status, std::string_view body);

// Empty if this node cannot answer in that term.
std::optional<wire::Matches> answer_comparison(const Locked& at, const wire::Compare& request);

}  // namespace leasehold::replication
