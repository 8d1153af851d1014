#include "rpc/releases.h"

#include <gtest/gtest.h>

#include "rpc/endpoint.h"

namespace leasehold::rpc {
namespace {

class ReleasesTest : public testing::Test {
 protected:
  void add(char name, Time now = 0s) {
    const wire::Release release{{name}};
    releases_.add({&release, 1}, now);
  }
  std::string send_on(uint64_t stream) {
    Releases::List due;
    mark_ = releases_.send_on(stream, due);
    std::string names;
    for (const wire::Release& release : due) names += release.token[0];
    return names;
  }

  Releases releases_;
  uint64_t mark_ = 0;
};

TEST_F(ReleasesTest, AreAllRememberedHoweverManyTheyAre) {
  constexpr size_t kMany = 1'100'000;
  for (size_t i = 0; i < kMany; ++i) add('a');
  EXPECT_EQ(send_on(1).size(), kMany);
  releases_.send_again(1);
  EXPECT_EQ(send_on(2).size(), kMany);
}

TEST_F(ReleasesTest, AreSentAgainUnlessALaterReplyHasConfirmedThem) {
  add('a');
  EXPECT_EQ(send_on(1), "a");
  const uint64_t request = mark_;
  add('b');
  EXPECT_EQ(send_on(1), "b");
  releases_.confirm(1, request);
  releases_.confirm(2, UINT64_MAX);
  EXPECT_FALSE(releases_.has_unsent());
  releases_.send_again(1);
  EXPECT_EQ(send_on(2), "b");
  releases_.confirm(2, mark_);
  EXPECT_TRUE(releases_.empty());
}

TEST_F(ReleasesTest, AreTakenBackOnlyIfTheyHaveNeverLeft) {
  add('a');
  send_on(1);
  releases_.send_again(1);
  add('b');
  EXPECT_FALSE(releases_.take_back({'a'}));
  EXPECT_TRUE(releases_.take_back({'b'}));
  EXPECT_EQ(send_on(2), "a");
}

TEST_F(ReleasesTest, AreForgottenWhenOld) {
  add('a', 1s);
  send_on(1);
  add('b', 2s);
  add('c', 3s);
  releases_.forget(3s);
  releases_.send_again(1);
  EXPECT_EQ(send_on(2), "c");
}

TEST(ReleasesOfAnEndpoint, AreKeptForAsLongAsTheirLeasesMayLast) {
  const wire::Credentials credentials;
  Endpoint node("127.0.0.1:1", 0, credentials, Transport::kTcp);
  node.note_ttl(10min);
  node.releases.add({{wire::Release{}}}, Time(1h));
  node.tidy(Time(1h + 10min));
  EXPECT_TRUE(node.releases.has_unsent());
  node.tidy(Time(1h + 12min));
  EXPECT_TRUE(node.releases.empty());
}

}  // namespace
}  // namespace leasehold::rpc
