// The bytes of the puts that a node has in hand, and that a later copy may still refuse.
//
// Invariant: the node evicts for such a put only while they all fit in the store's slack. So
// however many are refused, they leave no more free than may stay free anyway. Any other must
// reserve first.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/prefetch.h"

namespace leasehold::replication {

class UnconfirmedBytes {
  struct Subtract {
    uint64_t size;
    void operator()(std::atomic<uint64_t>* total) const { *total -= size; }
  };

 public:
  using Share = std::unique_ptr<std::atomic<uint64_t>, Subtract>;  // Counts while it lives.

  Share add(uint64_t size) {
    total_ += size;
    return {&total_, {size}};
  }
  uint64_t total() const { return total_; }

 private:
  alignas(kCacheLine) std::atomic<uint64_t> total_{0};
};

}  // namespace leasehold::replication
