#include "wire/map_changes.h"

namespace leasehold::wire {

// A node may skip epochs, and so miss a change that was undone. But only the editor's notes are
// ever undone within a term, and clients do not read those.
PublishedMap::PublishedMap(const PartitionMap& map, const PublishedMap* previous)
    : outline_(map),
      partitions_(std::exchange(outline_.partitions, {})),
      changed_(partitions_.size(), map.epoch),
      whole_(encode(MapReply{map})) {
  if (previous == nullptr || previous->outline_.cluster != map.cluster) return;
  for (size_t id = 0; id < partitions_.size(); ++id) {
    if (partitions_[id] == previous->partitions_[id]) changed_[id] = previous->changed_[id];
  }
}

std::string PublishedMap::since(uint32_t epoch) const {
  std::vector<uint16_t> places;
  for (size_t id = 0; id < changed_.size(); ++id) {
    if (changed_[id] > epoch) places.push_back(id);
  }
  if (places.size() > changed_.size() / 2) return whole_;
  PartitionMap changes = outline_;
  for (const uint16_t id : places) changes.partitions.push_back(partitions_[id]);
  return encode(changes) + encode(places);
}

bool MapReply::complete(const PartitionMap* held) {
  if (map.partitions.size() != kPartitions) {
    if (held == nullptr || places.size() != map.partitions.size()) return false;
    std::vector<Partition> changes = std::exchange(map.partitions, held->partitions);
    for (size_t i = 0; i < changes.size(); ++i) {
      if (places[i] >= map.partitions.size()) return false;
      map.partitions[places[i]] = std::move(changes[i]);
    }
  }
  return well_formed(map);
}

}  // namespace leasehold::wire
