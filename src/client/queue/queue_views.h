// Remembers which items this process has read through mappings, so that it finishes none whose
// bytes may have been wrong. The view, and the batch or share that finishes the item, need not know
// of each other.
//
// Invariant: a view is checked when its item is finished, or else when its last copy goes. It is
// kept no longer than its holders keep it.
#pragma once

#include "leasehold/queue.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

// Call before the views of the item's pieces are copied.
void watch_views(TakenItem& item, const wire::Held& lease);
// Fails if any view that was watched under that lease has failed its check.
Result<> check_watched_views(const wire::Held& lease);
void stop_watching_views(const wire::Held& lease);  // Its item is finished.

}  // namespace leasehold::client
