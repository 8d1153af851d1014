// What a partition records for its layers and absent copies, so that none of them brings back a
// value that was removed, or an item whose name has been used again.
//
// The record is made of tombstones, and so moves, merges and recovers with the partition. Each copy
// of the chain adds the marks that it gets to a list, which is one tombstone for about 60 of them.
// The store keeps the tombstones of other keys: see Shard::keep_older_tombstones().
//
// Invariant: no removal is acknowledged unless it is on record. A head whose record is full says
// so, and the editor then gives up the absent copies. See control/planner/absent_copies.cc.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Whether the remove is that of a mark, which belongs in the partition's list.
bool is_for_the_list(const Locked& at, const Pending& remove);
// False if there is no room.
bool add_to_list(const Locked& at, const Pending& remove);

// For a put or a remove that is about to take effect. False if it ends an absent item of the same
// name, and there is no room to record that.
bool record_name(const Locked& at, const Pending& write);

// Call after any other remove. A table that is full of other keys only fails the remove.
void review_record(const Locked& at);

// Whether the record needs that tombstone.
bool is_on_record(const Locked& at, store::Object tombstone);

}  // namespace leasehold::replication
