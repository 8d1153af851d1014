// The objects of one shard, through their whole life. It is reached only through a store::Guard,
// which holds its lock.
//
// Invariant: after every change, refile() has put the object where its state, leases and retention
// say that it belongs, and has freed whatever nothing needs any more. It is the only code that
// frees a published object's bytes, and it changes the stamp first.
#pragma once

#include <bitset>
#include <functional>

#include "base/outlook.h"
#include "base/prefetch.h"
#include "base/single_keys.h"
#include "lease/token.h"
#include "store/counters.h"
#include "store/index.h"
#include "store/mender.h"
#include "store/places.h"
#include "store/policy.h"
#include "store/prefix_index.h"
#include "store/record_gaps.h"
#include "store/snapshots.h"
#include "store/write_log.h"

namespace leasehold::store {

class Shard;

struct Options {
  lease::Timing timing;
  const Policy* policy = &kKeepUnread;
  std::function<void(std::string_view key, Version)> before_eviction;
  // An object with kKeep has become its key's value, or is ceasing to be. The shard is locked.
  std::function<void(const Shard&, Object, bool live)> on_kept;
  // Whether such an object must stay, unreadable, though its ttl has ended. It is asked again.
  std::function<bool(const Shard&, Object)> needs_expired;
  const Clock* running_clock = nullptr;  // See SegmentClock.
  Newcomers* newcomers = nullptr;        // The store sets these two.
  Account* commons = nullptr;

  // How often Shard::expire() must run, and how coarse its timers are.
  Duration tick() const { return std::min<Duration>(timing.skew / 16, 20ms); }
};

struct Victims {
  explicit operator bool() const { return count > 0; }

  uint32_t count = 0;
  uint64_t bytes = 0;       // Their footprints.
  uint64_t offset = 0;      // Where the last one's began, if any had some.
  QueueTime time = 0;       // Of their eviction.
  uint64_t cost = 0;        // The same, or what they cost their job.
  bool met_larger = false;  // The next in turn is larger than the limits allow.
};

// How far one eviction may go.
struct EvictionLimits {
  static constexpr uint32_t kMostVictims = 16;

  QueueTime newest = INT64_MAX;  // The latest that a victim may have been queued.
  uint32_t victims = 1;
  uint64_t bytes = 0;             // Of them all, unless there is only one.
  uint64_t largest = UINT64_MAX;  // Of that one.
};

class alignas(kCacheLine) Shard {
 public:
  Shard(segment::Memory& memory, uint32_t number, Arena& arena, const Clock& clock,
        const Options& options);

  // Takes over what an earlier process left, and adds the extents in use to `used`.
  Result<> recover(Duration longest_span, std::vector<Extent>& used);

  // Once the arena is built, files or frees what was recovered. The queues get their old order.
  void file_recovered();

  uint32_t number() const { return number_; }
  PartitionId partition_of(uint64_t hash) const { return leasehold::partition_of(hash, hashing_); }
  Time now() const { return now_; }  // Read once the lock was held. It never goes back.
  WriteLog& log() { return log_; }
  const Table& table() const { return table_; }
  Counters& counters() { return counters_; }
  Counters snapshot() const;
  // See Usage. These need no lock.
  uint64_t counted_bytes() const { return counted_bytes_.load(std::memory_order_relaxed); }
  uint64_t until_removed() const { return until_removed_.load(std::memory_order_relaxed); }

  // The key's entry, which may be a tombstone.
  Object find(const Key& key, bool mirror = false) const;
  bool readable(Object entry) const;
  // Adds about `count` entries from position `from`, and gives the next position.
  uint64_t scan(PartitionId partition, uint64_t from, size_t count,
                std::vector<Object>& entries) const;
  // The same, but it adds at least the live entries whose keys have that prefix, and perhaps no
  // others. Unless the partition has many of them, it does not look at the others.
  uint64_t scan(PartitionId partition, std::string_view prefix, uint64_t from, size_t count,
                std::vector<Object>& entries) const;
  // Bit i is for the shard's i-th partition, and is clear only if it has no such entry.
  PrefixIndex::Partitions partitions_with(std::string_view prefix) const {
    return by_prefix_.partitions_with(prefix);
  }
  bool empty(PartitionId partition) const { return indexes_[partition / kShards].size() == 0; }
  // The pages of checkpoints are stored as tombstones, but counted apart.
  uint64_t tombstones() const { return all_tombstones_; }
  // Those of the single partitions, and the size of their keys.
  uint64_t single_tombstones() const { return single_tombstones_; }
  uint64_t single_tombstone_bytes() const { return single_tombstone_bytes_; }
  uint64_t tombstones(PartitionId partition) const {
    return tombstone_counts_[partition / kShards];
  }
  uint64_t pages() const { return pages_; }
  std::vector<Object> markers() const;  // The live ones. See wire/marker.h.
  // While this is on, a key that loses its value keeps a tombstone.
  void keep_tombstones(PartitionId partition, bool on) { tombstones_[partition / kShards] = on; }
  bool keeps_tombstones(PartitionId partition) const { return tombstones_[partition / kShards]; }
  // A key of a single partition also keeps one if it may have been stored before either moment,
  // where that is not of term 0. Only a placed key tells its age.
  struct Gaps {
    Birth absence;  // So any other key keeps one if a remove does not find it.
    Birth loss;     // These only tell a miss from a loss, so they get a small part of the table.
  };
  void keep_older_tombstones(PartitionId partition, Gaps gaps) {
    older_tombstones_[partition / kShards] = gaps;
  }
  bool keeps_older_tombstone(const Key& key, bool was_stored) const;
  // Even so, a plain, confirmed value below that version leaves none when it is evicted.
  void evict_without_trace(PartitionId partition, Version below) {
    traceless_below_[partition / kShards] = below;
  }
  // While this is on, none of its values is evicted for a slot, since its tombstone would stay
  // there.
  void spare_for_slots(PartitionId partition, bool on) { spared_[partition / kShards] = on; }

  // Whether evicting could give an entry its slot and a record of that size. It evicts nothing.
  bool could_create(Need need, uint64_t record);
  // What a new key with a record of that size would evict for its slot.
  Outlook outlook_for_slot(uint64_t record);
  // Whether a new key would take slots that other jobs' limits entitle them to.
  bool crowds_other_jobs(std::string_view key, uint32_t reads) const;
  // Writes an object that no lookup finds yet, as write `id`. Null if no slot can be had.
  Object stage(const Key& key, const Description& description, Room& room, uint64_t id,
               bool urgent = false);
  void publish(const Key& key, Object staged);
  void abandon(const Key& key, Object staged, uint64_t id);
  // Takes away the key's value, if it has one, as write `id`. False if a tombstone found no slot.
  bool remove(const Key& key, Version version, uint64_t id);
  // Drops an entry without a trace.
  void erase(Object entry);
  void pin(Object object, bool pinned);
  // Starts fetching what pin() will need. They need not have been checked.
  void prefetch_for_pins(std::span<const Object> objects) const;
  // How long it has been in an eviction queue. It is 0 for one that is in none.
  Duration idle_time(Object object) const;
  // If it has just joined a queue, it goes where it would be had it joined so long ago.
  void backdate(Object object, Duration idle);
  // Of the slots or the records that new keys may have: how much its unevictable values take.
  double kept_share_of_table() const { return table_.share_of(places_.held()); }
  // What the new keys of that job, or of none, could have. See vacancy.h.
  TableRoom vacancy(const Account* owner = nullptr) const;
  TableRoom evictable() const { return places_.evictable(); }
  TableRoom evictable(const Account& owner) const { return places_.evictable(owner); }

  Snapshots& snapshots() { return snapshots_; }
  // For objects that a snapshot no longer notes.
  void let_go(std::span<const Object> objects);

  // Gives the sequence number of the last of `count` leases in a row.
  uint64_t grant(Object object, uint32_t count = 1);
  // The object that a token of this shard names, unless its bytes have been freed.
  Object holder_of(uint32_t id, uint32_t generation) const;
  // `object` may be gone afterwards.
  lease::Released release(Object object, uint64_t sequence);
  // The same for many leases of an object that has no `reads`. Says whether they were its last.
  bool release_all(Object object, std::span<const lease::Token> tokens);
  std::optional<uint64_t> renew(Object object, uint64_t sequence);
  // Nothing unless the lease is unreleased and unexpired, as it must be for set_claim().
  std::optional<Claim> claim_of(Object object, uint64_t sequence);
  void set_claim(uint64_t sequence, Claim claim) { leases_.set_claim(sequence, claim); }
  uint64_t holders(Object object) {
    return object.slot().lease.held(now_) ? leases_.holders(object.slot().lease) : 0;
  }
  Time first_expiry(Object object) { return leases_.first_expiry(object.slot().lease); }
  // Notes that another copy granted a lease. See wire::Hint.
  void note_remote_lease(Object object);
  // For an object with `reads`. It may move the record, and so the key, and evict others to make
  // room. False if it could not list the counts that must stay, and has changed nothing.
  bool set_tally(Object object, Tally tally, Time hold_until);

  // Evicts from the front of a queue.
  Victims evict(Place queue, const EvictionLimits& limits = {});
  Victims evict(const Account& account, const EvictionLimits& limits);
  void evict(Object victim);  // It must be in a queue.
  void report_eviction(std::string_view key, Version version) const;
  // Handles a bounded number of timers, and says whether more are due.
  bool expire();

 private:
  friend class Guard;
  friend class Store;

  size_t index_of(uint64_t hash, bool mirror) const {
    return mirror ? kOwnPartitions : partition_of(hash) / kShards;
  }
  // A node wakes with cold caches, and each miss would wait for the last. So these start all the
  // misses whose addresses are known, before the first is needed.
  void prefetch_members() const {
    const auto* first = reinterpret_cast<const char*>(&number_);
    prefetch_to_read(first, reinterpret_cast<const char*>(&sorting_ + 1) - first);
  }
  Object fetch(uint32_t id) const;
  void prefetch_for_publish(uint64_t hash, uint32_t id) const;
  void prefetch_victims(Object first, const EvictionLimits& limits) const;

  void log_reads(Object victim);
  bool is_indexed(Object entry) const;
  void add_to_index(const Key& key, Object entry);
  Object create(const Description& description, uint64_t size, std::span<const Extent> extents,
                Need need);
  Place queue_for_slot() const;
  Object victim_for_slot();
  Object front_of_no_job(Place queue);
  Victims evict_front(const auto& front_of_queue, const EvictionLimits& limits);
  Account* account_for(Object object) const;
  void find_owner_of_older(Object object);
  void relieve_owner_of(Object unsaved);
  void sort_by_owner();  // A step's worth of the slots.
  bool make_ledger_hold(Object object, Tally& tally);
  bool oldest_hold(uint64_t record);
  using Run = std::optional<std::vector<Object>>;
  bool gives_up_record(Object entry) const;                    // If it were evicted now.
  using Records = std::vector<std::pair<uint32_t, uint32_t>>;  // (record, slot)
  Records records_between(uint64_t from, uint64_t to);
  void measure_gaps();
  void note_in_gaps(Object entry);
  void move(Object object, Place place, Time wake);
  void destroy(Object entry);
  Run find_neighbours(uint64_t record);
  Run find_run(uint64_t length, uint64_t from, uint64_t to, const auto& may_go);
  bool evict_neighbours(uint64_t record);
  void index_recovered();
  void migrate_terms();
  void recover_entry(Object object);
  void retire(Object entry, uint64_t hash, bool leave_tombstone);
  void note_bytes(Object object, bool held);
  void note_live(Object object, uint64_t hash, bool live);
  void count_tombstone(Object tombstone, uint64_t hash, int change);
  bool leaves_tombstone(Object value, uint64_t hash) const;
  void retire_value(Object entry);
  void refile(Object object);
  void file_live(Object object);
  void free_bytes(Object object);
  uint64_t start_of(Object object) const;
  uint64_t add_holders(Object object, uint32_t count);
  lease::Released drop_holder(Object object, uint64_t sequence);

  mutable Mutex mutex_;
  Time now_{0};
  ForwardTime clock_;
  uint32_t number_;
  Arena& arena_;
  const Options& options_;
  std::atomic<Hashing> hashing_;
  std::atomic<bool> had_grouped_key_{false};  // One that the other Hashing would put elsewhere.
  std::atomic<uint32_t>& terms_format_;
  Table table_;
  WriteLog log_;
  std::atomic<uint64_t> until_removed_{0};
  std::atomic<uint64_t> counted_bytes_{0};
  mutable Mender mender_{table_, [this](Object entry) { return is_indexed(entry); }};
  lease::LeaseBook leases_;
  Places places_;
  PrefixIndex by_prefix_{table_, mender_};
  absl::btree_set<std::pair<Time, uint32_t>> deadlines_;  // Of the live objects with a ttl.
  std::bitset<kOwnPartitions + 1> tombstones_;
  std::array<Gaps, kOwnPartitions + 1> older_tombstones_{};
  std::bitset<kOwnPartitions + 1> spared_;
  uint64_t all_tombstones_ = 0;
  uint64_t single_tombstones_ = 0;
  uint64_t single_tombstone_bytes_ = 0;
  uint64_t pages_ = 0;
  std::shared_ptr<const Owners> owners_;  // Null if there is no job.
  // For a while after a search has found no run, these say whether another would.
  std::unique_ptr<RecordGaps> gaps_;
  Snapshots snapshots_;
  Counters counters_{};

  // A pass over the slots finds their owners. One that is under way ends before the next begins.
  struct Sorting {
    uint32_t slots_left = 0;
    uint32_t wanted = 0;  // These three are editions. See Accounts.
    uint32_t begun = 0;
    std::atomic<uint32_t> done{0};
  } sorting_;

  // prefetch_members() ends here.
  std::vector<std::pair<uint32_t, uint32_t>> recovered_ages_;  // (age in its queue, slot)
  absl::btree_set<uint32_t> markers_;
  std::array<Index, kOwnPartitions + 1> indexes_;  // The last is for mirrors.
  std::array<Version, kOwnPartitions + 1> traceless_below_{};
  std::array<uint32_t, kOwnPartitions> tombstone_counts_{};
  bool (*is_left_behind_)(Object) = nullptr;  // See Store::set_owners().
  Time gaps_until_{0};
};

}  // namespace leasehold::store
