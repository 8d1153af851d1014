#include "wire/map_changes.h"

namespace leasehold::wire {
namespace {

constexpr size_t kMostReplies = 64;

void code_reply(auto& coder, auto& map, auto& expected, auto& folded, auto& places) {
  coder(map.cluster, map.epoch, map.author, map.copies, map.lost_partitions, map.members,
        folded.kinds, map.hashing, map.single_prefixes.hashes, map.lost_singles, expected,
        folded.picks, places);
}

std::string encode_reply(const PartitionMap& map, const Partitions& partitions,
                         const std::vector<uint16_t>& places) {
  const Partitions::Folded folded = partitions.fold();
  std::vector<uint16_t> expected;
  for (size_t i = 0; i < map.members.size(); ++i) {
    if (map.members[i].expected) expected.push_back(i);
  }
  std::string body;
  Encoder encoder(body);
  code_reply(encoder, map, expected, folded, places);
  return body;
}

}  // namespace

// A node may skip epochs, and so miss a change that was undone. But only the editor's notes are
// ever undone within a term, and clients do not read those.
PublishedMap::PublishedMap(std::shared_ptr<const PartitionMap> map, const PublishedMap* previous)
    : map_(std::move(map)), changed_(map_->partitions.size(), map_->epoch) {
  if (previous == nullptr || previous->map_->cluster != map_->cluster) return;
  for (size_t id = 0; id < std::min(changed_.size(), previous->changed_.size()); ++id) {
    if (map_->partitions.agrees_at(id, previous->map_->partitions))
      changed_[id] = previous->changed_[id];
  }
}

std::string PublishedMap::since(uint32_t epoch) const {
  epoch = std::min(epoch, map_->epoch);
  const Lock lock(mutex_);
  if (const auto known = replies_.find(epoch); known != replies_.end()) return known->second;
  if (replies_.size() == kMostReplies) replies_.erase(replies_.begin());
  return replies_[epoch] = encode_since(epoch);
}

std::string PublishedMap::encode_since(uint32_t epoch) const {
  std::vector<uint16_t> places;
  for (size_t id = 0; id < changed_.size(); ++id) {
    if (changed_[id] > epoch) places.push_back(id);
  }
  // That includes a client whose map has no single partitions yet.
  if (places.size() >= changed_.size() / 2) {
    std::call_once(encoded_, [&] { whole_ = encode_reply(*map_, map_->partitions, {}); });
    return whole_;
  }
  Partitions changes;
  for (const uint16_t id : places) changes.push_back(map_->partitions[id]);
  return encode_reply(*map_, changes, places);
}

std::string MapReply::encode() const { return encode_reply(map, map.partitions, places); }

bool MapReply::decode(std::string_view body) {
  Partitions::Folded folded;
  Decoder decoder(body);
  std::vector<uint16_t> expected;
  code_reply(decoder, map, expected, folded, places);
  for (const uint16_t index : expected) {
    if (index >= map.members.size()) return false;
    map.members[index].expected = true;
  }
  const auto fits = [this](const Partition& each) { return well_formed(each, map.members.size()); };
  const auto is_a_kind = [&](uint16_t pick) { return pick < folded.kinds.size(); };
  if (!decoder.finished() || map.epoch == 0 || !std::ranges::all_of(folded.kinds, fits) ||
      std::max(folded.kinds.size(), folded.picks.size()) > kAllPartitions ||
      !std::ranges::all_of(folded.picks, is_a_kind) ||
      !std::ranges::is_sorted(map.single_prefixes.hashes))
    return false;
  for (size_t i = 0; i < folded.picks.size(); ++i)
    folded.kinds[folded.picks[i]].single = is_single(i < places.size() ? places[i] : i);
  map.partitions = Partitions::unfold(std::move(folded));
  return true;
}

bool MapReply::complete(const PartitionMap& held) {
  const size_t sent = map.partitions.size();
  if (places.empty() && (sent == kPartitions || sent == kAllPartitions)) return true;
  if (held.partitions.empty() || places.size() != sent ||
      !std::ranges::all_of(places, [&](uint16_t id) { return id < held.partition_count(); }))
    return false;
  map.partitions = held.partitions.with(std::exchange(places, {}), map.partitions);
  return map.members.size() >= held.members.size() || well_formed(map);
}

}  // namespace leasehold::wire
