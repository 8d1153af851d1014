// Takes an item out of the store, such that it cannot be put a second time.
//
// Invariant: every attempt to put an item is conditional on its key being absent. Until the writer
// has confirmed that no attempt is left, the key therefore stays: the item is replaced by an empty
// receipt, which lasts for kReceiptTime.
#pragma once

#include "cluster/types.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

inline constexpr Duration kReceiptTime = std::chrono::hours(1);

// An object under an item's key is the item if it is kept, and otherwise its receipt.
inline bool is_item(store::Object object) { return object.has(store::kKeep); }

enum class Leave : uint8_t {
  kNothing,
  kReceipt,
  kAsItIs,  // There is a receipt. Only a retry of the write that left it is answered kOk.
};

// Nothing may be pending on the key, so the write meets the entry that the caller has seen. `room`
// is empty room, for a receipt.
void remove_item(const cluster::Locked& at, const wire::Finish& request, Leave leave,
                 std::optional<store::Room> room, cluster::Waiter waiter);

// The request for a removal that the head makes by itself.
wire::Finish own_removal(const cluster::Locked& at, std::string_view key);

}  // namespace leasehold::queue
