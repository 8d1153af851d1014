// Tells the editor what it needs to place a repair that has met a full node: whether this node has
// freed room since it refused a copy, how much it has, and which stuck partitions are large.
//
// Every change is a write to etcd. So the figures are coarse, and 0 while nothing lacks room.
#pragma once

#include <map>

#include "control/context.h"

namespace leasehold::control {

class RoomWatch {
 public:
  RoomWatch(Context& context, std::function<uint64_t(PartitionId)> kept_bytes_of)
      : context_(context), kept_bytes_of_(std::move(kept_bytes_of)) {}

  void note_map();
  // Takes out of the report's `no_room` the partitions that it has had no time to measure yet.
  RoomReport assess(Report& report);

 private:
  struct Measurement {
    uint64_t bytes = 0;
    std::optional<Time> at;
  };

  uint64_t step() const;
  bool has_freed(uint64_t kept_bytes);
  std::vector<PartitionSize> find_large(std::vector<PartitionTerm>& stuck);

  Context& context_;
  std::function<uint64_t(PartitionId)> kept_bytes_of_;
  std::map<PartitionId, Measurement> sizes_;
  bool some_are_stuck_ = false;
  std::vector<PartitionId> stuck_merges_;  // That it heads.
  size_t partitions_ = 0;                  // Of which it has data.
  uint64_t most_kept_ = 0;                 // Since it was marked as full.
};

}  // namespace leasehold::control
