#include "base/partition_tag.h"

#include <algorithm>

#include "base/single_keys.h"

namespace leasehold {
namespace {

PartitionTag tag_number(uint32_t number, char open, char close) {
  PartitionTag tag{open, 0, 0, 0, 0, close};
  for (size_t i = 1; i + 1 < kPartitionTagSize; ++i, number /= kKeyDigits.size())
    tag[i] = kKeyDigits[number % kKeyDigits.size()];
  return tag;
}

[[maybe_unused]] const PartitionTag& kTagsFoundAtLoad = group_tag_of(0);  // See base/forks.h.

}  // namespace

const PartitionTag& group_tag_of(PartitionId partition) {
  static const auto tags = [] {
    std::array<PartitionTag, kAllPartitions> found{};
    for (PartitionId id = kPartitions; id < kAllPartitions; ++id) found[id] = single_tag_of(id);
    for (uint32_t number = 0, left = kPartitions; left > 0; ++number) {
      const PartitionTag tag = tag_number(number, '{', '}');
      PartitionTag& first =
          found[partition_of(hash_key({tag.data(), tag.size()}), Hashing::kByGroup)];
      if (first[0] != 0) continue;
      first = tag;
      --left;
    }
    return found;
  }();
  return tags[partition];
}

// Where braces mean nothing, a tag is found by trial. It has none, so that the key stays where it
// is if the cluster turns groups on.
void tag_for_partition(std::string& key, size_t tag_at, PartitionId partition, Hashing hashing) {
  for (uint32_t number = 0;; ++number) {
    const bool by_group = hashing == Hashing::kByGroup || is_single(partition);
    const PartitionTag tag = by_group ? group_tag_of(partition) : tag_number(number, '(', ')');
    std::copy(tag.begin(), tag.end(), &key[tag_at]);
    if (by_group || partition_of(hash_key(key), hashing) == partition) return;
  }
}

}  // namespace leasehold
