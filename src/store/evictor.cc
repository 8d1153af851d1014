// Makes room. The choice of victim reads the shards' occupancy without a lock, as a filter; the
// claim is made under the shard's lock, which grants also take.
#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/probe.h"
#include "store/store.h"

namespace leasehold::store {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// If every put took the scraps that were just freed, objects would end up in ever smaller pieces.
// So a put that finds no good room may evict a few more victims first, while little is free.
constexpr int kExtraVictims = 32;
constexpr uint64_t kSlackShare = 64;

// A survey of all the shards is good for one victim in this many objects, up to a limit.
constexpr uint64_t kObjectsPerCredit = 4096;
constexpr uint64_t kMaxCredit = 64;
constexpr int kSamples = 3;

// A victim takes others with it only where they are a negligible part of the whole.
constexpr uint64_t kSweptObjects = 64 * Neighbours::kEntries;
// A block remembers too few of any smaller objects.
constexpr uint64_t kRememberedSize = kBlock / Neighbours::kEntries;
constexpr int kMostSweeps = 32;  // For one value.

uint64_t next_random(Evictor& evictor) {
  evictor.random = evictor.random * 6364136223846793005 + 1442695040888963407;
  return evictor.random >> 32;
}

// Finds which of the shards that it is shown has the oldest front in one queue.
struct Oldest {
  void show(uint32_t candidate, const Occupancy& occupancy, size_t queue) {
    if (occupancy.objects[queue].load(kRelaxed) == 0) return;
    const uint32_t queued = occupancy.oldest[queue].load(kRelaxed);
    if (shard && static_cast<int32_t>(queued - time) >= 0) return;
    shard = candidate;
    time = queued;
  }

  std::optional<uint32_t> shard;
  uint32_t time = 0;
};

}  // namespace

Pocket& Store::pocket_of(Evictor& evictor) {
  if (!evictor.pocket) evictor.pocket = pockets_given_++ % pockets_.size();
  return pockets_[*evictor.pocket];
}

std::span<Pocket> Store::pockets() const {
  return std::span(pockets_).first(std::min<size_t>(pockets_given_, pockets_.size()));
}

std::optional<Room> Store::reserve(uint64_t size, Evictor& evictor, uint64_t patience) {
  if (size > capacity()) return std::nullopt;
  if (evictor.near == 0)
    evictor.near = evictor.hand = bounds_.offset + (next_random(evictor) << 12) % bounds_.length;
  if (!arena_.is_large()) return from_arena(size, evictor, patience);
  if (size > 0 && arena_.is_small(size)) {
    if (Extents parts = from_pocket(footprint(size), evictor); !parts.empty()) {
      return Room(arena_, std::move(parts), size);
    }
  }
  if (std::optional<Room> room = from_arena(size, evictor, patience)) return room;
  ++emptying_;
  const absl::Cleanup done = [this] { --emptying_; };
  for (Pocket& pocket : pockets()) {
    if (!pocket.mutex.seems_held() && pocket.bytes() == 0) continue;
    const Lock lock(pocket.mutex);
    pocket.empty(arena_);
  }
  return arena_.free_bytes() >= size || patience == UINT64_MAX ? from_arena(size, evictor, patience)
                                                               : std::nullopt;
}

Extents Store::from_pocket(uint64_t length, Evictor& evictor) {
  {
    Pocket& pocket = pocket_of(evictor);
    const Lock lock(pocket.mutex);
    if (Extents parts = pocket.cut(length, Fit::kWhole); !parts.empty()) return parts;
  }
  // While little is free, a thread that sweeps takes only good room, and otherwise makes its own.
  // If it filled scraps then, the slack would never build up, and they would get ever smaller.
  for (int sweeps = 0;
       evictor.sweeps && emptying_ == 0 && arena_.most_free_bytes() < capacity() / kSlackShare;) {
    const Fit fit = evictor.by_age ? Fit::kWhole : Fit::kPieces;
    Extents parts = refill(length, fit, {.least = arena_.helping() / 4}, evictor);
    if (!parts.empty() || sweeps++ == kMostSweeps) return parts;
    if (!could_fit(length, next_random(evictor) % kShards) || !evict_some(evictor, UINT64_MAX))
      break;
    if (evictor.by_age) break;  // Such a sweep leaves only scraps.
  }
  // Otherwise it takes modest room nearby, and only then any scraps from the whole arena.
  const uint64_t modest = std::min(length, arena_.helping() / 32);
  Extents parts = refill(length, Fit::kPieces, {.least = modest}, evictor);
  if (!parts.empty() || !arena_.has_free(length)) return parts;
  return refill(length, Fit::kPieces, {.reach = SIZE_MAX}, evictor);
}

// Cuts the value whole from what a sweep has left in the pocket, or else from the lists that
// `search` finds. Failing that it adds a hole from the trees, and cuts as `fit` allows.
Extents Store::refill(uint64_t length, Fit fit, HoleLists::Search search, Evictor& evictor) {
  Pocket& pocket = pocket_of(evictor);
  const Lock lock(pocket.mutex);
  if (Extents parts = pocket.cut(length, Fit::kWhole); !parts.empty()) return parts;
  if (emptying_ > 0) return pocket.cut(length, fit);
  pocket.add_patch(arena_.take_listed(search, evictor.hand), arena_);
  if (Extents parts = pocket.cut(length, Fit::kWhole); !parts.empty()) return parts;
  const uint64_t least = std::max(search.least, length);
  // Values of one size must leave no scraps between them, which would split later ones.
  const uint64_t most = arena_.helping() / length * length;
  std::optional<Extent> hole = arena_.take_hole(least, most, evictor.near);
  if (!hole) hole = arena_.take_hole(least, most, evictor.near = arena_.roomiest_place());
  if (hole) pocket.add_patch({&*hole, 1}, arena_);
  return pocket.cut(length, fit);
}

std::optional<Room> Store::from_arena(uint64_t size, Evictor& evictor, uint64_t patience) {
  const uint64_t length = footprint(size);
  bool may_evict = true;
  bool checked = false;
  uint64_t evicted = 0;
  Extents extents;
  for (int extra = 0;;) {
    const uint64_t free = arena_.free_bytes();
    if (free >= length) {
      const bool settle =
          !may_evict || extra++ >= kExtraVictims || free >= length + capacity() / kSlackShare;
      if (arena_.allocate(length, settle ? Fit::kPieces : Fit::kWhole, evictor.near, extents)) {
        if (!extents.empty()) evictor.near = extents.back().offset;
        return Room(arena_, std::move(extents), size);
      }
      // What is free is dust, so look again only when a good deal more has been freed.
      for (uint64_t more = settle && may_evict ? length / (64 * kKiB) : 0; more > 0; --more) {
        if (!evict_one(evictor)) break;
      }
    }
    if (!may_evict) return std::nullopt;
    if (!std::exchange(checked, true) && !could_fit(length, next_random(evictor) % kShards)) {
      return std::nullopt;
    }
    const std::optional<uint64_t> freed = evict_some(evictor, std::min(length, kGoodPiece));
    evicted += freed.value_or(0);
    may_evict = freed && evicted < patience;
  }
}

// One victim, and perhaps a sweep. Gives their bytes, or nothing if there is no victim.
std::optional<uint64_t> Store::evict_some(Evictor& evictor, uint64_t wanted) {
  const std::optional<Victim> victim = evict_one(evictor);
  if (!victim) return std::nullopt;
  if (victim->size == 0) return 0;
  evictor.near = victim->offset;
  if (!evictor.sweeps) return victim->size;
  return victim->size + (evictor.by_age ? sweep_by_age(*victim, evictor.queue)
                                        : sweep_block(*victim, evictor, wanted));
}

bool Store::could_fit(uint64_t length, uint32_t first_shard) const {
  uint64_t evictable = 0;
  for (uint32_t i = 0; i < kShards; ++i) {
    const Occupancy& shard = occupancy((first_shard + i) % kShards);
    for (size_t queue = 0; queue < kQueues; ++queue) evictable += shard.bytes[queue].load(kRelaxed);
    if (evictable >= length) return true;
  }
  return evictable + arena_.free_bytes() >= length;
}

// Lets the policy pick a queue, and gives the shard where that queue's front is oldest.
std::optional<uint32_t> Store::survey(Evictor& evictor) const {
  Survey survey;
  std::array<Oldest, kQueues> oldest;
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    for (size_t queue = 0; queue < kQueues; ++queue) {
      survey[queue].objects += occupancy(shard).objects[queue].load(kRelaxed);
      survey[queue].share += static_cast<double>(occupancy(shard).bytes[queue].load(kRelaxed));
      oldest[queue].show(shard, occupancy(shard), queue);
    }
  }
  const uint32_t now = queue_time(clock_.now());
  std::optional<uint32_t> chosen;
  double highest = 0;
  evictor.sweeps = false;
  for (size_t queue = 0; queue < kQueues; ++queue) {
    if (!oldest[queue].shard) continue;
    survey[queue].share /= static_cast<double>(capacity());
    survey[queue].age = now - oldest[queue].time;
    const double urgency = options_.policy->urgency(static_cast<Place>(queue), survey[queue]);
    if (chosen && urgency < highest) continue;
    chosen = oldest[queue].shard;
    highest = urgency;
    evictor.queue = static_cast<Place>(queue);
    evictor.credit = std::min(survey[queue].objects / kObjectsPerCredit, kMaxCredit);
    evictor.fewest = survey[queue].objects / kShards / 2;
    evictor.sweeps = survey[queue].objects >= kSweptObjects && arena_.is_large();
    evictor.by_age = survey[queue].share * static_cast<double>(capacity()) <
                     static_cast<double>(survey[queue].objects * kRememberedSize);
  }
  return chosen;
}

std::optional<uint32_t> Store::sample(Evictor& evictor) const {
  const auto queue = static_cast<size_t>(evictor.queue);
  Oldest oldest;
  for (int i = 0; i < kSamples; ++i) {
    const uint32_t shard = next_random(evictor) % kShards;
    if (occupancy(shard).objects[queue].load(kRelaxed) < evictor.fewest) return std::nullopt;
    oldest.show(shard, occupancy(shard), queue);
  }
  return oldest.shard;
}

std::optional<Victim> Store::evict_one(Evictor& evictor) {
  for (uint32_t tries = 0; tries < 4 * kShards; ++tries) {
    std::optional<uint32_t> shard;
    if (evictor.credit > 0) {
      --evictor.credit;
      shard = sample(evictor);
    }
    if (!shard) shard = survey(evictor);
    if (!shard) break;
    if (const auto freed = Guard(*this).lock(*shard).evict(evictor.queue)) return freed;
    LH_PROBE("evictor.lost_race");
  }
  return std::nullopt;
}

}  // namespace leasehold::store
