// What a shard held under some prefixes at one instant. Nothing is copied: an object that changes
// afterwards is noted as it was, and the shard keeps its bytes.
//
// Invariant: each value that a partition had when it was cut, and that is neither saved nor evicted
// yet, is either live and unchanged, or noted.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <list>
#include <optional>
#include <set>

#include "store/prefix_index.h"

namespace leasehold::store {

// An object, and those of its fields that can change.
struct Past {
  static Past of(Object object);

  Object object;
  Version version = 0;
  uint32_t reads_left = 0;
};

// What a queue knows of an item, or of a receipt, that its object does not say.
struct ItemState {
  Version version = 0;
  Time arrived{0};
  uint16_t deliveries = 0;
  uint16_t max_deliveries = 0;
  bool again = false;
};

class Snapshot {
 public:
  Snapshot(uint64_t number, std::string_view start) : id(number), prefix(start) {}

  // A partition goes through these three, in this order.
  void hold(PartitionId partition, Time until);
  void cut(PartitionId partition, Version first, Version last, Time now,
           std::vector<ItemState> items = {}, uint32_t term = 0);
  // Gives the objects that are no longer noted.
  std::vector<Object> saved_below(PartitionId partition, uint64_t position);

  // Writes that are in flight at the cut come before it. Only their keys stay held, until they end.
  using Keys = std::set<std::string, std::less<>>;
  const Keys& in_flight(PartitionId partition) const { return part(partition).in_flight; }
  void await_writes(PartitionId partition, Keys keys, Time until);
  // For what such a write has left, whose version may be later than the cut's.
  void note(PartitionId partition, uint64_t position, Object entry);

  ItemState item(PartitionId partition, Version version) const;  // At the cut. Version 0 if none.
  bool is_held(PartitionId partition, Time now) const { return now < part(partition).held_until; }
  void stop_holding_uncut();
  uint32_t cut_in(PartitionId partition) const { return part(partition).cut_in; }
  bool is_cut(PartitionId partition) const { return cut_at(partition) != kNever; }
  Time cut_at(PartitionId partition) const { return part(partition).cut_at; }
  bool has_noted(PartitionId partition) const;

  // Given all the entries from `from` up to `to`, gives what the snapshot has there.
  std::vector<Past> between(PartitionId partition, uint64_t from, uint64_t to,
                            std::span<const Object> entries) const;

  const uint64_t id;
  const std::string prefix;
  Time expiry{0};
  uint64_t asker = 0;  // The prefix's job, or 0.

 private:
  friend class Snapshots;
  using Order = std::tuple<PartitionId, uint64_t, uint32_t>;  // With a position and a slot.

  struct Part {
    uint32_t cut_in = 0;  // The term.
    Time held_until{0};
    Time cut_at = kNever;
    Version first = 0;
    Version last = 0;
    uint64_t saved_below = kEndPosition;
    Keys in_flight;
    std::vector<ItemState> items;  // By version.
  };

  const Part& part(PartitionId partition) const { return parts_[partition / kShards]; }
  Part& part(PartitionId partition) { return parts_[partition / kShards]; }
  bool covers(PartitionId partition, uint64_t position, Object entry) const;

  std::array<Part, kOwnPartitions> parts_;
  absl::flat_hash_map<uint32_t, Past> noted_;  // By slot.
  absl::btree_set<Order> order_;               // Of those.
};

class Snapshots {
 public:
  bool empty() const { return all_.empty(); }
  Snapshot* find(uint64_t id, std::string_view prefix);
  // Null if that asker has too many.
  Snapshot* open(uint64_t id, std::string_view prefix, uint64_t asker = 0);
  // Ends one that has expired, and gives the objects that it had noted.
  std::vector<Object> expire_one(Time now);

  // Whether a client's write of the key must wait.
  bool hold(PartitionId partition, std::string_view key, Time now) const;
  // Whether the entry would be noted, were it to change.
  bool cover(PartitionId partition, uint64_t position, Object entry) const;
  void before_change(PartitionId partition, uint64_t position, Object entry);
  bool keep(Object object) const;
  // Says whether any had noted that slot.
  bool forget(PartitionId partition, uint64_t position, uint32_t slot);

 private:
  std::list<Snapshot> all_;
};

}  // namespace leasehold::store
