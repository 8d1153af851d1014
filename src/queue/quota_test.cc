#include "queue/quota.h"

#include <gtest/gtest.h>

namespace leasehold::queue {
namespace {

using wire::Status;

struct AskingWriter final : cluster::Outlet {
  void reply(uint32_t /*id*/, wire::Response response) override {
    wire::Admitted admitted;
    status = response.status;
    outdated = response.body && wire::decode(*response.body, admitted) && admitted.outdated;
  }
  bool closed() const override { return false; }

  std::optional<Status> status;
  bool outdated = false;
};

// One node, whose items have three parts.
class PartsUnderALimit : public testing::Test {
 protected:
  static constexpr uint64_t kLimit = 300;

  std::shared_ptr<AskingWriter> ask(uint64_t item, const std::string& name, uint64_t size,
                                    Duration wait = 0s) {
    auto writer = std::make_shared<AskingWriter>();
    quota_.ask({.id = ++admissions_,
                .wait = wait,
                .item = {0, item},
                .others = wire::Admit::Others::kWithinTheirShares,
                .wanted = 3,
                .parts = {{name, size}},
                .borrowed = share_},
               {writer}, now_);
    return writer;
  }

  bool put(uint64_t item, const std::string& name, uint64_t size) {
    if (ask(item, name, size)->status != Status::kOk) return false;
    const AssemblyId id{0, item};
    assemblies_.add(id, true, {"q", "item", name, 3}, {name, ++version_, 3, wire::kNoStep}, size);
    stored_[item].emplace_back(name, version_, size);
    quota_.follow(id);
    if (assemblies_.find(id)->complete()) {
      backlog_.add({0, item}, {.parts = 3, .custody = Custody::kOpen});
      backlog_.admit_arrivals(now_);
    }
    quota_.end(admissions_, now_);
    return true;
  }

  void take() { backlog_.pick({.claim = ++version_, .max_deliveries = 9}, 9, now_, 1h); }

  void free(uint64_t item) {
    backlog_.remove({0, item});
    for (const auto& [name, version, size] : stored_[item])
      assemblies_.remove({0, item}, name, version, size);
    quota_.follow({0, item});
    quota_.serve(now_);
  }

  // Items 1 to 9 are begun. The first then has nearly all of the limit set aside, and the second
  // has the overdraft.
  void crowd() {
    for (uint64_t item = 1; item <= 9; ++item) ASSERT_TRUE(put(item, "prompt", 1));
    ASSERT_TRUE(put(1, "a", 135));
    ASSERT_TRUE(put(2, "a", 135));
    ASSERT_FALSE(put(3, "a", 135));
  }

  Backlog backlog_;
  Assemblies assemblies_;
  Reservations reservations_;
  Quota quota_{backlog_, assemblies_, reservations_};
  wire::Share share_{kLimit, kLimit, kLimit};
  std::map<uint64_t, std::vector<std::tuple<std::string, Version, uint64_t>>> stored_;
  uint64_t admissions_ = 0;
  Version version_ = 100;
  Time now_{1h};
};

TEST_F(PartsUnderALimit, PartsNoLargerThanTheFirstNeverWait) {
  ASSERT_TRUE(put(1, "a", 50) && put(2, "a", 50));
  EXPECT_FALSE(put(3, "a", 50));
  share_ = {};
  for (const char* name : {"b", "c"}) EXPECT_TRUE(put(1, name, 50) && put(2, name, 50));
  EXPECT_EQ(quota_.used(), kLimit);
}

TEST_F(PartsUnderALimit, APartThatIsRepeatedOrOnItsWayCountsOnce) {
  ASSERT_TRUE(put(1, "a", 100));
  for (const char* name : {"a", "b", "b", "c", "c"})
    EXPECT_EQ(ask(1, name, 100)->status, Status::kOk);
  EXPECT_EQ(quota_.used(), kLimit);
}

TEST_F(PartsUnderALimit, ALargeFirstPartGivesBackRoomAsSmallOnesCome) {
  ASSERT_TRUE(put(1, "a", 100) && put(1, "b", 0));
  EXPECT_EQ(quota_.used(), 200U);
  ASSERT_TRUE(put(1, "c", 0));
  EXPECT_EQ(quota_.used(), 100U);
}

TEST_F(PartsUnderALimit, OneItemGoesOverUntilItIsDoneAndTheOldestWaiterIsNext) {
  crowd();
  const auto younger = ask(5, "a", 135, 1h);
  const auto older = ask(4, "a", 135, 1h);
  ASSERT_TRUE(put(2, "b", 135) && put(1, "b", 135));
  quota_.expire(now_ += 10min);
  EXPECT_FALSE(older->status);
  free(2);
  EXPECT_EQ(older->status, Status::kOk);
  EXPECT_FALSE(younger->status);
}

TEST_F(PartsUnderALimit, ATakerThatNeedsABatchGetsAsManyAsTheLimitHolds) {
  crowd();
  for (const uint64_t item : {2, 3}) {
    ASSERT_TRUE(item == 2 || put(item, "a", 135));
    ASSERT_TRUE(put(item, "b", 135));
    EXPECT_FALSE(put(item + 1, "a", 135));
    take();
  }
  EXPECT_FALSE(put(4, "a", 135));
}

TEST_F(PartsUnderALimit, TheOverdraftLeavesAQuietItemEverMoreSlowly) {
  crowd();
  Duration patience = Overdraft::kFirstPatience;
  for (uint64_t item = 3; item <= 9; ++item, patience *= 2) {
    now_ += patience - 1ms;
    EXPECT_FALSE(put(item, "a", 135));
    now_ += 1ms;
    EXPECT_TRUE(put(item, "a", 135));
    EXPECT_FALSE(put(item - 1, "b", 135));
  }
}

TEST_F(PartsUnderALimit, AWriterThatDiesInItsPutLosesTheOverdraft) {
  crowd();
  ASSERT_EQ(ask(2, "b", 135)->status, Status::kOk);
  const auto next = ask(3, "a", 135, 1h);
  quota_.expire(now_ += 5s);
  EXPECT_FALSE(next->status);
  for (int i = 0; i < 2; ++i) quota_.expire(now_ += 5s);
  EXPECT_EQ(next->status, Status::kOk);
}

TEST_F(PartsUnderALimit, RoomThatOtherNodesMayBeTakingTooIsAskedForAgain) {
  share_.sure = 100;
  ASSERT_TRUE(put(1, "a", 40));
  EXPECT_TRUE(ask(2, "a", 40)->outdated);
  EXPECT_EQ(quota_.used(), 120U);
}

}  // namespace
}  // namespace leasehold::queue
