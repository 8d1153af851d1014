#include "rpc/reply_buffer.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace leasehold::rpc
