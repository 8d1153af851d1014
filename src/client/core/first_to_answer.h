// Finds a node that answers, where any of several will do and some may be silent.
#pragma once

#include "client/core/call.h"

namespace leasehold::client {

// Pings the first of the nodes. While that is silent, or once it has failed, it pings a few of the
// others at random, one after another. Gives null if none has replied.
Endpoint* first_to_answer(Call& call, std::vector<Endpoint*> nodes);

}  // namespace leasehold::client
