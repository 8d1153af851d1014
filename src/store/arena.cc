#include "store/arena.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kMaxRegions = 64;
constexpr uint64_t kMinRegion = 256 * kMiB;
constexpr uint64_t kRegionAlignment = 2 * kMiB;
// From this size on, pieces are cut at page boundaries so that a view can map them side by side.
constexpr uint64_t kAlignedObject = kMiB;
constexpr uint64_t kAlignedPiece = 64 * kKiB;
constexpr uint64_t kViewPieces = 16;
constexpr uint64_t kGoodPiece = 128 * kKiB;
// Searches in a row that may find nothing, as when another thread takes the hole first.
constexpr int kMostMisses = 100'000;

// Of several regions, the last is never much more than one part in kMaxRegions, so that it costs
// little to leave it to large values.
uint64_t region_size_for(uint64_t length) {
  const uint64_t others = std::min(length / kMinRegion, kMaxRegions - 1);
  return round_up(others < 2 ? length : divide_up(length - length / kMaxRegions, others),
                  kRegionAlignment);
}

uint64_t shortest_piece(uint64_t length, Fit fit) {
  if (fit == Fit::kPieces) return 0;
  return length < kAlignedObject ? length : std::max(length / kViewPieces, kGoodPiece);
}

}  // namespace

Arena::Arena(Extent bounds, uint64_t page_size)
    : bounds_(bounds),
      page_size_(page_size),
      region_size_(region_size_for(bounds.length)),
      regions_(divide_up(bounds.length, region_size_)) {}

size_t Arena::region_of(uint64_t offset) const {
  return (offset - bounds_.offset) / region_size_ % regions_.size();
}

Arena::Region& Arena::roomiest(size_t regions) {
  return *std::max_element(regions_.begin(), regions_.begin() + static_cast<ptrdiff_t>(regions),
                           [](const Region& a, const Region& b) {
                             return a.largest.load(std::memory_order_relaxed) <
                                    b.largest.load(std::memory_order_relaxed);
                           });
}

uint64_t Arena::free_in_last(size_t count) const {
  uint64_t free = 0;
  for (size_t i = regions_.size() - count; i < regions_.size(); ++i)
    free += regions_[i].free.load(std::memory_order_relaxed);
  return free;
}

uint64_t Arena::holes() const {
  uint64_t holes = piled_pieces_;
  for (const Region& region : regions_) holes += region.holes.load(std::memory_order_relaxed);
  return holes;
}

uint64_t Arena::largest_hole() const {
  uint64_t largest = 0;
  for (const Region& region : regions_)
    largest = std::max(largest, region.largest.load(std::memory_order_relaxed));
  return largest;
}

void Arena::note_change(Region& region, uint64_t freed) {
  region.holes.store(region.space.holes(), std::memory_order_relaxed);
  region.free.store(region.free.load(std::memory_order_relaxed) + freed, std::memory_order_relaxed);
  const uint64_t largest = region.space.largest().length;
  if (largest != region.largest.load(std::memory_order_relaxed)) region.largest = largest;
}

bool Arena::take_from_count(uint64_t length) {
  uint64_t free = free_;
  do {
    if (free < length) return false;
  } while (!free_.compare_exchange_weak(free, free - length));
  return true;
}

bool Arena::allocate(uint64_t length, Fit fit, uint64_t near, Extents& out, size_t spared) {
  if (length == 0) return true;
  sort_in(length / kGranule > max_extents(length) ? UINT64_MAX : length);
  const uint64_t least = shortest_piece(length, fit);
  const size_t regions = regions_.size() - spared;
  if (largest_hole(regions) < least || !take_from_count(length)) return false;

  const size_t first = region_of(near);
  for (size_t i = 0; i < regions && length <= kMaxExtent; ++i) {
    if (take_whole(regions_[(first + i) % regions], length, out)) return true;
  }
  if (least < length && gather(length, least, regions, out)) return true;

  if (fit == Fit::kPieces) LH_PROBE("arena.too_many_pieces");
  free_ += length - bytes_in(out);
  for (const Extent& extent : out) free(extent);
  out.clear();
  return false;
}

// Finds bytes that have been taken from the count, in pieces of about `least` or more.
bool Arena::gather(uint64_t length, uint64_t least, size_t regions, Extents& out) {
  uint64_t missing = length;
  for (int misses = 0; missing > 0 && out.size() < max_extents(length);) {
    const uint64_t largest = largest_hole(regions);
    if (largest < std::min(least, missing + page_size_) ||
        (largest == 0 && regions < regions_.size()))
      break;
    // The holes to come are no larger, to within a bin.
    if (largest > 0 && (largest + largest / 16) * (max_extents(length) - out.size()) < missing &&
        length / kGranule > max_extents(length))
      break;
    const uint64_t taken = take_pieces(roomiest(regions), missing, length >= kAlignedObject, out);
    missing -= taken;
    if (taken == 0) sort_in(missing);
    misses = taken > 0 ? 0 : misses + 1;
    LH_CHECK(misses < kMostMisses);  // Or the count has bytes that are nowhere.
  }
  return missing == 0 && out.size() <= max_extents(length);
}

bool Arena::take_whole(Region& region, uint64_t length, Extents& out) {
  if (region.largest.load(std::memory_order_relaxed) < length) return false;
  const Lock lock(region.mutex);
  const std::optional<Extent> hole = region.space.best_fit(length);
  if (!hole) return false;
  region.space.remove(*hole, out.emplace_back(part_of(*hole, length)));
  note_change(region, -length);
  return true;
}

Extent Arena::whole_pages(Extent hole) const {
  const uint64_t start = round_up(hole.offset, page_size_);
  return {start, (hole.offset + hole.length) / page_size_ * page_size_ - start};
}

// Takes the region's larger holes, a bounded number at a time, and gives their total.
uint64_t Arena::take_pieces(Region& region, uint64_t wanted, bool align, Extents& out) const {
  const Lock lock(region.mutex);
  const uint64_t worthwhile = std::max(region.space.largest().length / 2, kGranule);
  uint64_t taken = 0;
  for (int i = 0; i < 64 && taken < wanted && region.space.largest().length >= worthwhile; ++i) {
    const uint64_t missing = std::min(wanted - taken, kMaxExtent);
    const std::optional<Extent> fitting = region.space.best_fit(missing + (align ? page_size_ : 0));
    const Extent hole = fitting.value_or(region.space.largest());
    Extent piece = hole;
    if (align && (fitting || piece.length >= std::max(kAlignedPiece, 2 * page_size_))) {
      piece = fitting ? Extent{round_up(piece.offset, page_size_), missing} : whole_pages(piece);
    }
    piece.length = std::min(piece.length, missing);
    region.space.remove(hole, piece);
    out.push_back(piece);
    taken += piece.length;
  }
  note_change(region, -taken);
  return taken;
}

void Arena::pile_up(std::vector<Extent> pieces) {
  const uint64_t bytes = bytes_in(pieces);
  const Lock lock(pile_mutex_);
  piled_pieces_ += pieces.size();
  pile_.push_back(std::move(pieces));
  free_ += bytes;
}

void Arena::sort_in(uint64_t bytes, size_t most_pieces) {
  if (piled_pieces_ == 0) return;
  const Lock lock(pile_mutex_);
  for (; !pile_.empty() && bytes > 0 && most_pieces > 0; --most_pieces, --piled_pieces_) {
    std::vector<Extent>& pieces = pile_.back();
    add_to_trees(pieces.back());
    bytes -= std::min(bytes, pieces.back().length);
    pieces.pop_back();
    if (pieces.empty()) pile_.pop_back();
  }
}

void Arena::free(Extent extent) {
  add_to_trees(extent);
  free_ += extent.length;
}

void Arena::add_to_trees(Extent extent) {
  while (extent.length > 0) {
    const size_t index = region_of(extent.offset);
    const uint64_t region_end = bounds_.offset + (index + 1) * region_size_;
    const uint64_t length = std::min(extent.length, region_end - extent.offset);
    {
      Region& region = regions_[index];
      const Lock lock(region.mutex);
      region.space.add({extent.offset, length});
      note_change(region, length);
    }
    extent = {extent.offset + length, extent.length - length};
  }
}

}  // namespace leasehold::store
