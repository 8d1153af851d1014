// A map goes to a client as the changes since the one that the client has. A failover makes dozens
// of maps, and thousands of clients want each, just when the cluster has least to spare.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/mutex.h"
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
  std::string encode_since(uint32_t epoch) const;

  std::shared_ptr<const PartitionMap> map_;
  std::vector<uint32_t> changed_;
  mutable std::once_flag encoded_;
  mutable std::string whole_;
  // A crowd of clients asks for the same few changes.
  mutable Mutex mutex_;
  mutable std::map<uint32_t, std::string> replies_ ABSL_GUARDED_BY(mutex_);  // By epoch.
};

// On the wire, partitions that are alike go once. Those of one replica set mostly are.
struct MapReply {
  PartitionMap map;
  std::vector<uint16_t> places;  // Of its partitions. Empty if it has them all.

  std::string encode() const;
  bool decode(std::string_view body);
  // Fills in the partitions that it lacks, from the map whose epoch it was asked for with. False if
  // the result is malformed, and so must not be used.
  bool complete(const PartitionMap& held);
};

}  // namespace leasehold::wire
