// Evicts a victim's neighbours, and hands the holes of their block to the thread's pocket. Filled
// at one time, the block is then evicted at one time again, and seldom touches the arena's trees.
#include "store/turns.h"

namespace leasehold::store {
namespace {

// Smaller holes stay in the arena, or one value could be cut from thousands of them.
constexpr uint64_t kLeastHole = kKiB;

}  // namespace

// Gives the bytes that it evicted.
uint64_t Store::sweep(const Victim& victim, Evictor& evictor, uint64_t wanted) {
  const Neighbours::Slots slots = neighbours_.take(victim.offset, victim.time, victim.age / 4 * 3);
  Sweep sweep{neighbours_.block_of(victim.offset), evictor.queue, victim.age / 4};
  sweep.freed.reserve(2 * slots.size());
  Pocket& pocket = pocket_of(evictor);
  const Lock lock(pocket.mutex);
  evict_neighbours(slots, sweep);

  // A few holes wait in the arena for the rest of their block. Filled now, they would stay out of
  // step with it for good.
  const bool refills = emptying_ == 0 && sweep.bytes >= sweep.block.length / 4;
  if (refills) arena_.take_all_in(sweep.block, sweep.freed);
  std::vector<Extent> patch;
  for (const Extent& hole : join_neighbours(sweep.freed)) {
    const bool in_block = hole.offset < sweep.block.offset + sweep.block.length &&
                          hole.offset + hole.length > sweep.block.offset;
    if (refills && in_block && hole.length >= kLeastHole && hole.length < wanted) {
      patch.push_back(hole);
    } else {
      arena_.free(hole);
    }
  }
  pocket.add_patch(patch, arena_);
  return sweep.bytes;
}

// Each stage fetches what a later one needs, so that the waits for memory overlap.
void Store::evict_neighbours(const Neighbours::Slots& slots, Sweep& sweep) {
  const auto shard = [&](size_t i) -> const Shard& { return unlocked(slots[i] % kShards); };
  const auto id = [&](size_t i) { return slots[i] / kShards; };
  std::array<uint64_t, Neighbours::kEntries> hashes{};
  Turns<Neighbours::kEntries> turns;
  in_stages(
      slots.size(), [&](size_t i) { shard(i).prefetch_slot(id(i)); },
      [&](size_t i) { shard(i).prefetch_around(id(i)); },
      [&](size_t i) { shard(i).prefetch_index(hashes[i] = shard(i).guess_hash(id(i))); },
      [&](size_t i) {
        shard(i).prefetch_key(hashes[i]);
        turns.add(shard(i).number());
      });
  Guard guard(*this);
  turns.take(
      guard, [](const Shard& next) { next.prefetch_tables(); }, [](const Shard& /*next*/) {},
      [&](size_t i) { guard.lock(shard(i).number()).sweep(id(i), sweep); });
}

}  // namespace leasehold::store
