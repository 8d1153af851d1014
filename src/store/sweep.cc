// Evicts many objects along with a victim, so that their waits for memory overlap.
#include "store/turns.h"

namespace leasehold::store {
namespace {

// Smaller holes stay in the arena, or one value could be cut from thousands of them.
constexpr uint64_t kLeastHole = kKiB;

constexpr uint32_t kShardsByAge = 4;
constexpr size_t kObjectsByAge = 32;  // Of each.

}  // namespace

// Takes the victim's neighbours, and hands the holes of their block to the thread's pocket. Filled
// at one time, the block is then evicted at one time again, and seldom touches the arena's trees.
uint64_t Store::sweep_block(const Victim& victim, Evictor& evictor, uint64_t wanted) {
  const Neighbours::Slots slots = neighbours_.take(victim.offset, victim.time, victim.age / 8 * 7);
  Sweep sweep{neighbours_.block_of(victim.offset), evictor.queue, victim.age / 6};
  Pocket& pocket = pocket_of(evictor);
  const Lock lock(pocket.mutex);
  evict_all(slots, sweep);

  // A few holes wait in the arena for the rest of their block. Filled now, they would stay out of
  // step with it for good.
  const bool refills = emptying_ == 0 && sweep.bytes >= kBlock / 4;
  if (!refills && (emptying_ > 0 || wanted == UINT64_MAX)) return sweep.bytes;
  std::vector<Extent> patch;
  for (const Extent& hole : arena_.take_all_in(sweep.within)) {
    if (hole.length >= wanted) {
      arena_.free(hole);
    } else if (refills && hole.length >= kLeastHole) {
      patch.push_back(hole);
    } else {
      arena_.recycle({&hole, 1});
    }
  }
  pocket.add_patch(patch, arena_);
  return sweep.bytes;
}

// Takes the fronts of the victim's queue in a few shards, which it walks side by side.
uint64_t Store::sweep_by_age(const Victim& victim, Place queue) {
  Sweep sweep{bounds_, queue, victim.age - victim.age / 16};
  const auto shard = [&](uint32_t i) -> const Shard& {
    return unlocked((victim.shard + i) % kShards);
  };
  std::array<std::optional<uint32_t>, kShardsByAge> next;
  for (uint32_t i = 0; i < kShardsByAge; ++i) next[i] = shard(i).guess_front(queue);
  Neighbours::Slots slots;
  for (size_t step = 0; step < kShardsByAge * kObjectsByAge; ++step) {
    const uint32_t i = step % kShardsByAge;
    const std::optional<uint32_t> id = std::exchange(next[i], std::nullopt);
    if (!id || victim.time - shard(i).guess_queued(*id) < sweep.least_age) continue;
    slots.push_back(*id * kShards + shard(i).number());
    next[i] = shard(i).guess_next(*id);
  }
  evict_all(slots, sweep);
  return sweep.bytes;
}

// Each stage fetches what a later one needs, so that the waits for memory overlap.
void Store::evict_all(const Neighbours::Slots& slots, Sweep& sweep) {
  const auto shard = [&](size_t i) -> const Shard& { return unlocked(slots[i] % kShards); };
  const auto id = [&](size_t i) { return slots[i] / kShards; };
  std::array<uint64_t, Neighbours::kEntries> hashes{};
  Turns<Neighbours::kEntries> turns;
  in_stages(
      slots.size(), [&](size_t i) { shard(i).prefetch_slot(id(i)); },
      [&](size_t i) { shard(i).prefetch_around(id(i)); },
      [&](size_t i) {
        shard(i).prefetch_index(hashes[i] = shard(i).guess_hash(id(i)));
        shard(i).prefetch_to_free(id(i));
      },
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
