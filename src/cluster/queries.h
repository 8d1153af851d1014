// Questions between copies, which travel as notices. Each is asked again for as long as it matters,
// so any may be lost, and none is on the path of a put or of a read that succeeds.
#pragma once

#include "cluster/types.h"

namespace leasehold::cluster {

// For the holder of the newest layer: restores this key next.
void restore_now(const Locked& at, const Key& key);
void take_notice(const Locked& at, const Key& key, const wire::Notice& notice);

}  // namespace leasehold::cluster
