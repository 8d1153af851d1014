// A client's last read of a `reads` object frees it on the copy that served it, and on the others a
// moment later. A call that asks those others looks the key up first, which waits for them.
#pragma once

#include "client/call.h"

namespace leasehold::client {

// Gives which of the keys this client has lately read under `reads`, and are now missing. It costs
// nothing for other keys, and gives up quickly on a node that does not answer.
std::vector<bool> settle_own_reads(Core& core, Keys keys);

}  // namespace leasehold::client
