// Bounds the tombstones that old copies need. They say what has gone, and so have no limit. When a
// copy has too many, the head says what is left instead: it sends a CheckpointPage at a time down
// the chain, and each copy drops the tombstones, marks and earlier pages that this makes needless.
//
// Invariant: a node drops an entry only once it has pages that void all that the entry does. So the
// count in control/planner/old_copies.cc holds node by node, and a checkpoint may stop anywhere.
//
// A page travels as a miss does, and takes effect on the way back. So the head has it last.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// On any copy. `key` is one of the partition's.
void ask_for_checkpoint(const Locked& at, std::string_view key);
// On the head. It does nothing if one is under way.
void begin_checkpoint(const Locked& at);
// Asks for one if the shard's tombstones have reached that load, and goes on with the head's.
void tend_checkpoint(const Locked& at, double load);
// Whether the partition has its share of the shard's, and so asks for one when the shard needs it.
bool has_many_tombstones(const Locked& at);
// False if there can be none, or the one that was asked for is not getting on.
bool expects_checkpoint(const Locked& at);
// Call once the page's own tombstone is stored.
void take_page(const Locked& at, const CheckpointPage& page, std::string_view text);

// For the head: whether every copy has a page of this term for the key. If the head then has no
// entry for it, no merge can bring it back.
bool is_checkpointed(const Locked& at, const Key& key);
// The same for all keys at once, and none has lost its value since.
bool all_absence_lasts(const Locked& at);

// For the head, which has nothing pending on the key: whether no merge can bring an `if_absent` put
// of an earlier term. If one can, it follows up with a page for that key alone.
bool voids_earlier_attempts(const Locked& at, const Key& key);

}  // namespace leasehold::replication
