#include "store/pocket.h"

#include <algorithm>

namespace leasehold::store {

uint64_t Pocket::helping(const Arena& arena) {
  return footprint(std::min(2 * kMiB, arena.capacity() / 4096));
}

std::optional<Extent> Pocket::cut(uint64_t length) {
  Extent* best = nullptr;
  for (Extent& hole : holes_) {
    if (hole.length >= length && (best == nullptr || hole.length < best->length)) best = &hole;
  }
  if (best == nullptr) return std::nullopt;
  const Extent part = part_of(*best, length);
  if (part.offset == best->offset) best->offset += length;
  best->length -= length;
  if (best->length == 0) holes_.erase(best);
  set_bytes(bytes() - length);
  return part;
}

// The oldest holes go back, where they can join their neighbours.
void Pocket::add(Extent hole, Arena& arena) {
  while (holes_.size() == kHoles || (!holes_.empty() && bytes() > 2 * helping(arena))) {
    arena.free(holes_.front());
    set_bytes(bytes() - holes_.front().length);
    holes_.erase(holes_.begin());
  }
  holes_.push_back(hole);
  set_bytes(bytes() + hole.length);
}

void Pocket::empty(Arena& arena) {
  arena.free_all(holes_);
  holes_.clear();
  set_bytes(0);
}

}  // namespace leasehold::store
