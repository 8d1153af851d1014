#include <gtest/gtest.h>

#include "../../tests/support/released_segment.h"
#include "segment/segment.h"
#include "store/test_kills.h"
#include "store/test_store.h"

namespace leasehold::store {
namespace {

class Migration : public testing::Test {
 protected:
  static uint32_t shard_for(std::string_view key) { return shard_of(Key(key).partition()); }

  support::Scratch scratch_;
  segment::Geometry geometry_ = segment::Geometry::for_memory(kMiB, 1);
  std::unique_ptr<segment::Segment> segment_ =
      *segment::Segment::open(support::unpack_released_segment(scratch_), geometry_);
};

TEST_F(Migration, KeepsEachState) {
  for (const auto& [key, state] : {std::pair{"staged", State::kStaged},
                                   {"plain", State::kLive},
                                   {"hidden", State::kHidden},
                                   {"buried", State::kBuried},
                                   {"tombstone", State::kTombstone}}) {
    Table table(*segment_, shard_for(key));
    ASSERT_TRUE(table.recover().ok()) << key;
    std::vector<State> found;
    for (uint32_t id = 0; id < table.slots_used(); ++id) {
      const Object object = table.at(id);
      if (object.state() != State::kFree && object.key() == key) found.push_back(object.state());
    }
    EXPECT_EQ(found, std::vector{state}) << key;
  }
}

TEST_F(Migration, DoesNotSealDamageThatTheOldCheckShows) {
  ++*segment_->at<char>(geometry_.heap_offset(shard_for("kept")));
  EXPECT_FALSE(Table(*segment_, shard_for("kept")).recover().ok());
}

TEST_F(Migration, ATableOfALaterFormatIsRefused) {
  segment_->at<NodeState>(segment::kStateOffset)->shards[0].table_format = 4;
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "format 4",
                      Table(*segment_, 0).recover().error().message);
}

TEST_F(Migration, KilledAtAnyInstructionEndsTheSameAtTheNextStart) {
  if (kSanitized) GTEST_SKIP() << "too many instructions";
  const uint32_t shard = shard_for("counted");
  segment::PrivateMemory whole(geometry_);
  Remains(*segment_, shard).copy_to(whole);
  ASSERT_TRUE(Table(whole, shard).recover().ok());
  const Remains expected(whole, shard);

  int kills = 0;
  kill_at_each_instruction(
      *segment_, shard, [&] { LH_CHECK(Table(*segment_, shard).recover().ok()); },
      [&](const Remains& remains) {
        segment::PrivateMemory next(geometry_);
        remains.copy_to(next);
        ASSERT_TRUE(Table(next, shard).recover().ok());
        ASSERT_TRUE(expected.same_as(next));
        ++kills;
      });
  EXPECT_GT(kills, 256);
}

TEST_F(Migration, KilledAtAnyInstructionGivesEachEntryItsKindOnce) {
  if (kSanitized) GTEST_SKIP() << "too many instructions";
  const auto old = *segment::Segment::open(scratch_.path("of-format-2"), geometry_);
  Table table(*old, 0);
  const Object item =
      table.create({.key = "q/~queue/{abcd}" + std::string(kItemDigits, '0')}, 0, {});
  item.set_state(State::kLive);
  item.slot().seal ^= seal_of(KeyKind::kItem);
  for (uint32_t id = 0; id < table.slots_used(); ++id) table.seal_copy(id) = 0;
  old->at<NodeState>(segment::kStateOffset)->shards[0].table_format = 2;

  int kills = 0;
  kill_at_each_instruction(
      *old, 0, [&] { LH_CHECK(Table(*old, 0).recover().ok()); },
      [&](const Remains& remains) {
        segment::PrivateMemory next(geometry_);
        remains.copy_to(next);
        Table recovered(next, 0);
        ASSERT_TRUE(recovered.recover().ok());
        ASSERT_FALSE(next.at<NodeState>(segment::kStateOffset)->is_damaged(0));
        ASSERT_EQ(recovered.at(item.id()).kind(), KeyKind::kItem);
        ++kills;
      });
  EXPECT_GT(kills, 256);
}

}  // namespace
}  // namespace leasehold::store
