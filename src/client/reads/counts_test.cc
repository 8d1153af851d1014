#include "client/reads/counts.h"

#include <gtest/gtest.h>

#include "rpc/endpoint.h"

namespace leasehold::client {
namespace {

using wire::Status;

class CountsTest : public testing::Test {
 protected:
  wire::Count attempt(const rpc::Endpoint& node) {
    frame_.clear();
    counts_.emit(ticket_, node, 1, frame_);
    wire::Count count;
    EXPECT_TRUE(wire::decode(std::string_view(frame_).substr(sizeof(wire::Header)), count));
    return count;
  }
  void answer(Status status, Version version = 0) {
    counts_.on_reply(ticket_, status, wire::encode(wire::Outcome{version}));
  }
  void make_it_a_spent_lease() {
    ticket_ =
        counts_.add(granter_, {Time(1s), Time(9s)}, 8, {.floor = 1, .id = 10, .verified = false});
  }

  const wire::Credentials credentials_{};
  rpc::Endpoint granter_{"127.0.0.1:1", 1, credentials_, Transport::kTcp};
  rpc::Endpoint successor_{"127.0.0.1:2", 2, credentials_, Transport::kTcp};
  Counts counts_;
  Counts::Ticket ticket_ =
      counts_.add(granter_, {Time(1s), Time(9s)}, 7, {.key = "key", .floor = 1, .id = 9});
  std::string frame_;
};

TEST_F(CountsTest, OneStaysUntilItIsAcknowledged) {
  EXPECT_TRUE(counts_.take_overdue().empty());
  for (const Status status : {Status::kBusy, Status::kUnsure, Status::kUnknown}) {
    attempt(granter_);
    answer(status);
    counts_.put_back({ticket_});
    EXPECT_EQ(counts_.take_overdue().size(), 1U);
    EXPECT_TRUE(counts_.take_overdue().empty());
  }
  EXPECT_TRUE(counts_.has_any_for(7));
  answer(Status::kOk);
  EXPECT_TRUE(counts_.empty());
}

TEST_F(CountsTest, AnOutageExcusesOnlyOlderLeasesThatHaveExpiredAndOnlyWhileItLasts) {
  const Counts::Ticket older = counts_.add(granter_, {Time(2s), Time(9s)}, 8, {.key = "older"});
  EXPECT_FALSE(counts_.expired_in_outage({older}, Time(9s)));
  counts_.note_outage({ticket_}, Time(3s));
  const Counts::Ticket newer = counts_.add(granter_, {Time(4s), Time(9s)}, 9, {.key = "newer"});
  EXPECT_FALSE(counts_.expired_in_outage({older}, Time(8s)));
  EXPECT_TRUE(counts_.expired_in_outage({older}, Time(9s)));
  EXPECT_FALSE(counts_.expired_in_outage({older, newer}, Time(9s)));
  answer(Status::kOk);
  EXPECT_FALSE(counts_.expired_in_outage({older}, Time(9s)));
}

TEST_F(CountsTest, AReadTakesANewFloorThoughAnAttemptWasLostAndSaysWhenItHasHeard) {
  ticket_ =
      counts_.add(granter_, {Time(1s), Time(9s)}, 8, {.key = "read", .floor = 1, .id = 10}, true);
  attempt(granter_);
  attempt(successor_);
  answer(Status::kStale, 2);
  const wire::Count next = attempt(successor_);
  EXPECT_EQ(next.floor, 2U);
  EXPECT_FALSE(next.resent || next.heard);
  answer(Status::kOk);
  EXPECT_TRUE(attempt(successor_).heard);
  answer(Status::kOk);
  EXPECT_FALSE(counts_.has_any_for(8));
}

TEST_F(CountsTest, ItsFloorRisesOnlyIfNoAttemptCanHaveBeenTaken) {
  make_it_a_spent_lease();
  attempt(granter_);
  answer(Status::kStale, 2);
  attempt(granter_);
  attempt(granter_);
  answer(Status::kStale, 3);
  EXPECT_EQ(attempt(granter_).floor, 2U);
}

TEST_F(CountsTest, AttemptsThatOverlapWaitForEachOthersRefusals) {
  make_it_a_spent_lease();
  attempt(granter_);
  EXPECT_FALSE(attempt(successor_).resent);
  answer(Status::kWrongNode);
  answer(Status::kStale, 2);
  const wire::Count next = attempt(successor_);
  EXPECT_FALSE(next.resent);
  EXPECT_EQ(next.floor, 2U);
}

TEST_F(CountsTest, AnAttemptThatIsNeverAnsweredIsOwnedUpTo) {
  make_it_a_spent_lease();
  attempt(granter_);
  const Time deadline = boot_time() + 30s;
  while (!attempt(successor_).resent) {
    ASSERT_LT(boot_time(), deadline);
    answer(Status::kStale, 2);
  }
  EXPECT_EQ(attempt(successor_).floor, 1U);
}

TEST_F(CountsTest, AGranterThatIsPassedOverGetsARelease) {
  attempt(granter_);
  EXPECT_TRUE(granter_.releases.empty());
  attempt(successor_);
  EXPECT_TRUE(granter_.releases.has_unsent());
}

}  // namespace
}  // namespace leasehold::client
