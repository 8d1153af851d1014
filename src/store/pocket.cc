#include "store/pocket.h"

#include <algorithm>
#include <utility>

namespace leasehold::store {
namespace {

constexpr uint64_t kFewPieces = 32;

}  // namespace

Pocket::Holes::iterator Pocket::first_that_fits(uint64_t length) {
  return std::partition_point(holes_.begin(), holes_.end(),
                              [&](const Hole& hole) { return hole.length < length; });
}

Extents Pocket::cut(uint64_t length, Fit fit) {
  if (const auto hole = first_that_fits(length); hole != holes_.end())
    return {cut_from(hole, length)};
  // Otherwise it would be made of the smallest holes too, and leave smaller ones in turn.
  if (fit == Fit::kWhole || length > bytes() / 2 || length / kFewPieces > holes_.back().length)
    return {};
  Extents parts;
  while (length > 0) {
    const auto hole = std::min(first_that_fits(length), holes_.end() - 1);
    length -= parts.emplace_back(cut_from(hole, std::min<uint64_t>(length, hole->length))).length;
  }
  return parts;
}

Extent Pocket::cut_from(Holes::iterator hole, uint64_t length) {
  used_ = true;
  set_bytes(bytes() - length);
  const Extent part = part_of({hole->offset, hole->length}, length);
  Hole rest = *hole;
  if (part.offset == rest.offset) rest.offset += length;
  rest.length -= length;
  if (rest.length == 0) {
    holes_.erase(hole);
  } else {
    const auto place = first_that_fits(rest.length + 1);
    std::move_backward(place, hole, hole + 1);
    *place = rest;
  }
  return part;
}

void Pocket::add_patch(std::span<const Extent> holes, Arena& arena) {
  if (holes.empty()) return;
  while (next_ - oldest_ == kPatches || holes_.size() > kHoles || bytes() > 2 * arena.helping())
    give_back_oldest(arena);
  const uint32_t patch = next_++;
  uint64_t space = arena.helping();
  const auto had = std::ssize(holes_);
  for (const Extent& hole : holes) {
    const uint32_t kept = std::min(hole.length, space);
    if (kept > 0) holes_.push_back({hole.offset, kept, patch});
    space -= kept;
    if (kept < hole.length) arena.recycle({{{hole.offset + kept, hole.length - kept}}});
  }
  set_bytes(bytes() + arena.helping() - space);
  const auto by_length = [](const Hole& a, const Hole& b) { return a.length < b.length; };
  std::sort(holes_.begin() + had, holes_.end(), by_length);
  std::inplace_merge(holes_.begin(), holes_.begin() + had, holes_.end(), by_length);
}

void Pocket::give_back_oldest(Arena& arena) {
  const uint32_t patch = oldest_++;
  absl::InlinedVector<Extent, 64> left;
  std::erase_if(holes_, [&](const Hole& hole) {
    if (hole.patch == patch) left.push_back({hole.offset, hole.length});
    return hole.patch == patch;
  });
  const std::span<Extent> runs = join_neighbours(std::span(left));
  arena.recycle(runs);
  set_bytes(bytes() - bytes_in(runs));
}

void Pocket::empty(Arena& arena) {
  while (oldest_ != next_) give_back_oldest(arena);
}

void Pocket::empty_if_idle(Arena& arena) {
  if (!std::exchange(used_, false)) empty(arena);
}

}  // namespace leasehold::store
