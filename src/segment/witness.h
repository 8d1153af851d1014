// If a disk fails every write from some moment on, and the kernel's report of that is lost, the
// file is just that of a node which was killed earlier. So a segment on a disk has a page in
// /dev/shm that says what its tables should add up to.
//
// Invariant: at every instant, a known sum has the total of its shard's seals as one of its values.
#pragma once

#include <string>

#include "base/fd.h"
#include "segment/layout.h"

namespace leasehold::segment {

// The shard's lock covers it.
class alignas(64) SealSum {
 public:
  static uint64_t term_of(uint32_t slot, uint32_t seal) {
    const uint64_t mixed = (uint64_t{slot} << 32 | seal) * 0x9e3779b97f4a7c15;
    return (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9;
  }

  bool contradicts(uint64_t total) const { return known_ && total != last_ && total != next_; }
  bool is_known() const { return known_; }
  void forget() { known_ = false; }
  void restart(uint64_t total) {
    forget();
    last_ = next_ = total;
    known_ = true;
  }
  // Call these before and after a seal is stored.
  void begin_change(uint64_t by) { next_.store(last_ + by, std::memory_order_release); }
  void end_change() { last_.store(next_, std::memory_order_release); }

 private:
  std::atomic<bool> known_;
  std::atomic<uint64_t> last_;
  std::atomic<uint64_t> next_;
};

class Witness {
 public:
  // Whether the last process on the segment has left a sum for every shard.
  static bool has_seen_all(const Fd& segment, const Header& header);
  // Call once `header` has counted this start. With no room in /dev/shm, there are no sums.
  void open(const Fd& segment, const Header& header);
  SealSum* sum_of(uint32_t shard) const { return page_ ? &page().sums[shard] : nullptr; }
  // For a segment that has been synced or wiped.
  static void remove(const Fd& segment);

 private:
  struct Page {
    std::atomic<uint64_t> boots;  // As in the Header.
    std::array<SealSum, kShards> sums;
  };

  Page& page() const { return *reinterpret_cast<Page*>(page_.get()); }

  Mapping page_;
};

}  // namespace leasehold::segment
