// Invariant: a segment of an earlier release is not changed while members of that release answer.
// They would refuse this node, and their release could then no longer open the segment.
#pragma once

#include "node/node.h"

namespace leasehold::node {

// For a member, before it opens its segment. With such a segment, it blocks until etcd answers.
Result<> check_upgrade(const NodeOptions& options);

}  // namespace leasehold::node
