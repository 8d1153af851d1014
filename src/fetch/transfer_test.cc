#include "fetch/transfer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "wire/frame_reader.h"

namespace leasehold::fetch {
namespace {

// The node reuses its copies of a reply on that word, while the first reply may still be unread.
TEST(Transfer, SaysThatItHasCaughtUpOnlyInTheFirstOfItsRequests) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  wire::Channel reader{Fd(ends[0])};
  wire::Channel node{Fd(ends[1])};
  constexpr uint64_t kSize = 32;
  std::vector<std::byte> buffer(kSize);
  Transfer transfer;
  for (uint64_t i = 0; i <= wire::kMaxFetchExtents; ++i)
    transfer.add({.size = kSize, .extents = {{i * kSize, kSize}}, .checksums = {0}}, 0, buffer);
  wire::OutQueue out;
  ASSERT_EQ(transfer.advance(reader, out), true);

  std::vector<std::byte> scratch(kPageSize);
  wire::FrameReader frames(wire::kMaxRequest);
  std::vector<bool> words;
  for (Bytes rest = node.peek(scratch).value(); const auto frame = frames.next(rest);) {
    wire::Fetch fetch;
    ASSERT_TRUE(wire::decode(frame->body, fetch));
    words.push_back(fetch.caught_up);
  }
  EXPECT_EQ(words, (std::vector<bool>{true, false}));
}

}  // namespace
}  // namespace leasehold::fetch
