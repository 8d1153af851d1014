// How near each member is to a host. A member is on the host that its --host names.
#pragma once

#include <absl/container/inlined_vector.h>

#include "client/core/router.h"

namespace leasehold::client {

using MemberList = absl::InlinedVector<uint16_t, 64>;

// Clients are not told the replica sets, so a tail is a member that heads next to nothing.
MemberList tails_in(const Routes& routes);

// Whether the writers of that host should prefer the member.
inline bool serves_host(const Member& member, std::string_view host) {
  return member.up && !member.draining && member.host == host;
}

enum class Distance : uint8_t { kNear, kAway, kTail };

// For each member. A replica set's items are put and taken at its head, which is as near as any of
// the set: a taker that waited at a tail would get only what others had left.
absl::InlinedVector<Distance, 64> distances_from(std::string_view host, const Routes& routes);

}  // namespace leasehold::client
