// The parts of blocks that this process has handed to its readers. Each entry is a fact about a
// set, so it holds for any buffer and any client. Forgetting one costs a read of the shard.
#pragma once

#include <cstdint>
#include <utility>

namespace leasehold::weights::delta {

// A hash of which bytes of which set they are, and their checksum.
using Fingerprint = std::pair<uint64_t, uint64_t>;

void add_known_part(Fingerprint part);
// Gives whether it is known. It is forgotten once it has been taken as often as it was added.
bool take_known_part(Fingerprint part);

}  // namespace leasehold::weights::delta
