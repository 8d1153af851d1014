// A node's objects: shards that each have a lock, over one arena. It does no I/O.
//
// Locks are taken in the order pocket, shard, list, arena region, and never two of a kind at once.
#pragma once

#include <memory>
#include <optional>

#include "store/pocket.h"
#include "store/shard.h"

namespace leasehold::store {

struct Usage {
  uint64_t free = 0;
  uint64_t evictable = 0;
  uint64_t unread = 0;
  uint64_t leased = 0;
  uint64_t kept = 0;
  uint64_t writing = 0;
};

// What one thread remembers between evictions, so that it need not survey every shard for each.
// It must not outlive its store, whose pocket it names.
struct Evictor {
  uint64_t random = 0x9e3779b97f4a7c15;
  Place queue = Place::kRead;
  uint32_t credit = 0;  // How many more victims `queue` may give before the next survey.
  uint32_t fewest = 0;  // A shard with fewer objects in `queue` shows that the survey is stale.
  bool sweeps = false;  // Whether its victims take others with them.
  bool by_age = false;  // Whether those are the next oldest, and not their neighbours.
  uint64_t near = 0;    // Where it last found or made room. Threads that keep apart share less.
  uint64_t hand = 0;    // Where it next looks for listed holes.
  std::optional<uint32_t> pocket;
};

class Store {
 public:
  // Recovers whatever `memory` holds, on `threads` threads. An error means that it is damaged.
  static Result<std::unique_ptr<Store>> open(segment::Memory& memory, const Clock& clock,
                                             Options options, unsigned threads = 1);
  Store(segment::Memory& memory, const Clock& clock, Options options);

  // Finds room for a value, evicting only as needed, and nothing if it cannot fit. No shard may be
  // locked by the caller. Other threads may take what it frees, so it gives up once it has evicted
  // `patience` bytes.
  std::optional<Room> reserve(uint64_t size, Evictor& evictor, uint64_t patience = UINT64_MAX);
  // Handles the timers that are due. Call it every options().tick().
  void expire();

  // Only for its methods that need no lock.
  const Shard& unlocked(uint32_t shard) const { return *shards_[shard]; }

  PartitionId partition_of(uint64_t hash) const {
    return leasehold::partition_of(hash, state_.hashing);
  }
  // Whether it has held a key, since it was opened, whose partition depends on the Hashing.
  bool had_grouped_keys() const;
  // Changes the Hashing, before the store is served from. False if that might lose a key.
  bool hash_by(Hashing hashing);

  Usage usage() const;
  Counters counters();
  std::byte* base() const { return base_; }
  uint64_t capacity() const { return arena_.capacity(); }
  NodeState& state() const { return state_; }
  const Options& options() const { return options_; }

 private:
  friend class Guard;

  Result<> recover(unsigned threads);
  Pocket& pocket_of(Evictor& evictor);
  std::span<Pocket> pockets() const;
  Extents from_pocket(uint64_t length, Evictor& evictor);
  Extents refill(uint64_t length, Fit fit, HoleLists::Search search, Evictor& evictor);
  std::optional<Room> from_arena(uint64_t size, Evictor& evictor, uint64_t patience);
  std::optional<uint64_t> evict_some(Evictor& evictor, uint64_t wanted);
  const Occupancy& occupancy(uint32_t shard) const { return shards_[shard]->places_.occupancy(); }
  bool could_fit(uint64_t length, uint32_t first_shard) const;
  std::optional<uint32_t> survey(Evictor& evictor) const;
  std::optional<uint32_t> sample(Evictor& evictor) const;
  std::optional<Victim> evict_one(Evictor& evictor);

  // sweep.cc. These two give the bytes that they evicted. Holes of `wanted` bytes or more are left
  // in the arena, for the caller.
  uint64_t sweep_block(const Victim& victim, Evictor& evictor, uint64_t wanted);
  uint64_t sweep_by_age(const Victim& victim, Place queue);
  void evict_all(const Neighbours::Slots& slots, Sweep& sweep);

  std::byte* base_;
  const Clock& clock_;
  Options options_;
  NodeState& state_;
  Extent bounds_;
  Arena arena_;
  Neighbours neighbours_;
  mutable std::array<Pocket, 256> pockets_;
  std::atomic<uint32_t> pockets_given_{0};
  // Puts that are emptying the pockets or using what was in them. None is filled meanwhile.
  std::atomic<uint32_t> emptying_{0};
  alignas(kCacheLine) std::array<std::unique_ptr<Shard>, kShards> shards_;
};

// Holds at most one shard's lock, and keeps it while the same shard is asked for, so that a run of
// requests for one hot key takes the lock once. The clock is read each time a lock is taken.
class Guard {
 public:
  explicit Guard(Store& store) : store_(store) {}
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;
  ~Guard() { unlock(); }

  Shard& lock(uint32_t number) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    Shard* wanted = store_.shards_[number].get();
    if (wanted != held_) {
      unlock();
      wanted->mutex_.lock();
      enter(wanted);
    }
    return *wanted;
  }

  bool try_lock(uint32_t number) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    Shard* wanted = store_.shards_[number].get();
    if (wanted == held_) return true;
    unlock();
    if (wanted->busy() || !wanted->mutex_.try_lock()) return false;
    enter(wanted);
    return true;
  }

  const Store& store() const { return store_; }

  void unlock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (held_ != nullptr) std::exchange(held_, nullptr)->mutex_.unlock();
  }

 private:
  void enter(Shard* shard) {
    shard->prefetch();  // Any sooner, it would take the lines from a thread that holds the lock.
    shard->now_ = shard->clock_.now();
    held_ = shard;
  }

  Store& store_;
  Shard* held_ = nullptr;
};

}  // namespace leasehold::store
