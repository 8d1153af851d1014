#include "rpc/reply_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>

namespace leasehold::rpc {
namespace {

TEST(ReplyBuffer, NeverLendsWhatIsKeptAndBeginsAgainOnceNothingIs) {
  ReplyBuffer buffer;
  std::vector<std::pair<ReplyBuffer::Owner, Bytes>> kept;
  for (uint8_t i = 0; i < 100; ++i) {
    const MutableBytes room = buffer.lend();
    EXPECT_TRUE(buffer.lend().empty());
    std::memset(room.data(), i, room.size());
    const Bytes value = room.subspan(i, 100 * kKiB);
    kept.emplace_back(buffer.keep(value), value);
    EXPECT_FALSE(buffer.keep(as_bytes("elsewhere")));
    buffer.give_back();
  }
  for (uint8_t i = 0; i < 100; ++i)
    EXPECT_EQ(std::ranges::count(kept[i].second, std::byte{i}), 100 * 1024);
  kept.clear();
  const MutableBytes front = buffer.lend();
  EXPECT_EQ(buffer.keep(front).get(), front.data());
}

TEST(ReplyBuffer, GivesABlockAgainOnlyOnceItsOwnersHaveGone) {
  ReplyBuffer buffer;
  ReplyBuffer::Owner first = buffer.take_block(100 * kKiB);
  const ReplyBuffer::Owner second = buffer.take_block(100 * kKiB);
  EXPECT_NE(first, second);
  const std::byte* const was_first = std::exchange(first, nullptr).get();
  EXPECT_NE(buffer.take_block(kMiB).get(), was_first);
  EXPECT_EQ(buffer.take_block(90 * kKiB).get(), was_first);
}

}  // namespace
}  // namespace leasehold::rpc
