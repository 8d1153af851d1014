#include "wire/map_changes.h"

namespace leasehold::wire {

// A node may skip epochs, and so miss a change that was undone. But only the editor's notes are
// ever undone within a term, and clients do not read those.
PublishedMap::PublishedMap(std::shared_ptr<const PartitionMap> map, const PublishedMap* previous)
    : map_(std::move(map)), changed_(map_->partitions.size(), map_->epoch) {
  if (previous == nullptr || previous->map_->cluster != map_->cluster) return;
  for (size_t id = 0; id < std::min(changed_.size(), previous->changed_.size()); ++id) {
    if (map_->partitions[id] == previous->map_->partitions[id])
      changed_[id] = previous->changed_[id];
  }
}

std::string PublishedMap::since(uint32_t epoch) const {
  const PartitionMap& map = *map_;
  MapReply reply{{map.cluster,
                  map.epoch,
                  map.author,
                  map.copies,
                  map.lost_partitions,
                  map.members,
                  {},
                  map.hashing}};
  for (size_t id = 0; id < changed_.size(); ++id) {
    if (changed_[id] > epoch) reply.places.push_back(id);
  }
  // That includes a client whose map has no single partitions yet.
  if (reply.places.size() >= changed_.size() / 2) {
    std::call_once(encoded_, [&] { whole_ = encode(MapReply{map}); });
    return whole_;
  }
  for (const uint16_t id : reply.places) reply.map.partitions.push_back(map.partitions[id]);
  return encode(reply);
}

bool HeldPartitions::take(MapReply& reply) {
  const size_t members = reply.map.members.size();
  const auto fits = [members](const Partition& each) { return well_formed(each, members); };
  std::vector<Partition> taken = std::exchange(reply.map.partitions, {});
  if (!std::ranges::all_of(taken, fits)) return false;
  const bool members_left = members < std::exchange(members_, members);
  if (reply.places.empty() && (taken.size() == kPartitions || taken.size() == kAllPartitions)) {
    replace_all(std::move(taken));
    return true;
  }
  if (current_.empty() || reply.places.size() != taken.size()) return false;
  for (size_t i = 0; i < taken.size(); ++i) {
    if (reply.places[i] >= size()) return false;
    taken[i].single = is_single(reply.places[i]);
  }
  const std::vector<Partition>& batch =
      *batches_.emplace_back(std::make_shared<const std::vector<Partition>>(std::move(taken)));
  for (size_t i = 0; i < batch.size(); ++i) {
    current_[reply.places[i]] = &batch[i];
  }
  outdated_ += batch.size() + 1;
  if (outdated_ < size() && !members_left) return true;
  std::vector<Partition> all;
  all.reserve(size());
  for (const Partition* partition : current_) all.push_back(*partition);
  replace_all(std::move(all));
  return std::ranges::all_of(*batches_[0], fits);
}

void HeldPartitions::replace_all(std::vector<Partition> partitions) {
  for (size_t id = kPartitions; id < partitions.size(); ++id) partitions[id].single = true;
  batches_ = {std::make_shared<const std::vector<Partition>>(std::move(partitions))};
  outdated_ = 0;
  current_.clear();
  for (const Partition& partition : *batches_[0]) current_.push_back(&partition);
}

}  // namespace leasehold::wire
