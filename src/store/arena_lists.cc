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

// An allocation may have counted on the bytes, and then they stay for it to find.
void Arena::take_from_list(uint64_t block, HoleLists::Pick pick, std::vector<Extent>& out) {
  lists_.offer(block, kHolesAtOnce, pick, [&](Extent hole) {
    if (!free_.take(hole.length)) return false;
    out.push_back(hole);
    return true;
  });
}

std::vector<Extent> Arena::take_listed(HoleLists::Search search, uint64_t& hand) {
  std::vector<Extent> holes;
  search.enough = helping_ / 2;
  for (const uint64_t block : lists_.find(hand, search)) {
    if (holes.empty()) holes.reserve(kHolesAtOnce / 4);
    if (holes.size() < kHolesAtOnce) take_from_list(block, HoleLists::Pick::kNoDust, holes);
  }
  return holes;
}

std::vector<Extent> Arena::take_all_in(Extent block) {
  std::vector<Extent> holes;
  take_from_list(block.offset, HoleLists::Pick::kAll, holes);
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

// Gives how many holes it moved.
size_t Arena::move_to_trees(uint64_t block, HoleLists::Pick pick) {
  size_t moved = 0;
  lists_.offer(block, kHolesAtOnce, pick, [&](Extent hole) {
    add_to_trees(hole);
    ++moved;
    return true;
  });
  return moved;
}

// It takes from one block at a time, and only its longest holes, or pockets would get only scraps.
void Arena::promote(uint64_t length, uint64_t blocks, uint64_t least, uint64_t& hand) {
  for (; is_large() && blocks > 0 && largest_hole() < length; --blocks) {
    const HoleLists::Blocks found = lists_.find(hand, {.least = least});
    if (found.empty()) return;
    move_to_trees(found.front(), HoleLists::Pick::kLongest);
  }
}

void Arena::tidy() {
  size_t holes = 0;
  for (size_t i = 0; is_large() && i < kBlocksPerTidy && holes < kHolesAtOnce; ++i) {
    const uint64_t block = bounds_.offset + tidied_++ % divide_up(capacity(), kBlock) * kBlock;
    if (lists_.rests(block)) holes += move_to_trees(block, HoleLists::Pick::kAll);
  }
}

}  // namespace leasehold::store
