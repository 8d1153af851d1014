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
  void on_reply(uint32_t number, const wire::Frame& /*frame*/, Time /*now*/) override {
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

TEST_F(Connections, GatherALongReplyOnlyBrieflySinceItLastMoved) {
  Paired connection(endpoint_, wire::Role::kControl);
  std::string front;
  wire::Encoder{front}(wire::Header{.size = 100'000, .id = 1});
  connection.hear(front);
  connection.receive(kNow);
  EXPECT_LT(connection.gather_until(kNow), kNow + 10ms);
  EXPECT_EQ(connection.gather_until(kNow + 10ms), kNever);
  EXPECT_FALSE(connection.channel().is_gathering());
  connection.hear("more");
  connection.receive(kNow + 20ms);
  EXPECT_TRUE(connection.channel().is_gathering());
  connection.hear(std::string(50'000, 'x'));
  connection.receive(kNow + 21ms);
  EXPECT_FALSE(connection.channel().is_gathering());
}

TEST_F(Connections, RepliesThatHaveComeAreHeardThoughAHandlersSendFails) {
  struct Releasing : Waiting {
    using Waiting::Waiting;
    void on_reply(uint32_t number, const wire::Frame& frame, Time now) override {
      Waiting::on_reply(number, frame, now);
      wire::append_request(stream->out.text(), 0, wire::Release{});
      stream->connection.flush(now);
    }
  } flow(endpoint_, signal_);
  Paired connection(endpoint_, wire::Role::kControl);
  connection.attach(flow, kNow);
  std::string replies;
  for (const uint32_t number : {0, 1})
    wire::append_frame(replies, {.id = connection.submit(flow, number)}, wire::Empty{});
  connection.hear(replies);
  connection.node = {};
  connection.receive(kNow);
  EXPECT_EQ(flow.replies, (std::vector<uint32_t>{0, 1}));
}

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

TEST_F(Connections, OutlastEveryRequestThatIsGivenUpAndWithdrawWhatLasts) {
  struct Undoing final : Waiting {
    using Waiting::Waiting;
    void withdraw() override { ++withdrawals; }
    int withdrawals = 0;
  };
  Paired connection(endpoint_, wire::Role::kControl);
  Time now = kNow;
  for (const Effect effect : {Effect::kLasting, Effect::kLease, Effect::kNone}) {
    Undoing flow(endpoint_, signal_);
    flow.effect = effect;
    connection.attach(flow, now);
    connection.submit(flow, 0);
    flow.failure = Error{Errc::kUnavailable, "no answer"};
    connection.detach(flow, now += 9s);
    EXPECT_TRUE(connection.open());
    EXPECT_EQ(flow.withdrawals, effect == Effect::kLasting ? 1 : 0);
  }
}

TEST_F(Connections, ATimeoutCountsAgainstItsNodeOnlyOnceTheLateAnswerHasCome) {
  Paired connection(endpoint_, wire::Role::kControl);
  connection.attach(flow_, kNow - 200ms);
  const uint32_t id = connection.submit(flow_, 0);
  connection.detach(flow_, kNow);
  EXPECT_EQ(endpoint_.lateness.allowance(Effect::kNone, kNow), 0s);
  connection.deliver({.id = id}, wire::Empty{});
  EXPECT_GT(endpoint_.lateness.allowance(Effect::kNone, kNow), 400ms);
  EXPECT_TRUE(flow_.replies.empty());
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

}  // namespace
}  // namespace leasehold::rpc
