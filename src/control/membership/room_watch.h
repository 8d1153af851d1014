// Tells the editor what it needs to place a repair that has met a full node: whether this node has
// freed room since it refused a copy, how much it has, and which stuck partitions are large.
//
// Every change is a write to etcd. So the figures are coarse, and 0 while nothing lacks room.
#pragma once

#include <map>

#include "control/context.h"
#include "control/recovery/storage.h"

namespace leasehold::control {

class RoomWatch {
 public:
  RoomWatch(Context& context, const Storage& storage)
      : context_(context), kept_size_of_(storage.kept_size_of), shard_slots_(storage.shard_slots) {}

  void note_map();
  // Takes out of the report's `no_room` the partitions that it has had no time to measure yet.
  RoomReport assess(Report& report);

 private:
  struct Measurement {
    KeptSize kept;
    std::optional<Time> at;
  };

  uint64_t step() const;
  bool has_freed(uint64_t kept_bytes);
  std::vector<PartitionSize> find_large(std::vector<PartitionTerm>& stuck);

  Context& context_;
  std::function<KeptSize(PartitionId)> kept_size_of_;
  uint64_t shard_slots_;
  std::map<PartitionId, Measurement> sizes_;
  bool some_are_stuck_ = false;
  std::vector<PartitionId> stuck_merges_;  // That it heads.
  size_t partitions_ = 0;                  // Of which it has data.
  uint64_t most_kept_ = 0;                 // Since it was marked as full.
};

}  // namespace leasehold::control
