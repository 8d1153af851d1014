#include "rpc/reply_reader.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <random>

namespace leasehold::rpc {
namespace {

TEST(ReplyReader, GivesEachFrameWholeHoweverTheStreamIsCutAndKeepsThoseWithBlocks) {
  std::mt19937 random(1);
  std::vector<std::string> bodies;
  std::string stream;
  for (uint32_t id = 0; id < 300; ++id) {
    std::string& body = bodies.emplace_back(random() % (1U << random() % 18), '\0');
    std::ranges::generate(body, [&] { return static_cast<char>(random()); });
    wire::Encoder{stream}(wire::Header{.size = static_cast<uint32_t>(body.size()), .id = id});
    stream += body;
  }
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  Fd node(ends[0]);
  wire::Channel channel{Fd(ends[1])};
  ReplyBuffer buffer;
  ReplyReader reader;
  uint32_t taken = 0;
  std::vector<std::pair<ReplyBuffer::Owner, wire::Frame>> kept;
  const auto take = [&](const wire::Frame& frame) {
    if (reader.block()) kept.emplace_back(reader.block(), frame);
    return frame.header.id == taken && frame.body == bodies[taken++];
  };
  for (std::string_view rest = stream; !rest.empty();) {
    const std::string_view part = rest.substr(0, 1 + random() % (1U << random() % 16));
    rest.remove_prefix(send(node.get(), part.data(), part.size(), 0));
    ASSERT_EQ(reader.receive(channel, &buffer, take), ReplyReader::Outcome::kMoved);
    ASSERT_EQ(reader.receive(channel, &buffer, take), ReplyReader::Outcome::kNothingCame);
  }
  EXPECT_EQ(taken, bodies.size());
  EXPECT_FALSE(reader.within_frame());
  EXPECT_GT(kept.size(), 20U);
  for (const auto& [owner, frame] : kept) EXPECT_TRUE(frame.body == bodies[frame.header.id]);
  node = {};
  EXPECT_EQ(reader.receive(channel, &buffer, take), ReplyReader::Outcome::kEnded);
}

}  // namespace
}  // namespace leasehold::rpc
