// Makes room. The choice of victim reads the shards' occupancy without a lock, as a filter; the
// claim is made under the shard's lock, which grants also take.
#include <algorithm>

#include "base/probe.h"
#include "store/store.h"

namespace leasehold::store {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// If every put took the scraps that were just freed, objects would end up in ever smaller pieces.
// So a put that finds no good room may evict a few more victims first, while little is free. A
// large one may evict more, or it would take every free byte, down to the dust.
constexpr uint64_t kExtraVictims = 32;
constexpr uint64_t kBytesPerExtraVictim = 32 * kKiB;
constexpr uint64_t kExtraShare = 8;  // Of the slack, at one time.
constexpr uint64_t kDustShare = 16;

// The shard that has the oldest object gives one more for each so many in the queue, up to a limit,
// before all are surveyed again. Those may be younger than the oldest by one part in kLeeway.
constexpr uint64_t kObjectsPerCredit = 1024;
constexpr uint64_t kMaxCredit = 32;
constexpr QueueTime kLeeway = 64;
constexpr QueueTime kOutOfTurnLeeway = 16;  // Likewise, for those that go ahead of a large object.
// Each lost race is a victim that another thread has had, so none loses so many in a row.
constexpr uint32_t kMostLostRaces = 4096;

// Objects of one age often lie together, and those of one shard never do. So a large value takes
// its victims in exact order, unless they are too small to pay for a survey each.
constexpr uint64_t kManyVictims = kMiB;
constexpr uint64_t kWorthASurvey = 4 * kKiB;

// What a value that already fits may still evict for. That stays within the slack, and takes
// nothing from a job.
enum class Wish : uint8_t { kWholeHole, kOutsideZone, kNone };

// One queue, over all the shards.
struct QueueSurvey {
  void add(uint32_t number, const Occupancy& occupancy, Place queue) {
    const auto index = static_cast<size_t>(queue);
    const uint32_t count = occupancy.objects[index].load(kRelaxed);
    if (count == 0) return;
    const QueueTime front = occupancy.oldest[index].load(kRelaxed);
    if (front == kNoFront) return;  // They are all jobs'.
    if (objects == 0 || front < oldest) {
      shard = number;
      oldest = front;
    }
    objects += count;
    bytes += occupancy.bytes[index].load(kRelaxed);
  }

  uint64_t objects = 0;
  uint64_t bytes = 0;
  uint32_t shard = 0;  // Of the oldest object.
  QueueTime oldest = 0;
};

void spend(Effort& effort, const Victims& freed) {
  effort.victims -= freed.count;
  effort.bytes -= std::min(effort.bytes, freed.bytes);
  effort.owed -= std::min(effort.owed, freed.bytes);
}

}  // namespace

std::optional<Room> Store::reserve(uint64_t size, Evictor& evictor, Effort& effort) {
  if (size > capacity()) return std::nullopt;
  if (effort.spares_jobs && !could_fit(footprint(size) + accounts_.sheltered_bytes(), 0) &&
      arena_.free_bytes() < footprint(size))
    return std::nullopt;
  if (evictor.near == 0) evictor.near = bounds_.offset + evictor.random % bounds_.length;
  const uint64_t length = footprint(size);
  bool may_evict = true;
  Wish wish = effort.tidies ? Wish::kWholeHole : Wish::kNone;
  std::bitset<kShards> passed_over;
  QueueTime latest_out_of_turn = 0;
  bool checked = false;
  bool only_jobs_are_left = false;
  Extents extents;
  const uint64_t most_extra = std::max(kExtraVictims, length / kBytesPerExtraVictim);
  for (uint64_t extra = 0, races = 0;;) {
    const LargeZone::Spared spared =
        may_evict && wish != Wish::kNone ? zone_.spared_by(length) : LargeZone::Spared{};
    const uint64_t free = std::max(arena_.free_bytes(), spared.bytes) - spared.bytes;
    if (free >= length && (effort.owed == 0 || !may_evict)) {
      const bool settle = !may_evict || wish != Wish::kWholeHole || extra++ >= most_extra ||
                          free >= length + capacity() / kSlackShare;
      if (arena_.allocate(length, settle ? Fit::kPieces : Fit::kWhole,
                          zone_.place_for(length, evictor.near), extents, spared.regions)) {
        zone_.note_stored(length, extents);
        if (!extents.empty()) evictor.near = extents.back().offset;
        return Room(arena_, std::move(extents), size);
      }
      // What is free is dust, so look again only when a good deal more has been freed.
      if (settle && length / kGranule > max_extents(length) &&
          arena_.free_bytes() >= length + spared.bytes) {
        effort.met_dust = true;
        effort.owed = length / kDustShare;
      }
    }
    if (!may_evict || (only_jobs_are_left && awaits_victims(length, effort))) return std::nullopt;
    if (!std::exchange(checked, true) && !could_fit(length, evictor.shard)) return std::nullopt;
    if (!check_pieces(length, effort) || effort.victims == 0) return std::nullopt;
    // Victims go together, so that their cache misses overlap: those that it surely needs, or else
    // some of its extra ones.
    const bool exact = length >= kManyVictims;
    const uint64_t unused_slack = length + slack() - std::min(free, length + slack());
    const uint64_t wanted = std::max(
        effort.owed, free < length ? length - free : std::min(unused_slack, slack() / kExtraShare));
    const bool fits = effort.owed == 0 && std::max(free, arena_.free_bytes()) >= length;
    if (fits && wish == Wish::kNone && ++races < kMostLostRaces) continue;
    const bool tidies = fits && wish != Wish::kNone;
    const bool is_due = !tidies || arena_.free_bytes() < length + out_of_turn_;
    if (is_due) passed_over.reset();
    const bool too_young =
        passed_over.any() && (!survey(evictor, passed_over) || evictor.newest > latest_out_of_turn);
    const Victims freed =
        too_young
            ? Victims{}
            : evict_some(evictor, {effort.victims, exact ? std::min(wanted, kWorthASurvey) : wanted,
                                   is_due ? UINT64_MAX : unused_slack,
                                   tidies || !only_jobs_are_left, passed_over});
    if (tidies && !freed) {
      evictor.credit = 0;
      if (passed_over.none())
        latest_out_of_turn =
            evictor.newest + (full_queue_time(clock_.now()) - evictor.newest) / kOutOfTurnLeeway;
      if (freed.met_larger && !passed_over[evictor.shard]) {
        passed_over.set(evictor.shard);
      } else {
        wish = wish == Wish::kWholeHole && free >= length ? Wish::kOutsideZone : Wish::kNone;
      }
      continue;
    }
    only_jobs_are_left = !only_jobs_are_left && !freed && !effort.spares_jobs;
    if (only_jobs_are_left) {
      await_evictions();  // The thread that had the last of the others may have made the room.
      continue;
    }
    note_turn(passed_over.any(), freed.bytes);
    if (passed_over.any() || (exact && freed.bytes >= kWorthASurvey)) evictor.credit = 0;
    spend(effort, freed);
    may_evict = freed && effort.bytes > 0;
    if (free >= length && freed) extra += freed.count - 1;
  }
}

void Store::note_turn(bool was_out_of_turn, uint64_t evicted) {
  if (was_out_of_turn) out_of_turn_ += evicted;
  if (!was_out_of_turn && out_of_turn_ > 0) out_of_turn_ = 0;
}

// A victim's bytes are free by the time that its shard is unlocked.
void Store::await_evictions() {
  for (uint32_t shard = 0; shard < kShards; ++shard) Guard(*this).lock(shard);
}

uint64_t Store::evict_bytes(uint64_t wanted, Evictor& evictor) {
  uint64_t evicted = 0;
  while (evicted < wanted) {
    const Victims freed = evict_some(evictor, {UINT64_MAX, wanted - evicted});
    if (!freed) break;
    evicted += freed.bytes;
  }
  return evicted;
}

uint64_t Store::free_for(uint64_t size) const {
  const uint64_t spared = zone_.spared_by(footprint(size)).bytes;
  return std::max(arena_.free_bytes(), spared) - spared;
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

bool Store::awaits_victims(uint64_t length, Effort& effort) const {
  if (!effort.can_wait) return false;
  uint64_t in_transit = 0;
  for (const auto& shard : shards_) in_transit += shard->places_.victim_bytes_in_transit();
  effort.awaits_victims = in_transit > 0 && arena_.free_bytes() + in_transit >= length;
  return effort.awaits_victims;
}

uint64_t Store::queued_pieces() const {
  uint64_t queued = 0;
  for (uint32_t shard = 0; shard < kShards; ++shard)
    queued += occupancy(shard).queued_pieces.load(kRelaxed);
  return queued;
}

// Any objects may be next in turn, so its victims count as the smallest. The arena takes no hole
// while it has one that is twice as large.
uint64_t Store::expected_pieces(uint64_t size) const {
  const uint64_t length = footprint(size);
  if (arena_.largest_hole() >= length || !could_fit(length, 0)) return size > 0 ? 1 : 0;
  PieceSizes victims;
  for (const auto& shard : shards_) victims.add(shard->places_.queued_sizes());
  const uint64_t holes = arena_.holes();
  const uint64_t mean_hole = std::max(arena_.free_bytes() / std::max<uint64_t>(holes, 1), kGranule);
  const uint64_t pieces = std::min(holes, 2 * divide_up(length, mean_hole)) +
                          victims.most_for(length - std::min(length, free_for(size)));
  return std::clamp<uint64_t>(pieces, 1, max_extents(length));
}

// The largest of some pieces hold at least their share of the bytes. Pieces that touch only help.
bool Store::may_need_too_many_pieces(uint64_t length) const {
  if (length / kGranule <= max_extents(length)) return false;
  const Usage now = usage();
  const uint64_t queued = queued_pieces();
  const auto suffice = [&](uint64_t bytes, uint64_t pieces) {
    const double share = static_cast<double>(max_extents(length)) / static_cast<double>(pieces + 1);
    return static_cast<double>(bytes) * std::min(share, 1.0) >= static_cast<double>(length);
  };
  const uint64_t open = now.evictable + now.free;
  const uint64_t most_gaps =
      (capacity() - std::min(capacity(), open)) / kGranule + arena_.regions();
  return open >= length && !suffice(now.evictable, queued) &&
         !suffice(open, std::min(queued + arena_.holes(), most_gaps));
}

bool Store::check_pieces(uint64_t length, Effort& effort) {
  if (effort.few_enough_pieces) return true;
  if (!effort.holes && may_need_too_many_pieces(length))
    effort.holes = std::make_unique<HoleSurvey>(bounds_, length);
  const std::optional<bool> fits =
      effort.holes ? effort.holes->would_fit(*this, effort.victims) : true;
  if (!fits) return false;
  effort.holes.reset();
  effort.few_enough_pieces = *fits;
  if (*fits) return true;
  effort.met_dust = true;
  effort.victims = std::max<uint64_t>(effort.victims, 1);  // It has finished.
  return false;
}

// Points the evictor at the queue and shard of the object whose turn it is. False if there is none.
bool Store::survey(Evictor& evictor, std::bitset<kShards> passed_over) const {
  QueueSurvey unread;
  QueueSurvey read;
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    if (passed_over[shard]) continue;
    unread.add(shard, occupancy(shard), Place::kUnread);
    read.add(shard, occupancy(shard), Place::kRead);
  }
  const bool spared = static_cast<double>(unread.bytes) <
                          options_.policy->spared_share * static_cast<double>(capacity()) &&
                      turnover_.is_young(unread.oldest);
  const bool takes_unread =
      read.objects == 0 || (unread.objects > 0 && !spared && unread.oldest < read.oldest);
  const QueueSurvey& chosen = takes_unread ? unread : read;
  const QueueTime age = full_queue_time(clock_.now()) - chosen.oldest;
  evictor.queue = takes_unread ? Place::kUnread : Place::kRead;
  evictor.shard = chosen.shard;
  evictor.credit = 1 + std::min(chosen.objects / kObjectsPerCredit, kMaxCredit);
  evictor.newest = chosen.oldest + std::max<QueueTime>(age, 0) / kLeeway;
  return chosen.objects > 0;
}

Victims Store::noted(Evictor& evictor, const Victims& victims) {
  if (victims) turnover_.add(victims.bytes, victims.time);
  if (victims.bytes > 0) evictor.near = victims.offset;
  return victims;
}

// What a job holds beyond its share goes first, and its other objects last. Those of one whose
// share is not there for it go in their turn.
Victims Store::evict_of_jobs(QueueTime others_oldest, const Demand& demand) {
  const auto evict_of = [&](Account* job) {
    if (job == nullptr) return Victims{};
    if (const uint64_t excess = job->excess(); excess > 0)
      return evict_from(*job, kNoFront,
                        {demand.victims, std::min(demand.bytes, excess), demand.largest});
    if (!job->overcommitted && (others_oldest != kNoFront || demand.spares_jobs)) return Victims{};
    return evict_from(*job, others_oldest, demand);
  };
  if (others_oldest != kNoFront) return evict_of(accounts_.unsheltered());
  Victims victims;
  // The one that is chosen may lose its last victims to another thread.
  for (uint32_t tries = 0; tries < kShards && !victims && !victims.met_larger; ++tries) {
    Account* const job = accounts_.review();
    if (job == nullptr || (demand.spares_jobs && job != accounts_.unsheltered())) break;
    victims = evict_of(job);
  }
  return victims;
}

Victims Store::evict_some(Evictor& evictor, const Demand& demand) {
  for (uint32_t tries = 0; tries < kMostLostRaces; ++tries) {
    const QueueTime front =
        occupancy(evictor.shard).oldest[static_cast<size_t>(evictor.queue)].load(kRelaxed);
    if (evictor.credit == 0 || front > evictor.newest) {
      const bool any = survey(evictor, demand.passed_over);
      const Victims of_job = evict_of_jobs(any ? evictor.newest : kNoFront, demand);
      if (of_job || !any) {
        evictor.credit = 0;
        return noted(evictor, of_job);
      }
    }
    const auto count = static_cast<uint32_t>(
        std::min<uint64_t>({demand.victims, evictor.credit, EvictionLimits::kMostVictims}));
    const Victims victims =
        Guard(*this)
            .lock(evictor.shard)
            .evict(evictor.queue, {evictor.newest, count, demand.bytes, demand.largest});
    if (victims || victims.met_larger) {
      evictor.credit -= victims.count;
      return noted(evictor, victims);
    }
    LH_PROBE("evictor.lost_race");
    evictor.credit = 0;
  }
  return {};
}

}  // namespace leasehold::store
