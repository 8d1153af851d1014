// A node's store, with its part in each partition. The rest of the engine works on this.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/partition.h"
#include "cluster/watchers.h"
#include "wire/map_changes.h"

namespace leasehold::cluster {

// Misses and marks each have a share of a shard's tombstones, so that no number of them makes the
// shard crowded.
struct TombstoneShare {
  double heap_limit;  // It takes no more once records fill this much of their room.
  uint64_t used = 0;  // At most this many of the tombstones are its own.
};

struct ShardExtras {
  Time serve_until{0};  // On the shard's clock.
  Watchers watchers;
  Time starved_until{0};  // A write has lately found no slot.
  TombstoneShare misses{.heap_limit = 0.7};
  TombstoneShare marks{.heap_limit = 0.65};
};

// A partition whose shard is locked, for as long as the context's guard stays on it.
struct Locked {
  Context& context;
  store::Shard& shard;
  ShardExtras& extras;
  PartitionId id;
  Partition& partition;

  bool fresh() const { return shard.now() < extras.serve_until; }
  bool answers_reads() const { return partition.ready && partition.role.reads && fresh(); }
  // The key's entry, unless a layer that is still to be merged, or was lost, may have a newer one.
  store::Object find(const Key& key) const {
    const store::Object entry = shard.find(key);
    const Term trusted = std::max(partition.role.merging, partition.role.void_before);
    return entry && entry.version() < first_version(trusted) ? store::Object{} : entry;
  }
  // Whether a value must reach the whole chain before it is served. Were this node lost, the old
  // copies would otherwise take the key back in time.
  bool in_doubt(store::Object value) const {
    return partition.role.guarded && value.slot().unconfirmed != 0;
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
    return {context, context.guard.lock(shard), extras_[shard], id, partitions_[id]};
  }

  PartitionId partition_of(uint64_t hash) const { return store_.partition_of(hash); }

  // Starts fetching the partition of a key, and its index. It needs no lock.
  void prefetch(uint64_t hash) const {
    prefetch_to_read(&partitions_[partition_of(hash)],
                     offsetof(Partition, counts) + kCacheLine - 1);
    store_.unlocked(store::shard_of(partition_of(hash))).prefetch_index(hash);
  }

  void adopt(const std::shared_ptr<const PartitionMap>& map);
  void serve_until(Time deadline);
  // Erases some of what the node must not hold, and gives how many entries it looked at.
  size_t sweep(const Locked& at);
  // Whether tombstones take too much memory, or are close to costing the shard's values their
  // slots.
  bool crowded(const Locked& at) const;
  // The same, but free records count as used, since they may be too scattered to use.
  bool cramped(const Locked& at) const;
  // `share` is one of the shard's two.
  bool has_room_in(const Locked& at, const TombstoneShare& share) const;
  void advance_ticks();

  Version next_version(const Locked& at);
  // No version or floor that this node has given out in the partition is higher.
  Version newest_version(const Locked& at) const;
  // The version with which the present copy took write `id`, or 0.
  Version logged(const Locked& at, uint64_t id) const;
  void break_link(Peer& peer) { peer.link = ++links_; }

  store::Store& store() const { return store_; }
  const Clock& clock() const { return clock_; }
  const Member& self() const { return self_; }
  bool alone() const { return alone_; }
  uint64_t ticks() const { return ticks_.load(std::memory_order_relaxed); }
  // For a node in a cluster, how long ago it had those ticks.
  Duration time_since(uint64_t earlier_ticks) const;
  static uint64_t ticks_in(Duration time);
  uint32_t epoch() const { return epoch_.load(std::memory_order_relaxed); }
  std::shared_ptr<const wire::PublishedMap> published_map() const;
  bool serving() const { return listed_up_ && clock_.now().count() < deadline_; }
  // Set if the segment's objects belong to another cluster. The node then takes no part.
  bool foreign() const { return foreign_; }
  size_t watchers();
  // Null unless the map lists that node as up.
  std::shared_ptr<Peer> peer(NodeId id) const;

 private:
  using Peers = std::vector<std::shared_ptr<Peer>>;

  Peers update_peers(const PartitionMap& map);
  void assume(store::Shard& shard, PartitionId id, Role role, bool listed);
  void finish_erasing(PartitionId id);
  void begin_part(PartitionId id);

  store::Store& store_;
  const Clock& clock_;
  Member self_;
  bool alone_;
  std::vector<Partition> partitions_;
  std::array<ShardExtras, store::kShards> extras_;

  ForwardTime tick_clock_;
  Time started_;
  uint64_t tick_origin_ = 0;
  alignas(64) std::atomic<uint64_t> ticks_{0};
  std::atomic<int64_t> ticked_at_{0};
  std::atomic<uint32_t> epoch_{0};
  std::atomic<uint64_t> links_{0};
  std::atomic<int64_t> deadline_{0};
  std::atomic<bool> listed_up_{false};
  std::atomic<bool> foreign_{false};

  mutable Mutex mutex_;
  Peers peers_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const wire::PublishedMap> published_map_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::cluster
