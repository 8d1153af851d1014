// The copies of single partitions that are no longer waited for. See absent_copies.cc.
#pragma once

#include "control/planner/draft.h"

namespace leasehold::control {

// Gives up the node's absent copy of the partition, if it has one, with those that rely on it.
void lose_absent_copy(Draft& draft, PartitionId id, NodeId node, Loss why);
// Gives up all of the partition's.
void lose_absent_copies(Draft& draft, PartitionId id, Loss why);

// Lets the partition go on without the members that pass the test, as far as it can yet.
void go_on_without(Draft& draft, PartitionId id, absl::FunctionRef<bool(MemberIndex)> is_overdue);

// For a member that is about to leave the list.
void note_absentee(PartitionMap& map, const Member& member);
// Merges the copies of the nodes that are back, and ends those that can never be merged.
void review_absent_copies(Draft& draft);

// Whether the nodes of the partition's newest absent copies are all up, so that a merge is due.
bool has_returned_copies(const PartitionMap& map, const Partition& partition);

}  // namespace leasehold::control
