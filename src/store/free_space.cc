#include "store/free_space.h"

#include <bit>
#include <utility>

#include "base/check.h"

namespace leasehold::store {
namespace {

constexpr int kMostTried = 4;  // Of the holes in the length's own bin, which may be too short.

uint64_t end_of(Extent extent) { return extent.offset + extent.length; }

}  // namespace

size_t FreeSpace::bin_of(uint64_t length) {
  const int dropped = std::max(static_cast<int>(std::bit_width(length)) - kBinBits - 1, 0);
  return (static_cast<size_t>(dropped) << kBinBits) + (length >> dropped);
}

void FreeSpace::link(uint32_t hole) {
  const size_t bin = bin_of(holes_[hole].extent.length);
  holes_[hole].previous = 0;
  holes_[hole].next = std::exchange(bins_[bin], hole);
  holes_[holes_[hole].next].previous = hole;
  used_bins_[bin / 64] |= uint64_t{1} << bin % 64;
  used_words_ |= 1U << bin / 64;
  if (bin < last_bin_) return;
  last_bin_ = bin;
  largest_ = holes_[hole].extent;
}

void FreeSpace::unlink(uint32_t hole) {
  const auto [extent, previous, next] = holes_[hole];
  const size_t bin = bin_of(extent.length);
  holes_[next].previous = previous;
  (previous != 0 ? holes_[previous].next : bins_[bin]) = next;
  if (previous != 0) return;
  if (next == 0 && (used_bins_[bin / 64] &= ~(uint64_t{1} << bin % 64)) == 0)
    used_words_ &= ~(1U << bin / 64);
  if (bin == last_bin_) find_largest();
}

void FreeSpace::discard(uint32_t hole) { holes_[hole].next = std::exchange(spare_, hole); }

void FreeSpace::insert(Extent extent) {
  if (spare_ == 0) {
    spare_ = holes_.size();
    holes_.emplace_back();
  }
  const uint32_t hole = std::exchange(spare_, holes_[spare_].next);
  holes_[hole].extent = extent;
  by_edge_[extent.offset] = hole;
  by_edge_[end_of(extent)] = hole;
  link(hole);
}

void FreeSpace::add(Extent range) {
  Extent joined = range;
  by_edge_.prefetch(end_of(range));
  for (const uint64_t edge : {range.offset, end_of(range)}) {
    const auto found = by_edge_.find(edge);
    if (found == by_edge_.end()) continue;
    const Extent other = holes_[found->second].extent;
    LH_CHECK(end_of(other) == range.offset || other.offset == end_of(range));  // Or it is free.
    joined = {std::min(joined.offset, other.offset), joined.length + other.length};
    unlink(found->second);
    discard(found->second);
    by_edge_.erase(found);
  }
  insert(joined);
}

void FreeSpace::remove(Extent hole, Extent part) {
  for (const uint64_t edge : {part.offset, end_of(part)}) by_edge_.prefetch(edge);
  const auto found = by_edge_.find(hole.offset);
  LH_CHECK(found != by_edge_.end() && holes_[found->second].extent == hole);
  LH_CHECK(hole.offset <= part.offset && end_of(part) <= end_of(hole));
  const uint32_t id = found->second;
  unlink(id);
  if (hole.offset == part.offset && part.length < hole.length) {  // Only one edge moves.
    by_edge_.erase(found);
    by_edge_[end_of(part)] = id;
    holes_[id].extent = {end_of(part), hole.length - part.length};
    return link(id);
  }
  discard(id);
  if (hole.offset == part.offset) {
    by_edge_.erase(found);
  } else {
    insert({hole.offset, part.offset - hole.offset});
  }
  if (end_of(hole) == end_of(part)) {
    by_edge_.erase(end_of(hole));
  } else {
    insert({end_of(part), end_of(hole) - end_of(part)});
  }
}

std::optional<Extent> FreeSpace::best_fit(uint64_t length) const {
  const size_t own = bin_of(length);
  uint32_t hole = bins_[own];
  for (int tried = 0; hole != 0 && tried < kMostTried; ++tried, hole = holes_[hole].next) {
    if (holes_[hole].extent.length >= length) return holes_[hole].extent;
  }
  size_t word = own / 64;
  uint64_t longer = used_bins_[word] & ~uint64_t{1} << own % 64;
  if (longer == 0) {
    const uint32_t words = used_words_ & ~1U << word;
    if (words == 0) return std::nullopt;
    longer = used_bins_[word = std::countr_zero(words)];
  }
  return holes_[bins_[word * 64 + std::countr_zero(longer)]].extent;
}

void FreeSpace::find_largest() {
  largest_ = {};
  last_bin_ = 0;
  if (used_words_ == 0) return;
  const size_t word = std::bit_width(used_words_) - 1;
  last_bin_ = word * 64 + std::bit_width(used_bins_[word]) - 1;
  largest_ = holes_[bins_[last_bin_]].extent;
}

}  // namespace leasehold::store
