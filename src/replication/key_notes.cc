#include "replication/key_notes.h"

#include <algorithm>

namespace leasehold::replication {
namespace {

template <typename Table>
uint64_t bytes_of(const Table& table) {
  return table.empty() ? 0 : table.capacity() * (sizeof(typename Table::value_type) + 1);
}

}  // namespace

bool KeyNotes::add(PartitionId id, uint64_t hash) {
  auto& keys = keys_[id];
  bytes_ -= bytes_of(keys);
  const bool is_new = keys.insert(hash).second;
  bytes_ += bytes_of(keys);
  return is_new;
}

bool KeyNotes::add(PartitionId id, const wire::PrefixMark& prefix) {
  auto& prefixes = prefixes_[{prefix.size, prefix.term, prefix.keyed}];
  bytes_ -= bytes_of(prefixes);
  Partitions& partitions = prefixes[prefix.hash];
  bytes_ += bytes_of(prefixes);
  const bool is_new = !partitions[id / store::kShards];
  partitions.set(id / store::kShards);
  return is_new;
}

void KeyNotes::clear(PartitionId id) {
  if (const auto keys = keys_.extract(id)) bytes_ -= bytes_of(keys.mapped());
  for (auto& [hashing, prefixes] : prefixes_) {
    bytes_ -= bytes_of(prefixes);
    absl::erase_if(prefixes,
                   [&](auto& each) { return each.second.reset(id / store::kShards).none(); });
    if (prefixes.size() < prefixes.capacity() / 4) prefixes.rehash(0);
    bytes_ += bytes_of(prefixes);
  }
  std::erase_if(prefixes_, [](const auto& each) { return each.second.empty(); });
}

bool KeyNotes::has(PartitionId id, uint64_t hash) const {
  const auto keys = keys_.find(id);
  return keys != keys_.end() && keys->second.contains(hash);
}

bool KeyNotes::covers(PartitionId id, const Key& key) const {
  return has(id, hash_of(key)) || covers_all_under(id, key.text);
}

bool KeyNotes::covers_all_under(PartitionId id, std::string_view prefix) const {
  return std::ranges::any_of(prefixes_, [&](const auto& each) {
    const auto [size, term, keyed] = each.first;
    const auto found = each.second.find(wire::PrefixMark{0, size, term, keyed}.hash_for(prefix));
    return found != each.second.end() && found->second[id / store::kShards];
  });
}

}  // namespace leasehold::replication
