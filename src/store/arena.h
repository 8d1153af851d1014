// Hands out the bytes of the arena. An address may be several extents, so freed bytes serve any put
// wherever they lie. The arena is cut into regions, each with its own lock and its own trees of
// holes.
//
// Invariant: the count of free bytes never exceeds what the trees and the pile hold. Bytes leave
// the count before they leave the trees, so an allocation that has taken its bytes from the count
// is sure to find them.
//
// The pieces of a very scattered value would take long to put into the trees. They go on a pile,
// which counts as free, and from which each allocation first sorts in as much as it needs.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <deque>
#include <span>
#include <vector>

#include "base/fd.h"
#include "base/mutex.h"
#include "base/prefetch.h"
#include "base/units.h"
#include "store/account.h"
#include "store/free_space.h"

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

// A large value counts as whole in a few pieces that a view can map side by side.
enum class Fit : uint8_t { kWhole, kPieces };

class Arena {
 public:
  // Starts with nothing free: free() what is not in use.
  explicit Arena(Extent bounds, uint64_t page_size = kPageSize);

  // `length` is a multiple of kGranule. What is free around offset `near` is tried first.
  // Nothing is taken from the `spared` last regions.
  bool allocate(uint64_t length, Fit fit, uint64_t near, Extents& out, size_t spared = 0);
  void free(Extent extent);
  void free_all(size_t count, const auto& piece) {
    if (count < kPiledPieces) {
      for (size_t i = 0; i < count; ++i) free(piece(i));
      return;
    }
    std::vector<Extent> pieces;
    pieces.reserve(count);
    while (count > 0) pieces.push_back(piece(--count));  // The largest come first, and leave first.
    pile_up(std::move(pieces));
  }
  void sort_in_some() { sort_in(UINT64_MAX, kPiledPieces / 4); }  // Call it now and then.

  uint64_t free_bytes() const { return free_; }
  uint64_t holes() const;
  uint64_t largest_hole() const;
  uint64_t capacity() const { return bounds_.length; }
  size_t regions() const { return regions_.size(); }
  uint64_t region_size() const { return region_size_; }
  // These two are of that many last regions.
  uint64_t free_in_last(size_t count) const;
  uint64_t start_of_last(size_t count) const {
    return bounds_.offset + (regions_.size() - count) * region_size_;
  }

 private:
  static constexpr size_t kPiledPieces = 4096;

  struct alignas(kCacheLine) Region {
    Mutex mutex;
    FreeSpace space ABSL_GUARDED_BY(mutex);
    alignas(kCacheLine) std::atomic<uint64_t> largest{0};  // Hints that are read without the lock.
    std::atomic<uint64_t> free{0};
    std::atomic<uint64_t> holes{0};
  };

  size_t region_of(uint64_t offset) const;
  Region& roomiest(size_t regions);
  uint64_t largest_hole(size_t regions) {
    return roomiest(regions).largest.load(std::memory_order_relaxed);
  }
  void add_to_trees(Extent extent);
  void pile_up(std::vector<Extent> pieces);
  void sort_in(uint64_t bytes, size_t most_pieces = SIZE_MAX);
  bool take_from_count(uint64_t length);
  bool gather(uint64_t length, uint64_t least, size_t regions, Extents& out);
  static void note_change(Region& region, uint64_t freed)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(region.mutex);
  static bool take_whole(Region& region, uint64_t length, Extents& out);
  uint64_t take_pieces(Region& region, uint64_t wanted, bool align, Extents& out) const;
  Extent whole_pages(Extent hole) const;

  Extent bounds_;
  uint64_t page_size_;
  uint64_t region_size_;
  std::deque<Region> regions_;
  Mutex pile_mutex_;  // Regions are locked under it.
  std::vector<std::vector<Extent>> pile_ ABSL_GUARDED_BY(pile_mutex_);
  std::atomic<uint64_t> piled_pieces_{0};
  alignas(kCacheLine) std::atomic<uint64_t> free_{0};
};

// Bytes taken from the arena for an object that is not stored yet. They go back unless kept.
class Room {
 public:
  Room(Arena& arena, Extents extents, uint64_t size)
      : arena_(&arena), extents_(std::move(extents)), size_(size) {}
  Room(Room&& other) noexcept
      : arena_(other.arena_),
        extents_(std::move(other.extents_)),
        size_(other.size_),
        charge_(std::move(other.charge_)),
        has_promised_slot_(other.has_promised_slot_) {
    other.keep();
  }
  Room& operator=(Room&& other) noexcept {
    std::swap(arena_, other.arena_);
    std::swap(extents_, other.extents_);
    size_ = other.size_;
    charge_ = std::move(other.charge_);
    has_promised_slot_ = other.has_promised_slot_;
    return *this;
  }
  ~Room() {
    for (const Extent& extent : extents_) arena_->free(extent);
  }

  uint64_t size() const { return size_; }
  const Extents& extents() const { return extents_; }  // They add up to footprint(size()).
  void keep() { extents_.clear(); }
  Charge& charge() { return charge_; }  // Against the job that it is for, if any.
  void note_promised_slot() { has_promised_slot_ = true; }
  bool has_promised_slot() const { return has_promised_slot_; }

 private:
  Arena* arena_;
  Extents extents_;
  uint64_t size_;
  Charge charge_;
  bool has_promised_slot_ = false;
};

}  // namespace leasehold::store
