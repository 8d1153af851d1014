// The head of a single partition that has gone on without its values.
#include "base/single_keys.h"
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class RemovalRecord : public OneNode {
 protected:
  static constexpr Term kLeftIn = 5;

  void adopt_single(leasehold::Partition partition) {
    key_ = Key("ordinary");  // map_with() has no place for a single partition.
    const std::shared_ptr<PartitionMap> map = map_with({});
    map->partitions.resize(kAllPartitions);
    partition.chain = {in_sync(0)};
    partition.single = true;
    term_ = partition.term;
    map->partitions[kPartitions] = partition;
    adopt_map(map);
  }

  // Makes `key_` a new placed key.
  void name_key(Term born_in) {
    text_ = ("job/" + std::to_string(++keys_)).append(kSingleEndingSize, '-');
    end_in_single_partition(text_, kPartitions, {1, born_in});
    key_ = Key(text_);
  }

  std::optional<Status> remove() { return write({.kind = Kind::kRemove, .id = ++keys_})->status; }

  std::string text_;
};

TEST_F(RemovalRecord, HasOnlyTheKeysThatAnAbsentCopyMayHave) {
  adopt_single({.term = kLeftIn, .absent = {{1, 1, kLeftIn}}});
  for (const Term born_in : {kLeftIn - 1, kLeftIn}) {
    name_key(born_in);
    ASSERT_EQ(write({.id = ++keys_})->status, Status::kOk);
    ASSERT_EQ(remove(), Status::kOk);
    EXPECT_EQ(static_cast<bool>(entry()), born_in < kLeftIn);
  }
}

TEST_F(RemovalRecord, IsReportedOnceItIsFullAndThenGoesWithTheAbsentCopy) {
  adopt_single({.term = kLeftIn, .absent = {{1, 1, kLeftIn}}});
  int removes = 0;
  for (; engine_.report().no_room.empty(); ++removes) {
    ASSERT_LE(removes, 1024);
    name_key(1);
    ASSERT_EQ(remove(), Status::kAbsent);
    pass(20ms);
  }
  EXPECT_GT(removes, 500);  // On so small a node, its share of the table may end it first.
  adopt_single({.term = kLeftIn + 1, .lost_in = kLeftIn});
  EXPECT_TRUE(engine_.report().no_room.empty());
  const uint64_t slots = memory_.geometry().slots;
  EXPECT_LE(store::Guard(*store_).lock(store::shard_of(kPartitions)).tombstones(), slots / 16);
}

}  // namespace
}  // namespace leasehold::cluster
