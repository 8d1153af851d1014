// Hands out the bytes of one shard's records. It grows in small steps, up to the geometry's bound.
//
// Its last part is a reserve, with holes of its own, so that small records never cut it up.
#pragma once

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
  std::atomic<uint64_t>& used_;
  uint64_t offset_;
  uint64_t reserve_start_;
  uint64_t taken_ = 0;
  FreeSpace space_;
  FreeSpace reserve_;
  std::array<std::vector<uint32_t>, kCachedSizes> cached_records_;
};

}  // namespace leasehold::store
