#include "control/planner/succession.h"

#include <gtest/gtest.h>

#include "control/fake/fake_etcd.h"
#include "control/membership/pings.h"

namespace leasehold::control {
namespace {

// The first ping times out, and every later one is answered.
class SuccessionTest : public testing::Test, public Peers {
 protected:
  void tie(const Member& /*member*/, Callback<std::shared_ptr<Lifeline>> /*done*/) override {}
  void call(const Member& /*member*/, std::string /*json*/, Callback<std::string> done) override {
    if (pings_++ == 0) return done(fail(Errc::kUnavailable, "timed out"));
    done(pong_text(0, {}));
  }

  Result<> health_beside(NodeId id, uint64_t incarnation) {
    auto map = std::make_shared<PartitionMap>();
    map->members.push_back(context_.self);
    map->members[0].id = id;
    map->members[0].incarnation = incarnation;
    context_.map = std::move(map);
    Succession succession(context_);
    for (Duration spent{0}; spent < 1s; spent += kTick) {
      LH_TRY(succession.tick());
      clock_.advance(kTick);
    }
    return {};
  }

  static Member self() {
    Member member{.id = 1, .address = "here"};
    member.incarnation = 7;
    return member;
  }

  int pings_ = 0;
  ManualClock clock_;
  FakeEtcd server_{clock_};
  FakeLink etcd_{server_, {}};
  Context context_{self(), 2, "default", Keys("default"), etcd_, *this, ForwardTime(clock_), {}};
};

TEST_F(SuccessionTest, ACandidateThatOnceMissesItselfIsNotItsOwnRival) {
  EXPECT_TRUE(health_beside(1, 0).ok());
  EXPECT_EQ(pings_, 2);
}

TEST_F(SuccessionTest, AnotherCandidateAtItsAddressIsARival) {
  EXPECT_FALSE(health_beside(2, 0).ok());
}

TEST_F(SuccessionTest, AnotherProcessOfItsIdAtItsAddressIsARival) {
  EXPECT_FALSE(health_beside(1, 8).ok());
}

}  // namespace
}  // namespace leasehold::control
