// Reads parts of a set's objects, by way of this host's mirrors, and from another copy where one is
// damaged or out of reach.
#pragma once

#include "leasehold/slices.h"
#include "weights/shard_leases.h"

namespace leasehold::weights {

struct ObjectRead {
  std::string key;
  std::vector<Slice> slices;
  std::string* whole = nullptr;  // Instead of slices: it is given all of the object.
};

// It leases for itself those that `held` lacks, and gives kLeaseInvalid if one has gone.
Result<> read_objects(const ShardLeases& held, std::vector<ObjectRead> reads);

}  // namespace leasehold::weights
