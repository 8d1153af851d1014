// Takes an item out of the store, such that it cannot be put a second time.
//
// Invariant: every attempt to put an item is conditional on its key being absent. Until the writer
// has confirmed that no attempt is left, the key therefore stays: the item is replaced by an empty
// receipt, which lasts for an hour. Whoever may remove it sooner first shuts those attempts out.
#pragma once

#include "cluster/types.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

// An object under an item's key is the item if it is kept, and otherwise a receipt.
inline bool is_item(store::Object object) { return object.has(store::kKeep); }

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

// Refuses the puts of that queue's items to this partition that have been sent by now. A writer
// that still waits for one sends it again.
void shut_out_attempts(const cluster::Locked& at, std::string_view queue);

// For a write that the head makes by itself.
wire::Finish own_request(const cluster::Locked& at, std::string_view key);

}  // namespace leasehold::queue
