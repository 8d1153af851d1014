#include "fetch/transfer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/checksum.h"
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

TEST(Transfer, ThatIsConfinedEndsEachRequestWithTheStampOfItsLastObject) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  wire::Channel reader{Fd(ends[0])};
  wire::Channel node{Fd(ends[1])};
  wire::Grant grant{.size = wire::kMaxFetchExtents + 1, .stamp_offset = kMiB, .checksums = {0}};
  for (uint64_t i = 0; i < grant.size; ++i) grant.extents.push_back({i, 1});
  std::vector<std::byte> buffer(grant.size);
  Transfer transfer(true);
  transfer.add(grant, 0, buffer);
  wire::OutQueue out;
  ASSERT_EQ(transfer.advance(reader, out), true);

  std::string expected;
  wire::append_request(expected, 0, wire::Fetch{{{0, grant.size - 1}, {kMiB, 0}}, true});
  wire::append_request(expected, 0, wire::Fetch{{{grant.size - 1, 1}, {kMiB, 4}}});
  EXPECT_EQ(as_text(node.peek(buffer).value()), expected);
}

TEST(CarriedValue, IsCheckedByItsStampAndByEachChunkThatIsRead) {
  std::string value = std::string(kChunkSize, 'a') + std::string(kChunkSize, 'b') + "c";
  Chunker chunker;
  chunker.add(as_bytes(value));
  wire::Grant grant{.size = value.size(), .stamp = 7, .stamp_after = 7};
  grant.checksums.assign(chunker.checksums().begin(), chunker.checksums().end());
  const auto read = [&](uint64_t offset, uint64_t size) {
    std::string got(size, '\0');
    const Verdict verdict =
        read_carried(grant, as_bytes(value), offset, std::as_writable_bytes(std::span(got)));
    EXPECT_TRUE(verdict != Verdict::kGood || got == value.substr(offset, size));
    return verdict;
  };
  EXPECT_EQ(read(0, value.size()), Verdict::kGood);
  EXPECT_EQ(read(kChunkSize - 1, 2), Verdict::kGood);
  value[2 * kChunkSize - 1] = 'x';
  EXPECT_EQ(read(0, value.size()), Verdict::kDamaged);
  EXPECT_EQ(read(kChunkSize - 1, 2), Verdict::kDamaged);
  EXPECT_EQ(read(2 * kChunkSize, 1), Verdict::kGood);
  ++grant.stamp_after;
  EXPECT_EQ(read(0, 1), Verdict::kReused);
}

}  // namespace
}  // namespace leasehold::fetch
