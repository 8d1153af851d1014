#include "store/hole_lists.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/fd.h"

namespace leasehold::store {
namespace {

// The best of a wider field is too often a block whose holes a pocket has just given back.
constexpr size_t kRivals = 64;
constexpr size_t kShortList = 128;
// Holes are added under a shard's lock, so no sort may be long.
constexpr size_t kLongestSort = 1024;

uint8_t rank_of(uint64_t bytes) {
  return std::min<uint64_t>(divide_up(bytes, kBlock / 256), UINT8_MAX);
}

}  // namespace

HoleLists::HoleLists(Extent arena)
    : start_(arena.offset), blocks_(divide_up(arena.length, kBlock)), ranks_(blocks_.size()) {}

void HoleLists::prefetch(uint64_t offset) const {
  const size_t index = index_of(offset);
  if (index >= blocks_.size()) return;
  prefetch_to_write(&blocks_[index], sizeof(Block));
  prefetch_to_write(&ranks_[index]);
}

void HoleLists::add(std::span<const Extent> holes) {
  for (const Extent& hole : holes) prefetch(hole.offset);
  for (auto hole = holes.begin(); hole != holes.end();) {
    const size_t index = index_of(hole->offset);
    Block& block = blocks_[index];
    const Lock lock(block.mutex);
    uint32_t bytes = block.bytes;
    for (; hole != holes.end() && index_of(hole->offset) == index; ++hole) {
      if (block.count == block.newest.size()) spill(block);
      block.newest[block.count++] = {static_cast<uint32_t>((hole->offset - start_) % kBlock),
                                     static_cast<uint32_t>(hole->length)};
      bytes += hole->length;
    }
    const size_t unsorted = block.older.size() - block.joined;
    if (unsorted > std::min(block.joined + kShortList, kLongestSort)) join(block);
    block.changed = true;
    account(block, bytes);
  }
}

void HoleLists::account(Block& block, uint32_t bytes) {
  block.bytes = bytes;
  ranks_[&block - blocks_.data()].store(rank_of(bytes), std::memory_order_relaxed);
  const size_t capacity = block.older.capacity();
  if (capacity != block.allotted) allotted_ += capacity - std::exchange(block.allotted, capacity);
}

void HoleLists::spill(Block& block) {
  block.older.insert(block.older.end(), block.newest.begin(), block.newest.begin() + block.count);
  block.count = 0;
}

void HoleLists::join(Block& block) {
  spill(block);
  std::vector<Hole>& holes = block.older;
  if (holes.size() == block.joined) return;
  absl::InlinedVector<Hole, 64> added(holes.begin() + block.joined, holes.end());
  std::sort(added.begin(), added.end(), [](Hole a, Hole b) { return a.offset < b.offset; });
  for (size_t old = block.joined, left = added.size(); left > 0;) {
    Hole& last = holes[old + left - 1];
    last = old > 0 && holes[old - 1].offset > added[left - 1].offset ? holes[--old] : added[--left];
  }
  size_t runs = 0;
  uint32_t end = 0;
  for (const Hole hole : holes) {
    LH_CHECK(hole.offset >= end);  // Or it was freed twice.
    if (runs > 0 && hole.offset == end) {
      holes[runs - 1].length += hole.length;
    } else {
      holes[runs++] = hole;
    }
    end = hole.offset + hole.length;
  }
  holes.resize(runs);
  block.joined = runs;
}

HoleLists::Blocks HoleLists::find(uint64_t& hand, Search search) {
  Blocks found;
  const uint8_t too_low = std::max<uint8_t>(rank_of(search.least), 1) - 1;
  const size_t first = index_of(hand) % ranks_.size();
  const size_t end = first + std::min(search.reach, ranks_.size());
  const auto wrapped = [&](size_t i) { return i < ranks_.size() ? i : i - ranks_.size(); };
  prefetch_to_read(&ranks_[first], kMostFound * kRivals / 2);
  size_t next = first;
  for (uint64_t bytes = 0; next < end && bytes <= search.enough && found.size() < kMostFound;) {
    uint8_t highest = too_low;
    const size_t last = std::min(next + kRivals, end);
    for (size_t i = std::exchange(next, last); i < last; ++i) {
      if (rank(wrapped(i)) <= highest) continue;
      highest = rank(wrapped(i));
      next = i + 1;
    }
    if (highest == too_low) continue;
    prefetch(found.emplace_back(start_ + wrapped(next - 1) * kBlock));
    bytes += highest * (kBlock / 256);
  }
  hand = start_ + wrapped(next) * kBlock;
  for (const uint64_t offset : found) {
    Block& block = blocks_[index_of(offset)];
    const Lock lock(block.mutex);
    prefetch_to_write(block.older.data(),
                      std::min(block.older.size() + block.count, kShortList) * sizeof(Hole));
  }
  return found;
}

uint32_t HoleLists::shortest_offered(const Block& block, size_t most, Pick pick) {
  const uint32_t mean = block.bytes / block.older.size();
  uint32_t least = block.older.size() > most ? mean : pick == Pick::kAll ? 0 : mean / 2;
  if (pick != Pick::kLongest) return least;
  for (const Hole hole : block.older)
    least = std::max(least, std::min<uint32_t>(hole.length / 2, kGoodPiece));
  return least;
}

void HoleLists::offer(uint64_t offset, size_t most, Pick pick,
                      absl::FunctionRef<bool(Extent)> taker) {
  const size_t index = index_of(offset);
  Block& block = blocks_[index];
  const Lock lock(block.mutex);
  join(block);
  if (block.older.empty()) return;
  const uint32_t least = shortest_offered(block, most, pick);
  uint32_t bytes = block.bytes;
  std::erase_if(block.older, [&](Hole hole) {
    if (hole.length < least || most == 0) return false;
    if (!taker({start_ + index * kBlock + hole.offset, hole.length})) return false;
    bytes -= hole.length;
    --most;
    return true;
  });
  block.joined = block.older.size();
  if (block.older.capacity() > size_t{4} * block.joined + kShortList) block.older.shrink_to_fit();
  account(block, bytes);
}

bool HoleLists::rests(uint64_t offset) {
  if (rank(index_of(offset)) == 0) return false;
  Block& block = blocks_[index_of(offset)];
  const Lock lock(block.mutex);
  return !std::exchange(block.changed, false);
}

}  // namespace leasehold::store
