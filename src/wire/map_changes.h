// A map goes to a client as the changes since the one that the client has. A failover makes dozens
// of maps, and thousands of clients want each, just when the cluster has least to spare.
#pragma once

#include "wire/partition_map.h"

namespace leasehold::wire {

// A node's newest map, and the epoch in which it saw each partition change.
class PublishedMap {
 public:
  PublishedMap(const PartitionMap& map, const PublishedMap* previous);
  // The body of a reply to a client that has the map of that epoch, or 0 for none.
  std::string since(uint32_t epoch) const;
  size_t members() const { return outline_.members.size(); }

 private:
  PartitionMap outline_;  // Without partitions.
  std::vector<Partition> partitions_;
  std::vector<uint32_t> changed_;
  std::string whole_;
};

struct MapReply {
  PartitionMap map;
  std::vector<uint16_t> places;  // Of its partitions. Empty if it has them all.
  LH_FIELDS(m.map, m.places)

  bool decode(std::string_view body) { return wire::decode(body, *this) && map.epoch != 0; }
  // Takes what it lacks from the map whose epoch was asked with. False if the result is malformed.
  bool complete(const PartitionMap* held);
};

}  // namespace leasehold::wire
