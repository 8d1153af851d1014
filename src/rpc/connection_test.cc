#include "rpc/connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "rpc/endpoint.h"

namespace leasehold::rpc {
namespace {

constexpr Time kNow = 1h;

// One that is open, over a pair of sockets whose other end the test holds.
struct FarEnd {
  wire::Dialed dial() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    node = Fd(ends[1]);
    return {.socket = Fd(ends[0]), .welcome = {.incarnation = 1, .ticks = 1}};
  }
  void hear(std::string_view bytes) const {
    EXPECT_EQ(send(node.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  }

  Fd node;
};

struct Paired : FarEnd, Connection {
  Paired(Endpoint& endpoint, wire::Role role) : Connection(endpoint, role, dial(), kNow) {}

  template <typename Body>
  void deliver(wire::Header header, const Body& body) {
    std::string frame;
    wire::append_frame(frame, header, body);
    hear(frame);
    receive(kNow);
  }
};

struct Waiting : Flow {
  Waiting(Endpoint& endpoint, Signal& its) : Flow(endpoint) { signal = &its; }
  std::optional<bool> advance(Time /*now*/) override { return false; }
  bool finished() const override { return false; }
  bool sending() const override { return has_more; }
  void on_reply(uint32_t number, const wire::Frame& /*frame*/, Stream& /*from*/,
                Time /*now*/) override {
    replies.push_back(number);
  }

  bool has_more = false;
  std::vector<uint32_t> replies;
};

class Connections : public testing::Test {
 protected:
  wire::Credentials credentials_;
  Endpoint endpoint_{"node:1", 1, credentials_, Transport::kTcp};
  Signal signal_;
  Waiting flow_{endpoint_, signal_};
};

TEST_F(Connections, AFetchIsNotPolledAgainUntilItsCallHasLooked) {
  Paired connection(endpoint_, wire::Role::kFetch);
  const auto readable = [&] {
    pollfd entry = connection.interest();
    return poll(&entry, 1, 0) == 1;
  };
  connection.attach(flow_, kNow);
  flow_.ready = false;
  connection.hear("bytes");
  ASSERT_TRUE(readable());
  connection.on_polled(POLLIN, kNow);
  EXPECT_TRUE(signal_.raised);
  EXPECT_FALSE(readable());
  flow_.ready = false;
  EXPECT_TRUE(readable());
}

TEST_F(Connections, TheEndOfAFetchWakesOnlyTheNextWhichPassesItOnIfItGivesUp) {
  struct Finished final : Waiting {
    using Waiting::Waiting;
    bool finished() const override { return true; }
  } first(endpoint_, signal_);
  Paired connection(endpoint_, wire::Role::kFetch);
  connection.attach(first, kNow);
  std::vector<Waiting> line;
  line.reserve(3);
  while (line.size() < 3) {
    Waiting& flow = line.emplace_back(endpoint_, signal_);
    flow.has_more = true;
    flow.ready = false;
    connection.attach(flow, kNow);
  }
  first.moved_at = kNow + 5s;
  connection.detach(first, kNow + 5s);
  EXPECT_TRUE(line[0].ready);
  EXPECT_FALSE(line[1].ready);
  EXPECT_EQ(connection.moved_at(line[2]), kNow + 5s);
  connection.detach(line[0], kNow + 5s);
  EXPECT_TRUE(line[1].ready);
  EXPECT_FALSE(line[2].ready);
}

TEST_F(Connections, ALateGrantsReleaseDoesNotStayBehindAFullSocket) {
  Paired connection(endpoint_, wire::Role::kControl);
  flow_.effect = Effect::kLease;
  connection.attach(flow_, kNow);
  const uint32_t id = connection.submit(flow_, 0);
  connection.detach(flow_, kNow);
  connection.rest();
  while (send(connection.channel().fd(), "x", 1, MSG_DONTWAIT) == 1) {
  }
  std::string grant;
  wire::append_frame(grant, {.id = id}, wire::Grant{});
  connection.hear(grant);
  connection.tidy(kNow);
  EXPECT_TRUE(endpoint_.releases.has_unsent());
}

TEST_F(Connections, OneThatDiedWhileIdleDisplacesItsFlowAndBlamesNoNode) {
  Paired connection(endpoint_, wire::Role::kControl);
  connection.node = Fd();
  ASSERT_TRUE(connection.take_up(kNow + 1s));
  connection.attach(flow_, kNow + 1s);
  connection.on_probed(POLLIN, kNow + 1s);
  EXPECT_TRUE(flow_.displaced);
  EXPECT_FALSE(endpoint_.suspect(boot_time()));
}

class Twins : public Connections {
 protected:
  void SetUp() override {
    head_.attach(flow_, kNow);
    id_ = head_.submit(flow_, 7);
    twin_id_ = head_.add_twin(id_, tail_);
  }

  Endpoint other_{"node:2", 2, credentials_, Transport::kTcp};
  Paired head_{endpoint_, wire::Role::kControl};
  Paired tail_{other_, wire::Role::kControl};
  uint32_t id_ = 0;
  uint32_t twin_id_ = 0;
};

TEST_F(Twins, GiveOneReplyThoughBothNodesAnswer) {
  EXPECT_TRUE(tail_.in_use());
  tail_.deliver({.id = twin_id_}, wire::Outcome{});
  EXPECT_EQ(flow_.replies, std::vector{7U});
  head_.deliver({.id = id_}, wire::Outcome{});
  const uint32_t next = head_.submit(flow_, 8);
  const uint32_t its_twin = head_.add_twin(next, tail_);
  head_.deliver({.id = next}, wire::Outcome{});
  tail_.deliver({.id = its_twin}, wire::Outcome{});
  EXPECT_EQ(flow_.replies, (std::vector{7U, 8U}));
  EXPECT_TRUE(head_.open() && tail_.open());
  EXPECT_FALSE(tail_.in_use());
}

TEST_F(Twins, FailTheirFlowWhenTheOtherConnectionBreaksAndDoNotBlameTheHead) {
  tail_.node = Fd();
  tail_.receive(kNow);
  EXPECT_TRUE(flow_.failure);
  EXPECT_FALSE(endpoint_.suspect(boot_time()));
}

TEST_F(Twins, AreNotTakenForRefusedWhenTheHeadStops) {
  head_.deliver({.type = wire::Type::kStreamClosed}, wire::StreamClosed{.settled = true});
  EXPECT_TRUE(flow_.failure);
  EXPECT_TRUE(flow_.replies.empty());
  EXPECT_FALSE(tail_.in_use());
}

TEST_F(Twins, EndWithTheirFlow) {
  head_.detach(flow_, kNow);
  EXPECT_FALSE(tail_.in_use());
  tail_.deliver({.id = twin_id_}, wire::Outcome{});
  EXPECT_TRUE(flow_.replies.empty());
}

TEST_F(Twins, ThatAreInterruptedLeaveNothingAwaitedThatTheHeadWillNotAnswer) {
  flow_.failure = Error{Errc::kInterrupted, "interrupted"};
  head_.detach(flow_, kNow);
  tail_.deliver({.id = twin_id_}, wire::Outcome{});
  EXPECT_TRUE(head_.flush(kNow));
  EXPECT_EQ(head_.idle_for(kNow + 1s), 0s);
  head_.deliver({.id = id_ + 1}, wire::Outcome{});
  EXPECT_EQ(head_.idle_for(kNow + 1s), 1s);
  EXPECT_TRUE(head_.takes_twins(kNow + 1s));
}

TEST_F(Twins, AreAwaitedOnlyWhileTheirNodeAnswersPings) {
  head_.check_twins(flow_, kNow + 1s);
  tail_.deliver({.id = twin_id_ + 1}, wire::Outcome{});
  head_.check_twins(flow_, kNow + 3s);
  EXPECT_FALSE(flow_.failure);
  head_.check_twins(flow_, kNow + 3s + kTwinsPatience);
  EXPECT_TRUE(flow_.failure);
  EXPECT_FALSE(tail_.takes_twins(kNow + 3s + kTwinsPatience));
}

}  // namespace
}  // namespace leasehold::rpc
