// The bytes of a segment as the store sees them: a file in a node, plain memory in a simulation.
#pragma once

#include "base/check.h"
#include "base/fd.h"
#include "segment/layout.h"
#include "segment/witness.h"

namespace leasehold::segment {

class Memory {
 public:
  virtual ~Memory() = default;
  virtual std::byte* base() const = 0;
  virtual const Geometry& geometry() const = 0;
  // Backs a range of a sparse part with pages, so that touching it cannot raise SIGBUS.
  virtual bool reserve(uint64_t offset, uint64_t length) = 0;
  // Whether the last reserve() found the file system full.
  virtual bool out_of_space() const { return false; }
  // Null unless the bytes may go back in time.
  virtual SealSum* seal_sum(uint32_t /*shard*/) const { return nullptr; }

  template <typename T>
  T* at(uint64_t offset) const {
    return reinterpret_cast<T*>(base() + offset);
  }
};

// Private memory, whose pages cost nothing until they are touched.
class PrivateMemory final : public Memory {
 public:
  explicit PrivateMemory(const Geometry& geometry)
      : geometry_(geometry),
        mapping_(map_memory(geometry.total(), PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE)) {
    LH_CHECK(mapping_);
  }

  std::byte* base() const override { return mapping_.get(); }
  const Geometry& geometry() const override { return geometry_; }
  bool reserve(uint64_t /*offset*/, uint64_t /*length*/) override { return true; }

 private:
  Geometry geometry_;
  Mapping mapping_;
};

}  // namespace leasehold::segment
