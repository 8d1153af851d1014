// A map goes to a client as the changes since the one that the client has. A failover makes dozens
// of maps, and thousands of clients want each, just when the cluster has least to spare.
#pragma once

#include <memory>
#include <mutex>

#include "wire/partition_map.h"

namespace leasehold::wire {

// A node's newest map, and the epoch in which it saw each partition change.
class PublishedMap {
 public:
  PublishedMap(std::shared_ptr<const PartitionMap> map, const PublishedMap* previous);
  // The body of a reply to a client that has the map of that epoch, or 0 for none.
  std::string since(uint32_t epoch) const;
  const std::shared_ptr<const PartitionMap>& map() const { return map_; }
  bool has_changed(PartitionId id) const { return changed_[id] == map_->epoch; }
  size_t members() const { return map_->members.size(); }

 private:
  std::shared_ptr<const PartitionMap> map_;
  std::vector<uint32_t> changed_;
  mutable std::once_flag encoded_;
  mutable std::string whole_;
};

struct MapReply {
  PartitionMap map;
  std::vector<uint16_t> places;  // Of its partitions. Empty if it has them all.
  LH_FIELDS(m.map, m.places)

  bool decode(std::string_view body) { return wire::decode(body, *this) && map.epoch != 0; }
};

// A client's partitions. A copy shares them, so that following the map costs what its changes do.
class HeldPartitions {
 public:
  // Moves the reply's partitions here. It must have been asked for with the epoch of those that are
  // held. False if the result is malformed, and so must not be used.
  bool take(MapReply& reply);
  const Partition& operator[](PartitionId id) const { return *current_[id]; }
  uint32_t size() const { return current_.size(); }

 private:
  void replace_all(std::vector<Partition> partitions);

  std::vector<const Partition*> current_;
  std::vector<std::shared_ptr<const std::vector<Partition>>> batches_;
  size_t outdated_ = 0;  // Partitions in those, counting each batch as one more.
  size_t members_ = 0;
};

}  // namespace leasehold::wire
