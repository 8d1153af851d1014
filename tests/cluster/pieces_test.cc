// A large value goes down the chain while it arrives. The test is its writer, and stops half way.
#include "cluster.h"
#include "support/raw.h"
#include "wire/map_changes.h"

namespace leasehold::support {
namespace {

constexpr uint64_t kSize = 12 * kMiB + 321;
constexpr uint64_t kId = 77;

class Pieces : public ClusterTest {
 protected:
  void SetUp() override {
    proxies_.resize(3);
    start(3, {"--memory", "64MiB", "--copies", "3", "--stall-timeout", "1h"});
    key_ = key_on({0, 1, 2});
    put(key_, "old");
    for (const auto& node : nodes_) writer_.emplace_back(node->address(), wire::Role::kControl);
    wire::MapReply reply;
    ASSERT_TRUE(reply.decode(writer_[0].call(wire::MapRequest{}).body));
    const PartitionMap& map = reply.map;
    const Partition& partition = map.partitions[partition_of(hash_key(key_))];
    term_ = partition.term;
    for (const Copy& copy : partition.chain) {
      const auto proxy = std::find_if(proxies_.begin(), proxies_.end(), [&](const Proxy& each) {
        return each.address() == map.members[copy.member].address;
      });
      chain_.push_back(proxy - proxies_.begin());
    }
  }

  void send_first_half(size_t copies_with_room = 3) {
    wire::Outcome at_head;
    for (size_t copy = copies_with_room; copy-- > 0;)
      ASSERT_TRUE(
          wire::decode(writer_[chain_[copy]].call(wire::Reserve{kId, kSize}).body, at_head));
    head().send(Raw::frame(wire::Put{.term = term_,
                                     .id = kId,
                                     .floor = first_version(term_) + at_head.ticks,
                                     .key = key_,
                                     .size = kSize}));
    head().send(Raw::payload(value_).substr(0, kSize / 2));
    ASSERT_TRUE(eventually([&] { return bytes_to(copies_with_room - 1) > kSize / 4; }));
  }

  wire::Status send_the_rest(const std::string& value) {
    head().send(Raw::payload(value).substr(kSize / 2));
    return head().reply().value().header.status;
  }

  void expect_everywhere(const std::string& value) {
    for (const auto& node : nodes_) {
      const wire::Grant grant = Raw(node->address(), wire::Role::kControl).lookup(key_);
      EXPECT_TRUE(Raw(node->address(), wire::Role::kFetch).fetch(grant) == value);
    }
  }

  const Raw& head() const { return writer_[chain_[0]]; }
  uint64_t bytes_to(size_t copy) const { return proxies_[chain_[copy]].bytes_to_node; }

  const std::string value_ = test_value(1, kSize);
  std::string key_;
  Term term_ = 0;
  std::vector<size_t> chain_;
  std::deque<Raw> writer_;
};

TEST_F(Pieces, ReachTheLastCopyEarlyAreSentOnceAndChangeNothingUntilThePutEnds) {
  send_first_half();
  expect_everywhere("old");
  EXPECT_EQ(send_the_rest(value_), wire::Status::kOk);
  expect_everywhere(value_);
  EXPECT_LT(bytes_to(1) + bytes_to(2), 2 * kSize + kMiB);
  EXPECT_EQ(total("writing_bytes"), 0U);
}

TEST_F(Pieces, ThatACopyHasNoRoomForAreFollowedByTheWholeValue) {
  send_first_half(2);
  EXPECT_EQ(send_the_rest(value_), wire::Status::kOk);
  expect_everywhere(value_);
}

TEST_F(Pieces, ThatAreLostWithTheirLinkAreFollowedByTheWholeValue) {
  send_first_half();
  proxies_[chain_[1]].lose_request = true;
  EXPECT_EQ(send_the_rest(value_), wire::Status::kOk);
  expect_everywhere(value_);
  EXPECT_TRUE(eventually([&] { return total("writing_bytes") == 0; }));
}

TEST_F(Pieces, OfAValueThatFailsItsDigestAreStoredNowhere) {
  send_first_half();
  EXPECT_EQ(send_the_rest(test_value(2, kSize)), wire::Status::kInvalid);
  expect_everywhere("old");
}

TEST_F(Pieces, OfAWriterThatIsGoneLeaveNoRoomTaken) {
  send_first_half();
  writer_.clear();
  EXPECT_TRUE(eventually([&] { return total("writing_bytes") == 0; }));
  expect_everywhere("old");
}

}  // namespace
}  // namespace leasehold::support
