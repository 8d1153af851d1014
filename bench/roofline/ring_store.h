// The least that a store with leases could cost. Bytes are reused in the order of their addresses,
// passing over those that are leased. It has no order of use, listing, seals or restart.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "base/fd.h"
#include "bench/model_frame.h"
#include "lease/folded_lease.h"
#include "leasehold/types.h"

namespace leasehold::bench {

class RingStore {
 public:
  struct alignas(64) Slot {
    ModelFrame put;
    uint32_t generation = 0;
    bool published = false;
    lease::FoldedLease lease;
    absl::InlinedVector<MutableBytes, 1> parts;
  };

  RingStore(size_t memory, size_t objects);

  Slot& reserve(const ModelFrame& put, Time now);
  void publish(Slot& slot);
  Slot* find(const ModelFrame& request);
  uint64_t grant(Slot& slot, Time now) { return leases_.grant(slot.lease, now); }
  void release(const ModelFrame& grant, Time now) {
    leases_.release(slots_.at(grant.slot).lease, grant.token, now);
  }

 private:
  struct Run {
    MutableBytes bytes;
    Slot* owner = nullptr;
    uint32_t generation = 0;
  };
  struct Entry {
    uint32_t tag = 0;
    uint32_t slot = 0;
  };
  using Bucket = std::array<Entry, 8>;  // The newest first.

  MutableBytes take_oldest(size_t most, Time now);
  Bucket& bucket_of(uint64_t hash) { return buckets_[(hash >> 32) % buckets_.size()]; }

  Mapping memory_;
  std::vector<Slot> slots_;
  std::vector<Slot*> spare_;
  std::vector<Bucket> buckets_;
  std::deque<Run> runs_;
  lease::LeaseBook leases_{{}};
};

}  // namespace leasehold::bench
