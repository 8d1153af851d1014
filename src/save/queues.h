// What a save must know of queues. wire/item_key.h has their keys.
#pragma once

#include "client/core/core.h"
#include "save/file.h"
#include "wire/item_key.h"
#include "wire/snapshot_messages.h"

namespace leasehold::save {

// One that has no parts, and so may be in any partition.
std::optional<wire::ItemKey> whole_item(const Entry& entry);
bool is_receipt(const Entry& entry);
bool is_seal(const Entry& entry);       // Or a ticket.
bool is_made_anew(const Entry& entry);  // A load does not put it.
bool may_overdraw(const Entry& entry);  // It takes room, but is never refused for lack of it.
bool has_nothing(const Index& index);   // But receipts.
bool is_queued(const Entry& entry);

// A load stores what readers have added, then writers' parts, and then other items and tickets.
// Gives whether `next` is of a later kind than `last`, and so must wait until that is stored.
bool must_follow(const Entry& last, const Entry& next);

// Leaves one entry for each item that has not ended, and moves items to the back, oldest first.
void settle_queues(Entries& entries);

std::vector<NarrowQueue> narrow_queues(const Entries& entries, std::span<const wire::Cut> cuts);

// Its head makes a seal anew, so a load takes only its state, which goes with the item's parts.
// They then come just before it.
void pass_seals_to_parts(Entries& entries);
// Has each writer's part of an item with readers say how many the item has. Its head then gives it
// to no reader before they are all there, whatever becomes of the load's lock. It leaves out the
// additions to items that have no writer's part, which a save of 0.4.0 may have after a ttl.
void count_writers_parts(Entries& entries);
// For entries that a load has just put, with those versions. `narrow` is in order of names.
void confirm_items(client::Core& core, std::span<const Entry* const> entries,
                   std::span<const Version> versions, std::span<const NarrowQueue> narrow);

}  // namespace leasehold::save
