// Clients that each keep one get in flight, over objects that are all stored.
#pragma once

#include "bench/stage.h"

namespace leasehold::bench {

// Follows the settings `clients`, `rate`, `warmup` and `duration`. With a rate, a get's time runs
// from when it was due. It ends when the bytes are in the caller's buffer, before they are checked.
Tally single_gets(Stage& stage, const Objects& objects, ObjectId first, uint64_t count);

}  // namespace leasehold::bench
