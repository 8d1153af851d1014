// Takes an item out of the store, such that it cannot be put a second time.
//
// Invariant: every attempt to put an item is conditional on its key being absent. Until the writer
// has confirmed that no attempt is left, the key therefore stays: the item is replaced by an empty
// receipt, which only Receipts removes. That of a seal also goes with its queue's prefix, since the
// user chose that name and may want it again.
#pragma once

#include "cluster/types.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

inline constexpr const char* kUnsettled = "a write of the item is not settled yet";

// An object under an item's key is the item, or else a receipt.
inline bool is_item(store::Object object) { return object.has(store::kKeep) && !object.counted(); }

bool is_removal_receipt(store::Object object);
bool has_receipt(const cluster::Locked& at, const Key& key);
bool has_removal_receipt(const cluster::Locked& at, const Key& seal);

inline auto pending_in(const cluster::Locked& at) {
  return [&at](std::string_view key) { return at.pending_for(Key(key)) != nullptr; };
}

// For a seal or a receipt. It unlocks the shard.
std::optional<store::Room> empty_room(cluster::Replica& replica, cluster::Context& context);

struct Receipt {
  // What it is for: the hash of the key of the standby that has taken the item's place, or of the
  // id of the write that has removed the item.
  uint64_t owner = 0;
  bool if_absent = false;
  std::optional<store::Room> room;  // It is empty, but can be had only with no shard locked.

  bool is(store::Object entry) const;
};

// Removes the key, or puts the receipt there. Nothing may be pending on it, so that the write meets
// the entry that the caller has seen.
void submit(const cluster::Locked& at, const wire::Finish& request, std::optional<Receipt> receipt,
            cluster::Waiter waiter);

// Puts an empty kept object there, unless the key exists: a seal, a ticket or an end mark.
void put_seal(const cluster::Locked& at, std::string_view key, const wire::Deliveries& deliveries,
              std::optional<store::Room> room, cluster::Waiter waiter);

// Submits a client's put of the part that makes its item ready, and then the item's seal or its
// tickets, before another item's part can take their slots. It unlocks the shard.
void put_with_seals(const cluster::Locked& at, cluster::Upload& put,
                    std::span<const std::string> seals);

// Such a write may be of a part that this head has not admitted, or no longer lists as coming.
inline bool has_inherited_writes(const replication::Partition& partition) {
  return !partition.pending.empty() && partition.pending.front().began < partition.head_since;
}

// Has a client's remove leave a receipt where it is, and find nothing.
void spare_receipt(const cluster::Locked& at, cluster::Upload& remove);
// Keeps a late taker from finishing a new item that has its own's name. False if it has answered.
bool spare_namesake(const cluster::Locked& at, const wire::Finish& request,
                    const cluster::Waiter& waiter);

// Whether an earlier attempt at this removal is logged from before a merge. It may have reached no
// other copy, so that another taker's succeeded there.
bool may_be_overruled(const cluster::Locked& at, const wire::Finish& retry);

// For a write that the head makes by itself.
wire::Finish own_request(const cluster::Locked& at, std::string_view key);

}  // namespace leasehold::queue
