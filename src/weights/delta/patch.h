// Brings what a reader wants of one shard up to date, and proves the result. No I/O.
//
// Invariant: no block is accepted without a checksum of all that the reader has of it. One that it
// has whole must come to the publisher's checksum. The publisher has none for a part, such as some
// columns. So a part must start from the very bytes that this process once made from verified ones.
#pragma once

#include "leasehold/slices.h"
#include "weights/delta/codec.h"

namespace leasehold::weights::delta {

// The slices' memory for the bytes from `from` to `to`, in order, if they have each of those once.
std::vector<MutableBytes> tiling(std::span<const Slice> slices, uint64_t from, uint64_t to);

struct Patch {
  // False if the buffers did not hold the older shard. They may then hold anything.
  bool apply(Codec& codec) const;

  uint64_t size = 0;
  std::vector<Slice> slices;                     // Each is within the shard.
  std::vector<std::span<const Change>> changes;  // Each set's, the oldest first.
  // Names of the shard as the buffers should have it, and as they will. `from` is empty if they are
  // private memory that has just been read, and `to` if they will not be patched again.
  std::string from;
  std::string to;
};

}  // namespace leasehold::weights::delta
