// Serves keys one by one from a merge whose last layer has no room at the head. The head asks the
// restorer about each key that a reader wants. That sends its entry, and then says what came of it.
//
// Invariant: a layer takes no write within a term. So where the restorer has nothing more for a
// key, the head's entry is what the merge would leave. Where its value has no room, that value is
// the key's for as long as the head has nothing newer, and readers are sent to it. One with `reads`
// waits for room, since only the head counts.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// For a key of which this copy cannot tell.
void ask_for_restore(const Locked& at, const Key& key);

// The restorer's side. Call the second once the head has answered for an entry of that version.
void note_wanted(const Locked& at, const Key& key);
void report_restore(const Locked& at, const Key& key, Version version, Status status);
// The value that a head has sent a reader to, if it is still here.
store::Object find_on_layer(const Locked& at, const Key& key, Version version);

// The head's side. The second gives the version to read from the restorer, or 0.
void take_restorers_word(const Locked& at, const wire::Notice& notice);
Version version_on_layer(const Locked& at, const Key& key);

}  // namespace leasehold::replication
