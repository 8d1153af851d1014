#include "base/single_keys.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace leasehold {
namespace {

std::string single_key(std::string prefix, PartitionId partition, uint32_t term = 77) {
  prefix.append(kSingleEndingSize, ' ');
  end_in_single_partition(prefix, partition, {5, term});
  return prefix;
}

TEST(SingleKeys, LieInTheirPartitionUnderEitherHashing) {
  for (PartitionId id = kPartitions; id < kAllPartitions; ++id) {
    const std::string key = single_key("job/name", id, id * 100);
    std::string item = "q/~queue/      rest";
    tag_for_partition(item, 9, id, Hashing::kWholeKey);
    for (const Hashing hashing : {Hashing::kByGroup, Hashing::kWholeKey}) {
      ASSERT_EQ(partition_of(hash_key(key), hashing), id);
      ASSERT_EQ(partition_of(hash_key(item), hashing), id);
      ASSERT_EQ(partition_of(hash_at(id, 5), hashing), id);
    }
    ASSERT_EQ(position_of(hash_key(key)), position_of(hash_bytes(key)));
    ASSERT_FALSE(may_predate(key, {5, id * 100U}));
    ASSERT_TRUE(may_predate(key, {5, id * 100U + 1}));
    ASSERT_TRUE(may_predate(key, {4, 1}) && may_predate(key, {6, 1}));
    ASSERT_FALSE(may_predate(item, {5, 1}));
  }
}

// Saves and segments hold such keys.
TEST(SingleKeys, KeepTheirForm) {
  EXPECT_EQ(single_key("job/a", kPartitions + 65), "job/a0005001dTpXqtArr{~11~}");
}

TEST(SingleKeys, NoneComesOfChangingOne) {
  const std::string key = single_key("job/name", kPartitions + 9);
  const std::string tag = key.substr(key.size() - kPartitionTagSize);
  std::vector<std::string> derived{key + "/reward", "x" + key, key.substr(1), tag, "job/" + tag};
  for (size_t at = 0; at < key.size(); ++at) derived.emplace_back(key)[at] ^= 1;
  for (const std::string& each : derived) EXPECT_LT(Key(each).partition(), kPartitions) << each;
}

// About one in a million has the bits that mark a single partition's hash.
TEST(SingleKeys, EveryOtherKeyStaysWhereEarlierReleasesPutIt) {
  const uint64_t by_group = hash_bytes("g") % kPartitions;
  for (int number = 0, marked = 0; marked < 2; ++number) {
    const std::string key = fmt::format("{{g}}{}", number);
    const uint64_t whole = hash_bytes(key);
    if ((whole & kSingleBits) != kSingleBits || ~(whole ^ by_group) % kPartitions != 0) continue;
    ++marked;
    EXPECT_EQ(partition_of(hash_key(key), Hashing::kByGroup), by_group);
    EXPECT_EQ(partition_of(hash_key(key), Hashing::kWholeKey), whole % kPartitions);
  }
}

}  // namespace
}  // namespace leasehold
