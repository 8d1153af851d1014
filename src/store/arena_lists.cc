// Moves holes between the arena's lists, its trees and the pockets.
#include <algorithm>

#include "base/fd.h"
#include "store/arena.h"

namespace leasehold::store {
namespace {

constexpr size_t kHolesAtOnce = 256;
constexpr size_t kBlocksPerTidy = 256;

}  // namespace

void Arena::recycle(std::span<const Extent> extents) {
  const auto is_long = [&](const Extent& extent) { return !is_small(extent.length); };
  for (auto first = extents.begin(); first != extents.end();) {
    const auto end = std::find_if(first, extents.end(), is_long);
    lists_.add({first, end});
    if (end == extents.end()) break;
    add_to_trees(*end);
    first = end + 1;
  }
  free_.add(bytes_in(extents));
}

// An allocation may have counted on the bytes meanwhile, and be looking for them.
std::vector<Extent> Arena::count_out(std::vector<Extent> listed) {
  if (listed.empty() || free_.take(bytes_in(listed))) return listed;
  lists_.add(listed);
  return {};
}

std::vector<Extent> Arena::take_listed(uint64_t least, uint64_t& hand) {
  std::vector<Extent> holes;
  HoleLists::Search search{.least = least, .enough = helping_ / 2};
  if (least == 0) search.reach = SIZE_MAX;
  for (const uint64_t block : lists_.find(hand, search)) {
    if (holes.empty()) holes.reserve(kHolesAtOnce / 4);
    if (holes.size() < kHolesAtOnce)
      lists_.take(block, kHolesAtOnce, HoleLists::Dust::kLeave, holes);
  }
  return count_out(std::move(holes));
}

std::vector<Extent> Arena::take_all_in(Extent block) {
  std::vector<Extent> holes;
  lists_.take(block.offset, kHolesAtOnce, HoleLists::Dust::kTake, holes);
  holes = count_out(std::move(holes));
  Region& region = regions_[region_of(block.offset)];
  const Lock lock(region.mutex);
  for (size_t i = 0; i < kHolesAtOnce; ++i) {
    const Extent hole = region.space.first_in(block);
    if (hole.length == 0 || !free_.take(hole.length)) break;
    region.space.remove(holes.emplace_back(hole));
  }
  note_largest(region);
  holes.resize(join_neighbours(holes).size());
  return holes;
}

// Moves the larger holes of one block to the trees, and gives the bytes that it looked at. Skimming
// many blocks at once would leave the pockets only scraps.
uint64_t Arena::promote(HoleLists::Search search) {
  uint64_t hand = promoting_.load(std::memory_order_relaxed);
  const HoleLists::Blocks found = lists_.find(hand, search);
  promoting_.store(hand, std::memory_order_relaxed);
  return found.empty() ? 0 : promote_block(found.front());
}

uint64_t Arena::promote_block(uint64_t offset) {
  std::vector<Extent> holes;
  lists_.take(offset, kHolesAtOnce, HoleLists::Dust::kLeave, holes);
  const uint64_t bytes = bytes_in(holes);
  uint64_t worthwhile = 0;
  for (const Extent& hole : holes) worthwhile = std::clamp(hole.length / 2, worthwhile, kGoodPiece);
  std::erase_if(holes, [&](const Extent& hole) {
    if (hole.length >= worthwhile) add_to_trees(hole);
    return hole.length >= worthwhile;
  });
  lists_.add(holes);
  return bytes;
}

void Arena::tidy() {
  std::vector<Extent> holes;
  for (size_t i = 0; is_large() && i < kBlocksPerTidy && holes.size() < kHolesAtOnce; ++i) {
    const uint64_t block = bounds_.offset + tidied_++ % divide_up(capacity(), kBlock) * kBlock;
    if (lists_.rests(block)) lists_.take(block, kHolesAtOnce, HoleLists::Dust::kTake, holes);
  }
  for (const Extent& hole : holes) add_to_trees(hole);
}

}  // namespace leasehold::store
