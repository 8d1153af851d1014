// A node's store, with its part in each partition. The rest of the engine works on this.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "replication/count_books.h"
#include "replication/fill_debt.h"
#include "replication/key_notes.h"
#include "replication/note_log.h"
#include "replication/partition.h"
#include "replication/pending_index.h"
#include "replication/repair_room.h"
#include "replication/single_gate.h"
#include "replication/watchers.h"
#include "wire/map_changes.h"

namespace leasehold::replication {

struct ShardExtras {
  uint64_t grant = 0;      // The call of Replica::serve_until() that the next is of.
  Time serve_until{0};     // On the shard's clock.
  bool departing = false;  // See control::DataPlane::depart.
  PendingIndex pending;
  std::list<Upload> follow_ups;  // Empty whenever the shard is unlocked.
  // The partitions that the timer must visit. It clears the bit of one that it finds idle.
  std::bitset<kAllPartitions / store::kShards> to_tend;
  Watchers watchers;
  CountBooks counts;
  Time starved_until{0};  // A write has lately found no slot.
  uint64_t marks = 0;     // About so many of the tombstones are marks.
  KeyNotes notes;         // See continuity.h.
};

class Replica;

// A partition whose shard is locked, for as long as the context's guard stays on it.
struct Locked {
  Replica& replica;
  Context& context;
  store::Shard& shard;
  ShardExtras& extras;
  PartitionId id;
  Partition& partition;

  const Role& role() const { return partition.role; }
  store::PartitionState& state() const;
  // The log has every write of the partition with a higher version. For consumptions, which travel
  // between copies, state().horizon is enough.
  Version horizon() const { return std::max(state().horizon, first_version(state().whole_from())); }
  Pending* pending_for(const Key& key) const { return extras.pending.find(partition.pending, key); }
  void needs_tending() const { extras.to_tend.set(id / store::kShards); }
  // Has the chain start another operation of this partition, once the present step is over.
  void follow_up(Upload upload) const { extras.follow_ups.push_back(std::move(upload)); }
  // Holds a published value for as long as it is being sent.
  void pin(Pending& pending, store::Object value) const {
    LH_CHECK(pending.hold == Hold::kNothing);
    pending.op.idle = shard.idle_time(value);
    shard.pin(value, true);
    pending.object = value;
    pending.hold = Hold::kPinned;
  }
  // Being sent is no use of a value, so it gets its place in the order of eviction back.
  void unpin(const Pending& pending) const {
    shard.pin(pending.object, false);
    shard.backdate(pending.object, pending.op.idle);
  }

  // The first is enough for an answer that the whole chain confirms. Any other needs the second.
  bool is_member() const;
  bool fresh() const { return is_member() && !extras.departing; }
  bool answers_reads() const { return partition.ready && partition.role.reads() && fresh(); }
  // An entry of an old copy says nothing of what the chain has done.
  bool is_old(store::Object entry) const {
    return role().returned() && entry.version() < first_version(role().since);
  }
  // Whether a loss has left no telling if the entry's key has changed since.
  bool is_void(store::Object entry) const { return role().voids(entry.version()); }
  // Whether a single partition may have gone on without a value of that key.
  bool may_be_lost(std::string_view key) const;
  // The key's entry, unless a layer that is still to be merged, or was lost, may have a newer one.
  store::Object find(const Key& key) const {
    const store::Object entry = shard.find(key);
    if (!entry || is_void(entry)) return {};
    const bool hidden = entry.version() < first_version(role().merging) &&
                        !(role().is_head() && partition.repair.has_merged(key.text));
    return hidden ? store::Object{} : entry;
  }
  // That value, even if it is staged: the last copy serves one before the others have published it.
  store::Object find_version(const Key& key, Version version) const {
    const Pending* pending = pending_for(key);
    if (pending != nullptr && pending->hold == Hold::kStaged && pending->op.version == version)
      return pending->object;
    const store::Object entry = shard.find(key);
    return shard.readable(entry) && entry.version() == version ? entry : store::Object{};
  }
  // Whether a value must reach the whole chain before it is served. Were this node lost, the old
  // copies or a layer would otherwise take the key back in time.
  bool in_doubt(store::Object value) const {
    return partition.role.may_fall_back && !value.confirmed();
  }
};

class Replica {
 public:
  // A node on its own passes the wall-clock time as `lone_origin`, so that its versions do not
  // repeat after a wipe.
  Replica(store::Store& store, const Clock& clock, Member self,
          std::optional<Duration> lone_origin);

  Locked lock(Context& context, PartitionId id) {
    const uint32_t shard = store::shard_of(id);
    partitions_[id].prefetch();
    prefetch_to_read(&extras_[shard]);
    store_.prefetch(id);
    return {*this, context, context.guard.lock(shard), extras_[shard], id, partitions_[id]};
  }

  Locked lock(Context& context, const Key& key) {
    const PartitionId id = partition_of(key.hash);
    if (is_single(id)) single_gate_.note_request(key.text);
    return lock(context, id);
  }

  PartitionId partition_of(uint64_t hash) const { return store_.partition_of(hash); }
  void prefetch_role(PartitionId id) const { partitions_[id].prefetch(); }
  // Starts fetching what a write to the partition will use. It needs no lock.
  void prefetch(PartitionId id) const {
    partitions_[id].prefetch();
    store_.prefetch(id);
    prefetch_to_write(&store_.state_of(id));
    prefetch_to_write(&extras_[store::shard_of(id)], 4 * kCacheLine);
  }

  void adopt(const std::shared_ptr<const PartitionMap>& map);
  // It takes no lock. Each shard takes the deadline up when it next needs it.
  void serve_until(Time deadline);
  Time deadline_in(const store::Shard& shard, ShardExtras& extras) const {
    if (extras.grant != grants_.load(std::memory_order_acquire)) take_up_grant(shard, extras);
    return extras.serve_until;
  }
  void depart();
  // Erases some of what the node must not hold, and gives how many entries it looked at.
  size_t sweep(const Locked& at);
  // Whether tombstones take too much memory, or are close to costing the shard's values their
  // slots.
  bool crowded(const Locked& at) const;
  // The shard's tombstones, as a share of its objects or, if that is less, of their room.
  double tombstone_load(const Locked& at) const;
  // None of these makes the shard crowded, however many are asked for.
  bool has_room_for_miss(const Locked& at) const;
  bool has_room_for_mark(const Locked& at) const;
  bool has_room_on_record(const Locked& at) const;  // See removal_record.h.
  bool has_room_for_lone_page(const Locked& at) const;
  uint64_t kept_bytes() const;
  // Whether a fill may bring a value that cannot be evicted, and still leave room for puts.
  bool has_room_for_fill(const Locked& at, const Operation& fill);
  // What a fill must leave to puts. A node that is taking its own share back may need all its room,
  // as it did before.
  uint64_t headroom(const Role& role) const {
    const auto memory = static_cast<double>(store_.capacity());
    return catching_up_ && !role.replaces_lost_copy
               ? 0
               : static_cast<uint64_t>((1 - kRepairCeiling) * memory);
  }
  RepairRoom& repair_room() { return repair_room_; }
  // Whether it evicts for a new value, or soon will.
  bool is_nearly_full(const Locked& at) const;
  FillDebt& fill_debt() { return fill_debt_; }
  NoteLog& note_log() { return note_log_; }
  void advance_ticks();

  Version next_version(const Locked& at);
  // No version or floor that this node has given out in the partition is higher.
  Version newest_version(const Locked& at) const;
  // The version with which the present copy took write `id`, or 0.
  Version logged(const Locked& at, uint64_t id) const;
  void break_link(Peer& peer);

  store::Store& store() const { return store_; }
  const Clock& clock() const { return clock_; }
  // One reading of clock() serves a whole call. The process may have been paused since, so leases
  // and membership go by the shard's time.
  Time time_of(Context& context) const {
    if (context.began == Time(0)) context.began = clock_.now();
    return context.began;
  }
  const Member& self() const { return self_; }
  bool alone() const { return alone_; }
  uint64_t ticks() const {
    return tick_origin_.load(std::memory_order_relaxed) + ticks_.load(std::memory_order_relaxed);
  }
  // It is above 0, and exact, which ticks() is not.
  Time uptime();
  // For a node in a cluster, how long ago it had those ticks.
  Duration time_since(uint64_t earlier_ticks, Time now) const;
  static uint64_t ticks_in(Duration time);
  uint32_t epoch() const { return epoch_.load(std::memory_order_relaxed); }
  std::shared_ptr<const wire::PublishedMap> published_map() const;
  PartitionId partition_count() const { return partition_count_.load(std::memory_order_relaxed); }
  bool has_singles() const { return partition_count() > kPartitions; }
  const SingleGate& single_gate() const { return single_gate_; }
  void ask_for_singles() { single_gate_.want(0); }  // Any prefix gives a lone node all.
  size_t partitions_held() const { return partitions_held_; }
  bool serving() const { return listed_up_ && !departing_ && clock_.now().count() < deadline_; }
  // Set if the segment's objects belong to another cluster. The node then takes no part.
  bool foreign() const { return foreign_; }
  size_t watchers();
  // Once this is set, and no client's write is in flight, none ever is.
  std::atomic<bool> stopping{false};
  bool has_client_writes(bool only_counts = false);
  // Answers those that are still in flight as unsure.
  void give_up_client_writes();
  // For each partition, a version below which every put on any copy has been published here, or 0
  // where this node is not the head. Only the caller of adopt() may ask.
  std::vector<Version> first_unsettled();
  // Whether a later copy may still have a key that this node removed before `term`.
  bool awaits_earlier_removes(PartitionId id, Term term);
  // Null unless the map lists that node as up.
  std::shared_ptr<Peer> peer(NodeId id) const;

  std::atomic<uint64_t> repair_bytes_in_flight{0};
  std::atomic<uint64_t> requests_shed{0};
  std::atomic<uint64_t> note_bytes{0};  // Of all the shards' KeyNotes.
  UnconfirmedBytes unconfirmed;

 private:
  using Peers = std::vector<std::shared_ptr<Peer>>;

  void take_up_grant(const store::Shard& shard, ShardExtras& extras) const;
  void replace_damaged_versions(const PartitionMap& map);
  Peers update_peers(const PartitionMap& map);
  void note_catching_up(const PartitionMap& map, uint16_t self);
  void assume(store::Shard& shard, PartitionId id, Role role, bool listed);
  void wake_watchers_of_lost_partitions();
  void finish_erasing(PartitionId id);
  void begin_part(PartitionId id);

  store::Store& store_;
  const Clock& clock_;
  Member self_;
  bool alone_;
  std::vector<Partition> partitions_;
  std::atomic<PartitionId> partition_count_;  // It never falls. See Engine::adopt().
  SingleGate single_gate_;
  std::array<ShardExtras, store::kShards> extras_;
  RepairRoom repair_room_{store_};
  NoteLog note_log_{store_};
  FillDebt fill_debt_{store_.capacity()};

  Mutex clock_mutex_;
  ForwardTime tick_clock_ ABSL_GUARDED_BY(clock_mutex_);
  Time started_;
  alignas(64) std::atomic<uint64_t> tick_origin_{0};
  std::atomic<uint64_t> ticks_{0};
  std::atomic<int64_t> ticked_at_{0};
  std::atomic<uint32_t> epoch_{0};
  std::atomic<size_t> partitions_held_{0};
  std::atomic<uint64_t> links_{0};
  std::atomic<int64_t> deadline_{0};
  std::atomic<Duration> granted_for_{};  // A clock that has stepped back gives no more.
  std::atomic<uint64_t> grants_{0};
  std::atomic<bool> listed_up_{false};
  std::atomic<bool> departing_{false};
  std::atomic<bool> foreign_{false};
  std::atomic<bool> catching_up_{true};  // It has not had all its copies since it came up.
  std::bitset<kAllPartitions> held_;     // It has some part in these. Only adopt() uses this.
  bool came_for_repair_ = false;
  uint32_t came_up_ = 0;  // In that epoch. Only adopt() uses this.

  mutable Mutex mutex_;
  Peers peers_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const wire::PublishedMap> published_map_ ABSL_GUARDED_BY(mutex_);
};

inline bool Locked::is_member() const { return shard.now() < replica.deadline_in(shard, extras); }

inline bool Locked::may_be_lost(std::string_view key) const {
  const Term term = role().given_up_in();
  return term != 0 && may_predate(key, {replica.store().state().cluster, term});
}

inline store::PartitionState& Locked::state() const { return replica.store().state_of(id); }

}  // namespace leasehold::replication
