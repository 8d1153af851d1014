#include "store/pocket.h"

#include <algorithm>
#include <utility>

namespace leasehold::store {
namespace {

// The smallest whose `size` is enough, or null.
template <typename Items, typename Size>
auto* best_fit(Items& items, Size size, uint64_t length) {
  typename Items::pointer best = nullptr;
  for (auto& item : items) {
    if (item.*size >= length && (best == nullptr || item.*size < best->*size)) best = &item;
  }
  return best;
}

}  // namespace

uint64_t Pocket::helping(const Arena& arena) {
  return footprint(std::min(2 * kMiB, arena.capacity() / 4096));
}

Extents Pocket::cut(uint64_t length) {
  Extents parts;
  Patch* patch = best_fit(patches_, &Patch::bytes, length);
  if (patch == nullptr) return parts;
  used_ = true;
  set_bytes(bytes() - length);
  patch->bytes -= length;
  while (length > 0) {
    Extent* fitting = best_fit(patch->holes, &Extent::length, length);
    Extent& hole = fitting != nullptr ? *fitting : patch->holes.back();
    const Extent part = parts.emplace_back(part_of(hole, std::min(length, hole.length)));
    if (part.offset == hole.offset) hole.offset += part.length;
    hole.length -= part.length;
    length -= part.length;
    if (hole.length == 0) patch->holes.erase(&hole);
  }
  if (patch->bytes == 0) patches_.erase(patch);
  return parts;
}

void Pocket::add_patch(std::span<const Extent> holes, Arena& arena) {
  Patch patch;
  for (const Extent& hole : holes) {
    const uint64_t kept = std::min(hole.length, helping(arena) - patch.bytes);
    if (kept > 0) patch.holes.push_back({hole.offset, kept});
    patch.bytes += kept;
    arena.free({hole.offset + kept, hole.length - kept});
  }
  if (patch.bytes == 0) return;
  while (patches_.size() == kPatches || bytes() > 2 * helping(arena)) give_back_oldest(arena);
  set_bytes(bytes() + patch.bytes);
  patches_.push_back(std::move(patch));
}

// There its holes can join their neighbours.
void Pocket::give_back_oldest(Arena& arena) {
  for (const Extent& hole : patches_.front().holes) arena.free(hole);
  set_bytes(bytes() - patches_.front().bytes);
  patches_.erase(patches_.begin());
}

void Pocket::empty(Arena& arena) {
  while (!patches_.empty()) give_back_oldest(arena);
}

void Pocket::empty_if_idle(Arena& arena) {
  if (!std::exchange(used_, false)) empty(arena);
}

}  // namespace leasehold::store
