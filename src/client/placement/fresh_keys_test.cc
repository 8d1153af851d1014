#include "client/placement/fresh_keys.h"

#include <absl/strings/ascii.h>
#include <gtest/gtest.h>

#include <set>

#include "base/key_kind.h"
#include "wire/item_key.h"

namespace leasehold::client {
namespace {

std::string fresh(FreshKeys& keys, std::string_view prefix, PartitionId partition = 0,
                  Hashing hashing = Hashing::kByGroup) {
  std::string key;
  keys.make(key, prefix, keys.take_numbers(1), partition, hashing);
  return key;
}

TEST(FreshKeys, ArePrintableAndFallInTheirPartition) {
  FreshKeys keys;
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const std::string key = fresh(keys, "job/", id);
    EXPECT_TRUE(key.starts_with("job/") && std::ranges::all_of(key, absl::ascii_isgraph)) << key;
    EXPECT_EQ(Key(key).partition(), id);
  }
}

TEST(FreshKeys, StayInTheirPartitionWhenAClusterTurnsGroupsOn) {
  FreshKeys keys;
  for (PartitionId id = 0; id < kPartitions; id += 97) {
    const uint64_t hash = hash_key(fresh(keys, "job/", id, Hashing::kWholeKey));
    EXPECT_EQ(partition_of(hash, Hashing::kWholeKey), id);
    EXPECT_FALSE(moved_by_grouping(hash));
  }
}

TEST(FreshKeys, DifferInEveryBitOfTheirNumberAndBetweenProcesses) {
  std::set<std::string> all;
  for (const FreshKeys& keys : std::array<FreshKeys, 100>()) {
    for (int bit = 0; bit < 64; ++bit) {
      std::string key;
      keys.make(key, "", uint64_t{1} << bit, 0, Hashing::kByGroup);
      EXPECT_TRUE(all.insert(key).second) << key;
    }
  }
}

TEST(FreshKeys, AreNoQueuesOwnWhateverTheirPrefix) {
  FreshKeys keys;
  for (size_t digits = 0; digits < 64; ++digits) {
    for (const Hashing hashing : {Hashing::kByGroup, Hashing::kWholeKey}) {
      const std::string key = fresh(keys, "q/~queue/" + std::string(digits, '0'), 0, hashing);
      EXPECT_EQ(kind_of(key), KeyKind::kValue) << key;
      EXPECT_FALSE(wire::PartKey::parse(key)) << key;
    }
  }
}

TEST(FreshKeys, AreToldFromNamedOnesByTheirForm) {
  for (FreshKeys& keys : std::array<FreshKeys, 50>()) {
    EXPECT_TRUE(FreshKeys::has_their_form(fresh(keys, "")));
    EXPECT_TRUE(FreshKeys::has_their_form(fresh(keys, "job", 7, Hashing::kWholeKey)));
  }
  for (const char* key :
       {"", "{0000}", "job7/rollouts/step-41/prompt/{0012}", "1234567890123456789012345678"})
    EXPECT_FALSE(FreshKeys::has_their_form(key)) << key;
}

TEST(FreshKeys, NeedAPrefixThatLeavesRoomAndChoosesNoPartition) {
  FreshKeys keys;
  const std::string longest(FreshKeys::kLongestPrefix, 'p');
  EXPECT_TRUE(FreshKeys::check_prefix(longest).ok());
  EXPECT_EQ(fresh(keys, longest).size(), kMaxKeySize);
  for (const std::string& prefix :
       std::vector<std::string>{longest + "p", "a{", "a}", "{a}/", "\xff"})
    EXPECT_FALSE(FreshKeys::check_prefix(prefix).ok()) << prefix;
}

}  // namespace
}  // namespace leasehold::client
