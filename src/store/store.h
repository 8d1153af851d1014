// A node's objects: shards that each have a lock, over one arena. It does no I/O.
//
// Locks are taken in the order shard, arena region, and never two of a kind at once.
#pragma once

#include <memory>
#include <optional>

#include "base/outlook.h"
#include "store/hole_survey.h"
#include "store/large_zone.h"
#include "store/segment_clock.h"
#include "store/shard.h"
#include "store/turnover.h"

namespace leasehold::store {

struct Usage {
  uint64_t free = 0;
  uint64_t evictable = 0;
  uint64_t unread = 0;
  uint64_t leased = 0;
  uint64_t kept = 0;
  uint64_t writing = 0;
  uint64_t until_removed = 0;  // Live `keep` objects with no `reads`, leased or not.
  uint64_t counted = 0;        // Live objects with `reads`, wherever they are.
};

// What one thread remembers between evictions, so that it need not survey every shard for each.
struct Evictor {
  uint64_t random = 0x9e3779b97f4a7c15;  // Decides where it first looks for room.
  uint64_t near = 0;  // Where it last found or made room. Threads that keep apart share less.
  Place queue = Place::kRead;
  uint32_t shard = 0;
  uint32_t credit = 0;   // How many more victims those may give before the next survey.
  QueueTime newest = 0;  // The latest that a victim may have been queued.
};

// Bounds a search for room, and carries it over from one call to the next.
struct Effort {
  uint64_t victims = UINT64_MAX;  // How many more it may evict. If that is 0, it has not finished.
  uint64_t bytes = UINT64_MAX;  // Other threads may take what it frees, so it gives up after these.
  uint64_t owed = 0;            // What is free is dust, and so much more must be freed first.
  bool met_dust = false;
  std::unique_ptr<HoleSurvey> holes;  // While it is under way.
  bool few_enough_pieces = false;     // Evicting is known to lead there.
  bool spares_jobs = false;           // The room is for something that can be done without.
  bool tidies = true;                 // It may evict more than it needs, to keep holes large.
  // It takes no sheltered job's objects if others that are being sent to another node would do.
  bool can_wait = false;
  bool awaits_victims = false;  // It has found no room for that reason.
};

class Store {
 public:
  // Recovers whatever `memory` holds, on `threads` threads. An error means that it is damaged.
  static Result<std::unique_ptr<Store>> open(segment::Memory& memory, const Clock& clock,
                                             Options options, unsigned threads = 1);
  Store(segment::Memory& memory, const Clock& clock, Options options);

  // Finds room for a value, evicting only as needed, and nothing if it cannot fit. No shard may be
  // locked by the caller.
  std::optional<Room> reserve(uint64_t size, Evictor& evictor, Effort& effort);
  std::optional<Room> reserve(uint64_t size, Evictor& evictor) {
    Effort effort;
    return reserve(size, evictor, effort);
  }
  // Evicts at least that much, if there is so much. Gives how much it was.
  uint64_t evict_bytes(uint64_t wanted, Evictor& evictor);
  // The free bytes that a value of that size may use.
  uint64_t free_for(uint64_t size) const;
  // How many pieces to find a record for, before anything is evicted for a value of that size.
  uint64_t expected_pieces(uint64_t size) const;
  // Whether only a survey of its holes can tell that a value of that footprint fits.
  bool may_need_too_many_pieces(uint64_t length) const;
  // False if it would need too many whatever is evicted, or while `effort` has a survey under way.
  bool check_pieces(uint64_t length, Effort& effort);
  // Handles the timers that are due. Call it every options().tick().
  void expire();
  void keep_room_for_pages();  // See Table.

  // These may lock shards. The first gives each owner its account, and has one caller at a time.
  // The shares are `load` times their usual size. An older object that `is_left_behind` by a
  // removed job counts against no later one.
  void set_owners(Owners& owners, double load = 1, bool (*is_left_behind)(Object) = nullptr);
  // Takes so much of a job's share, if `spare` more could be had too. It evicts the job's own
  // objects as needed, and none if it cannot fit.
  Charge charge(Account& account, uint64_t cost, uint64_t spare, uint64_t most_victims);
  // The same for a put that another copy may yet refuse. It evicts nothing until it is redeemed.
  static Charge promise(Account& account, uint64_t cost, uint64_t spare);
  // Gives none if readers have leased its victims meanwhile.
  Charge redeem(Account& account, Charge promise, uint64_t most_victims);
  // Evicts what a job holds beyond its share, up to those bounds. False if it runs out of victims.
  bool trim(Account& account, uint64_t most_bytes, uint64_t most_victims);
  // Whether expire() has yet to find some of its objects that are older than it.
  bool is_counting(const Account& account) const;
  Accounts& accounts() { return accounts_; }
  const Prices& prices() const { return prices_; }

  PartitionId partition_of(uint64_t hash) const { return leasehold::partition_of(hash, hashing_); }
  // Starts fetching what a call on that partition first reads. It needs no lock.
  void prefetch(PartitionId partition) const {
    prefetch_to_read(&shards_[shard_of(partition)]->indexes_[partition / kShards]);
  }
  // Fetches the objects of a run of keys side by side, which one at a time would each wait for
  // memory four times. No shard may be locked by the caller.
  void prefetch_objects(std::span<const uint64_t> hashes) const;
  // Starts fetching the slot that a token names. It needs no lock.
  void prefetch_slot(uint32_t slot) const {
    shards_[slot % kShards]->table_.prefetch(slot / kShards);
  }
  // Whether it has held a key, since it was opened, whose partition depends on the Hashing.
  bool had_grouped_keys() const;
  // Whether the last process on this segment was of an earlier release.
  bool follows_an_upgrade() const;
  bool began_in_an_earlier_release() const { return memory_.at<segment::Header>(0)->edition == 0; }
  // Changes the Hashing, before the store is served from. False if that might lose a key.
  bool hash_by(Hashing hashing);

  Usage usage() const;
  // The bytes that a put of that job, or of none, could have. See vacancy.h.
  uint64_t vacancy(const Account* owner = nullptr) const;
  // For a put of that size, of that job or of none.
  Outlook outlook(uint64_t size, const Account* job, Time time) const;
  Counters counters();
  std::byte* base() const { return base_; }
  segment::Memory& memory() const { return memory_; }
  bool out_of_space() const { return memory_.out_of_space(); }
  uint64_t capacity() const { return arena_.capacity(); }
  uint64_t slack() const { return capacity() / kSlackShare; }
  const Turnover& turnover() const { return turnover_; }
  Newcomers& newcomers() { return newcomers_; }
  NodeState& state() const { return state_; }
  NodeState& single_state() const { return single_state_in(memory_); }
  PartitionState& state_of(PartitionId id) const { return partition_states_[id]; }
  bool has_single_entries();
  const Options& options() const { return options_; }

 private:
  friend class Guard;

  static constexpr uint64_t kSlackShare =
      64;  // Of the memory, which may stay free to keep holes large.

  Result<> recover(unsigned threads);
  void check_blank_partitions();
  const Occupancy& occupancy(uint32_t shard) const { return shards_[shard]->places_.occupancy(); }
  uint64_t queued_pieces() const;
  bool awaits_victims(uint64_t length, Effort& effort) const;
  bool could_fit(uint64_t length, uint32_t first_shard) const;
  bool survey(Evictor& evictor, std::bitset<kShards> passed_over) const;
  struct Demand {
    uint64_t victims = 0;
    uint64_t bytes = 0;
    uint64_t largest = UINT64_MAX;  // See EvictionLimits.
    bool spares_jobs = false;       // Those that are within a share that is there for them.
    std::bitset<kShards> passed_over;
  };
  void note_turn(bool was_out_of_turn, uint64_t evicted);
  void await_evictions();
  Victims evict_some(Evictor& evictor, const Demand& demand);
  Victims evict_of_jobs(QueueTime others_oldest, const Demand& demand);
  Victims evict_from(Account& account, QueueTime before, const Demand& demand);
  Victims noted(Evictor& evictor, const Victims& victims);

  segment::Memory& memory_;
  std::byte* base_;
  Options options_;
  NodeState& state_;
  ByPartition<PartitionState> partition_states_;
  std::atomic<Hashing> hashing_{
      state_.hashing.load()};  // The segment's is checked only at a start.
  SegmentClock clock_;
  Extent bounds_;
  Arena arena_;
  LargeZone zone_{arena_, arena_.capacity() / kSlackShare};
  Turnover turnover_;
  Newcomers newcomers_;
  Prices prices_{memory_.geometry()};
  Accounts accounts_;
  // What has been evicted ahead of an older object that was too large to go for tidiness.
  alignas(kCacheLine) std::atomic<uint64_t> out_of_turn_{0};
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
      wanted->prefetch_members();
      wanted->now_ = wanted->clock_.now();
      held_ = wanted;
    }
    return *wanted;
  }

  void unlock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (held_ != nullptr) std::exchange(held_, nullptr)->mutex_.unlock();
  }

 private:
  Store& store_;
  Shard* held_ = nullptr;
};

}  // namespace leasehold::store
