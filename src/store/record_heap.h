// Hands out the bytes of one shard's records. It grows in small steps, up to the geometry's bound.
//
// Its last part is a reserve, with holes of its own, so that small records never cut it up.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "segment/memory.h"
#include "store/free_space.h"
#include "store/node_state.h"

namespace leasehold::store {

class RecordHeap {
 public:
  RecordHeap(segment::Memory& memory, uint32_t shard, uint64_t reserve);

  // Gives the offset. It takes from the reserve only if it may, and finds nothing elsewhere.
  std::optional<uint64_t> allocate(uint64_t size, bool may_use_reserve);
  void free(Extent record);

  // A restart names each record that is in use, in order, and then an empty one at the heap's end.
  void recover(Extent record, uint64_t end_of_last);

  void prefetch(uint64_t size) const {
    if (size / 4 < kCachedSizes) prefetch_to_write(&cached_records_[size / 4]);
  }

  uint64_t used() const { return used_; }
  uint64_t taken() const { return taken_; }
  uint64_t reserve_start() const { return reserve_start_; }

 private:
  // Records of one size are freed and made again at about the same rate, so they skip the free
  // space.
  static constexpr size_t kCachedSizes = 64;
  static constexpr size_t kCachedRecords = 2048;

  std::optional<uint64_t> take(FreeSpace& space, uint64_t size, uint64_t end);
  void add_hole(Extent hole);
  bool uncache_records(uint64_t allowed);

  segment::Memory& memory_;
  std::atomic<uint64_t>& stored_used_;
  uint64_t used_ = stored_used_;
  uint64_t offset_;
  uint64_t reserve_start_;
  uint64_t taken_ = 0;
  uint64_t cached_bytes_ = 0;
  // These are large, and lie apart from what every call on the shard reads.
  std::unique_ptr<FreeSpace> space_ = std::make_unique<FreeSpace>();
  std::unique_ptr<FreeSpace> reserve_ = std::make_unique<FreeSpace>();
  std::vector<std::vector<uint32_t>> cached_records_{kCachedSizes};
};

}  // namespace leasehold::store
