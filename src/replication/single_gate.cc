#include "replication/single_gate.h"

#include "base/single_keys.h"

namespace leasehold::replication {

void SingleGate::adopt(const PartitionMap& map) {
  const std::vector<PrefixHash>& hashes = map.single_prefixes.hashes;
  const Lock lock(mutex_);
  known_.insert(hashes.begin(), hashes.end());
  for (const PrefixHash hash : known_) {
    if (is_listed(hash) != std::ranges::binary_search(hashes, hash))
      listed_[hash / 64] ^= uint64_t{1} << hash % 64;
  }
  admits_all_ = map.has_singles() && hashes.empty();
}

bool SingleGate::admits(std::string_view key) const {
  return admits_all_ || is_listed(prefix_hash_of(key));
}

// The nodes' own records in a single partition, such as marks, are under no prefix.
void SingleGate::note_request(std::string_view key) {
  if (!admits(key) && single_partition_of(key, group_of(key))) want(prefix_hash_of(key));
}

void SingleGate::want(PrefixHash hash) {
  const Lock lock(mutex_);
  if (known_.size() <= kMostSinglePrefixes) known_.insert(hash);
}

std::vector<PrefixHash> SingleGate::wanted() const {
  std::vector<PrefixHash> lacking;
  const Lock lock(mutex_);
  if (admits_all_) return lacking;
  std::ranges::copy_if(known_, std::back_inserter(lacking),
                       [this](PrefixHash hash) { return !is_listed(hash); });
  return lacking;
}

}  // namespace leasehold::replication
