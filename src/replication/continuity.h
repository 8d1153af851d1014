// Copies evict apart, so a value may be on one copy only. If that copy leaves and returns, the
// head's lack of the key does not say whether it was evicted, or has since been removed or seen to
// be missing. A copy can tell for as long as its record is unbroken.
//
// Invariant: a copy whose record is unbroken has been whole since a time when there was no old copy
// and no layer. It has an entry or a note for each key that has since been written, or has been
// said to be absent. So where it has neither, any value that an old copy knows to be confirmed is
// still the key's.
//
// Notes are logged in the segment, so a record outlasts its process. Every copy in the chain hears
// of each miss and listing, so it outlasts the head too.
//
// A stand-in has a lesser record, which is logged too, if it began empty and has only pages that it
// took as they were made. It can tell which keys those pages need not drop in a merge. A copy that
// has all of its pages from another's fill above a layer leaves that question to the other.
//
// No number of notes ends a record that an old copy is expected to need. If they fill their share
// of memory, the head refuses what would need more, until that copy is back or is being replaced.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// For all of a node's notes.
uint64_t room_for_notes(const Replica& replica);
bool may_take_notes(const Locked& at);

// Takes over the records of the segment's last process.
void recover_continuity(Replica& replica, std::span<Partition> partitions,
                        std::span<ShardExtras> extras);
// Call whenever the node is given a role by a map that lists it.
void review_continuity(Replica& replica, store::Shard& shard, ShardExtras& extras, PartitionId id,
                       Partition& partition);
void break_continuity(const Locked& at);

// For keys that are said to be absent, and may get no entry for it. False if that may not be said.
[[nodiscard]] bool note_absent(const Locked& at, const Key& key);
[[nodiscard]] bool note_absent_under(const Locked& at, std::string_view prefix);
// Call these before a tombstone is erased, and before the head sends a page.
void note_erasure(const Locked& at, store::Object tombstone);
void note_page(const Locked& at, std::string_view text);

// Call the first before an operation changes anything, and the second once it has finished. An
// operation that a crash cuts short may have reached no other copy. It has left an entry here only
// if tombstones were being kept.
void begin_operation(const Locked& at);
void end_operation(const Locked& at, const Pending& operation, Status status);

// Whether the head lacks the key only by an eviction that changed nothing for its readers.
bool was_only_evicted(const Locked& at, const Key& key);
// The same, as far as this copy's own pages go.
bool pages_only_show_eviction(const Locked& at, const Key& key);
// The holder whose answer to that counts for this copy's pages, if there is one and it is up.
std::shared_ptr<Peer> source_of_pages(const Locked& at, const Key& key);
// Whether an old copy's value may stay if so.
bool may_outlast_the_heads(const Locked& at, store::Object value);

// A fill would have a full node evict for a value that it has evicted before. The first is the
// sender's side, and the second the receiver's.
bool predates_old_copies(const Locked& at, store::Object value);
bool has_evicted_before(const Locked& at, Version version);

}  // namespace leasehold::replication
