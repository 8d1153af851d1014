// What a single partition records for the copies that are away, so that none of them brings back a
// value that was removed, or an item whose name has been used again.
//
// The record is made of tombstones, and so moves, merges and recovers with the partition. Each copy
// of the chain adds the marks that it gets to a list, which is one tombstone for about 60 of them.
// The store keeps the tombstones of single keys: see Shard::keep_older_tombstones().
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

// For a put that is about to be staged. False if it uses an item's name, and there is no room to
// record that.
bool record_name(const Locked& at, const Pending& put);

// For any other remove, once it has been stored, or has found no slot for its tombstone.
void review_record(const Locked& at, bool was_stored);

// Whether the record needs that tombstone.
bool is_on_record(const Locked& at, store::Object tombstone);

}  // namespace leasehold::replication
