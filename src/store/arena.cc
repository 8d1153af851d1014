#include "store/arena.h"

#include <algorithm>
#include <thread>

#include "base/fd.h"
#include "base/probe.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kMaxRegions = 64;
constexpr uint64_t kMinRegion = 256 * kMiB;
// From this size on, pieces are cut at page boundaries so that a view can map them side by side.
constexpr uint64_t kAlignedObject = kMiB;
constexpr uint64_t kAlignedPiece = 64 * kKiB;
constexpr uint64_t kViewPieces = 16;
constexpr uint64_t kLargeArena = 512 * kBlock;
constexpr uint64_t kHelpings = 4096;
constexpr uint64_t kRoomyBlock = 32 * kKiB;

Extent whole_pages(Extent hole) {
  const uint64_t start = round_up(hole.offset, kPageSize);
  return {start, (hole.offset + hole.length) / kPageSize * kPageSize - start};
}

}  // namespace

std::span<Extent> join_neighbours(std::span<Extent> extents) {
  std::sort(extents.begin(), extents.end(),
            [](const Extent& a, const Extent& b) { return a.offset < b.offset; });
  size_t runs = 0;
  for (const Extent extent : extents) {
    if (runs > 0 && extents[runs - 1].offset + extents[runs - 1].length == extent.offset) {
      extents[runs - 1].length += extent.length;
    } else {
      extents[runs++] = extent;
    }
  }
  return extents.first(runs);
}

Arena::Arena(Extent bounds)
    : bounds_(bounds),
      region_size_(
          round_up(divide_up(bounds.length,
                             std::clamp<uint64_t>(bounds.length / kMinRegion, 1, kMaxRegions)),
                   kBlock)),
      regions_(divide_up(bounds.length, region_size_)),
      helping_(
          bounds.length < kLargeArena ? 0 : footprint(std::min(kBlock, bounds.length / kHelpings))),
      lists_(bounds),
      free_(helping_ / 2),
      promoting_(bounds.offset) {
  for (size_t i = 0; i < regions_.size(); ++i) regions_[i].start = bounds.offset + i * region_size_;
}

size_t Arena::region_of(uint64_t offset) const {
  return (offset - bounds_.offset) / region_size_ % regions_.size();
}

Arena::Region& Arena::roomiest() {
  return *std::max_element(regions_.begin(), regions_.end(), [](const Region& a, const Region& b) {
    return a.largest.load(std::memory_order_relaxed) < b.largest.load(std::memory_order_relaxed);
  });
}

void Arena::note_largest(Region& region) {
  const uint64_t largest = region.space.largest().length;
  if (largest != region.largest.load(std::memory_order_relaxed)) region.largest = largest;
}

std::optional<Extent> Arena::take_hole(uint64_t least, uint64_t most, uint64_t near) {
  Region& region = regions_[region_of(near)];
  if (region.largest.load(std::memory_order_relaxed) < least) return std::nullopt;
  const Lock lock(region.mutex);
  Extent hole = region.space.best_fit(least).value_or(Extent{});
  hole.length = std::min(hole.length, most);
  if (hole.length < least || !free_.take(hole.length)) return std::nullopt;
  region.space.remove(hole);
  note_largest(region);
  return hole;
}

uint64_t Arena::roomiest_place() { return roomiest().start; }

bool Arena::allocate(uint64_t length, Fit fit, uint64_t near, Extents& out) {
  if (length == 0) return true;
  const size_t first = region_of(near);
  const auto has = [](const Region& region, uint64_t hole) {
    return region.largest.load(std::memory_order_relaxed) >= hole;
  };
  const bool align = length >= kAlignedObject;
  const uint64_t least = fit == Fit::kPieces ? 0
                         : align             ? std::max(length / kViewPieces, kGoodPiece)
                                             : length;
  // A victim's hole is listed there, where a search might not come for a long time.
  if (is_small(length) && !has(roomiest(), length))
    promote_block(bounds_.offset + (near - bounds_.offset) % bounds_.length);
  // The lists may have it whole, or in long pieces. This looks at about twice its length of them.
  const uint64_t roomy = std::min(fit == Fit::kWhole ? least : length, kBlock / 2);
  for (uint64_t seen = 0; is_large() && seen < 2 * length && !has(roomiest(), length);) {
    const uint64_t more = promote({.least = roomy});
    if (more == 0) break;
    seen += std::max(more, roomy);
  }
  if (!has(regions_[first], least) && !has(roomiest(), least)) return false;
  if (!free_.take(length)) return false;

  for (size_t i = 0; i < regions_.size() && length <= kMaxExtent; ++i) {
    if (take_whole(regions_[(first + i) % regions_.size()], length, out)) return true;
  }
  uint64_t missing = length;
  bool listed = is_large();
  while (missing > 0 && out.size() < max_extents(length) && least < length) {
    if (fit == Fit::kPieces && listed && !has(roomiest(), std::min(missing, kGoodPiece)))
      listed = promote({.least = kRoomyBlock}) > 0 || promote({.reach = SIZE_MAX}) > 0;
    Region& region = roomiest();
    if (fit == Fit::kPieces && !has(region, kGranule)) {
      listed = is_large();  // Another thread has the bytes in hand, and is about to put them back.
      std::this_thread::yield();
    }
    if (!has(region, std::min(least, missing + kPageSize))) break;
    missing -= take_pieces(region, missing, align, out);
  }
  if (missing == 0 && out.size() <= max_extents(length)) return true;

  if (fit == Fit::kPieces) LH_PROBE("arena.too_many_pieces");
  free_.add(missing);
  for (const Extent& extent : out) free(extent);
  out.clear();
  return false;
}

bool Arena::take_whole(Region& region, uint64_t length, Extents& out) {
  if (region.largest.load(std::memory_order_relaxed) < length) return false;
  const Lock lock(region.mutex);
  const std::optional<Extent> hole = region.space.best_fit(length);
  if (!hole) return false;
  region.space.remove(out.emplace_back(part_of(*hole, length)));
  note_largest(region);
  return true;
}

// Takes the region's larger holes, a bounded number at a time, and gives their total.
uint64_t Arena::take_pieces(Region& region, uint64_t wanted, bool align, Extents& out) {
  const Lock lock(region.mutex);
  const uint64_t worthwhile = std::max(region.space.largest().length / 2, kGranule);
  uint64_t taken = 0;
  for (int i = 0; i < 64 && taken < wanted && region.space.largest().length >= worthwhile; ++i) {
    const uint64_t missing = std::min(wanted - taken, kMaxExtent);
    const std::optional<Extent> fitting = region.space.best_fit(missing + (align ? kPageSize : 0));
    Extent piece = fitting.value_or(region.space.largest());
    if (align && (fitting || piece.length >= kAlignedPiece)) {
      piece = fitting ? Extent{round_up(piece.offset, kPageSize), missing} : whole_pages(piece);
    }
    piece.length = std::min(piece.length, missing);
    region.space.remove(piece);
    out.push_back(piece);
    taken += piece.length;
  }
  note_largest(region);
  return taken;
}

void Arena::free(Extent extent) {
  add_to_trees(extent);
  free_.add(extent.length);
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
      note_largest(region);
    }
    extent = {extent.offset + length, extent.length - length};
  }
}

}  // namespace leasehold::store
