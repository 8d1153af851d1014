// Hands out the bytes of the arena. An address may be several extents, so freed bytes serve any put
// wherever they lie. The arena is cut into regions, each with its own lock and its own trees of
// holes. In a large arena, small holes first wait in lists, from which pockets take them in bulk.
//
// Invariant: the count of free bytes never exceeds what the trees and lists hold. Bytes leave the
// count before they leave those, and a hole stays on its list until it is in the trees. So an
// allocation that has taken its bytes from the count is sure to find them.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <deque>

#include "base/mutex.h"
#include "base/prefetch.h"
#include "base/units.h"
#include "store/free_count.h"
#include "store/free_space.h"
#include "store/hole_lists.h"

namespace leasehold::store {

using Extents = absl::InlinedVector<Extent, 4>;

inline constexpr uint64_t kGranule = 16;
inline constexpr uint64_t kMaxExtent = kGiB;

constexpr uint64_t footprint(uint64_t size) { return round_up(size, kGranule); }
constexpr uint64_t max_extents(uint64_t size) { return std::min(size / kGranule, kMiB); }

// Which of a hole's bytes a value gets. Tiny ones gather at the far end, apart from the rest.
constexpr Extent part_of(Extent hole, uint64_t length) {
  return {hole.offset + (length < kKiB ? hole.length - length : 0), length};
}

constexpr uint64_t bytes_in(std::span<const Extent> extents) {
  uint64_t bytes = 0;
  for (const Extent& extent : extents) bytes += extent.length;
  return bytes;
}

// Sorts them, and gives the runs that they make.
std::span<Extent> join_neighbours(std::span<Extent> extents);

// A large value counts as whole in a few pieces that a view can map side by side.
enum class Fit : uint8_t { kWhole, kPieces };

class Arena {
 public:
  // Starts with nothing free: free() what is not in use.
  explicit Arena(Extent bounds);

  // `length` is a multiple of kGranule. What is free around offset `near` is tried first.
  bool allocate(uint64_t length, Fit fit, uint64_t near, Extents& out);
  // Takes up to `most` bytes of that region's smallest hole that has `least`. Small values must not
  // eat the large holes, or large ones are stored in pieces, which leave ever smaller holes.
  std::optional<Extent> take_hole(uint64_t least, uint64_t most, uint64_t near);
  uint64_t roomiest_place();  // An offset in the region that has the largest hole.
  void free(Extent extent);

  // arena_lists.cc. This frees them too, and is far quicker for small ones, but an allocation may
  // then take longer to find those whole.
  void recycle(std::span<const Extent> extents);
  void prefetch_to_recycle(uint64_t offset) const { lists_.prefetch(offset); }
  // Takes the larger listed holes of a few blocks from `hand` on.
  std::vector<Extent> take_listed(HoleLists::Search search, uint64_t& hand);
  // Takes the free bytes of a block, as up to a few hundred holes in order.
  std::vector<Extent> take_all_in(Extent block);
  // Looks at a few more blocks, and moves to the trees the lists that have not grown since it last
  // came by. So at rest, every hole is joined to its neighbours.
  void tidy();

  uint64_t free_bytes() const { return free_.all(); }
  uint64_t most_free_bytes() const { return free_.most(); }  // Quicker, and a little short.
  bool has_free(uint64_t bytes) const { return free_.most() >= bytes || free_.all() >= bytes; }
  uint64_t capacity() const { return bounds_.length; }
  uint64_t metadata_bytes() const { return lists_.metadata_bytes(); }

  // Only a large arena has lists, pockets and sweeps.
  bool is_large() const { return helping_ > 0; }
  uint64_t helping() const { return helping_; }  // The most that a pocket takes at a time.
  bool is_small(uint64_t length) const { return length < helping_ / 2; }

 private:
  struct alignas(kCacheLine) Region {
    uint64_t start = 0;
    Mutex mutex;
    FreeSpace space ABSL_GUARDED_BY(mutex);
    alignas(kCacheLine) std::atomic<uint64_t> largest{0};  // A hint that is read without the lock.
  };

  size_t region_of(uint64_t offset) const;
  Region& roomiest();
  void add_to_trees(Extent extent);
  uint64_t largest_hole() { return roomiest().largest.load(std::memory_order_relaxed); }
  void take_from_list(uint64_t block, HoleLists::Pick pick, std::vector<Extent>& out);
  size_t move_to_trees(uint64_t block, HoleLists::Pick pick);
  // Moves holes from the lists to the trees until those have one of `length`. It tries up to that
  // many `blocks`, each of which lists `least` bytes, from `hand` on.
  void promote(uint64_t length, uint64_t blocks, uint64_t least, uint64_t& hand);
  bool gather(uint64_t length, uint64_t least, uint64_t hand, Extents& out);
  static void note_largest(Region& region) ABSL_EXCLUSIVE_LOCKS_REQUIRED(region.mutex);
  static bool take_whole(Region& region, uint64_t length, Extents& out);
  static uint64_t take_pieces(Region& region, uint64_t wanted, bool align, Extents& out);

  Extent bounds_;
  uint64_t region_size_;
  std::deque<Region> regions_;
  uint64_t helping_;
  HoleLists lists_;
  FreeCount free_;
  std::atomic<uint64_t> tidied_{0};  // Blocks looked at.
};

// Bytes taken from the arena for an object that is not stored yet. They go back unless kept.
class Room {
 public:
  Room(Arena& arena, Extents extents, uint64_t size)
      : arena_(&arena), extents_(std::move(extents)), size_(size) {}
  Room(Room&& other) noexcept
      : arena_(other.arena_), extents_(std::move(other.extents_)), size_(other.size_) {
    other.keep();
  }
  Room& operator=(Room&& other) noexcept {
    std::swap(arena_, other.arena_);
    std::swap(extents_, other.extents_);
    size_ = other.size_;
    return *this;
  }
  ~Room() {
    for (const Extent& extent : extents_) arena_->free(extent);
  }

  uint64_t size() const { return size_; }
  const Extents& extents() const { return extents_; }  // They add up to footprint(size()).
  void keep() { extents_.clear(); }

 private:
  Arena* arena_;
  Extents extents_;
  uint64_t size_;
};

}  // namespace leasehold::store
