// A head and its last copy, with their sessions, and the bytes between them moved by the test.
#include <gtest/gtest.h>

#include "base/test_allocations.h"
#include "cluster/test_connection.h"

namespace leasehold::cluster {
namespace {

using Statuses = std::vector<Status>;

const Statuses kOk{Status::kOk};

struct CountingClock final : Clock {
  Time now() const override {
    ++readings;
    return time;
  }
  void advance(Duration step) { time += step; }

  Time time = 1h;
  mutable size_t readings = 0;
};

struct Node final : Links {
  explicit Node(uint16_t number) : engine(*store, clock, {{.id = number, .incarnation = number}}) {}

  void send(const std::shared_ptr<Peer>& to, Traffic /*traffic*/, std::string_view frame,
            std::span<const Bytes> value, std::string_view trailer) override {
    peer = to;
    sent.append(frame);
    for (const Bytes part : value) sent.append(as_text(part));
    sent.append(trailer);
  }
  Context context() { return {store::Guard(*store), evictor, *this}; }
  void pass(Duration time) {
    clock.advance(time);
    Context here = context();
    engine.tick(here);
  }

  CountingClock clock;
  segment::PrivateMemory memory{segment::Geometry::for_memory(kMiB, 0)};
  std::unique_ptr<store::Store> store = *store::Store::open(memory, clock, {});
  Engine engine;
  store::Evictor evictor;
  std::shared_ptr<Peer> peer;
  std::string sent;
};

using Connection = TestConnection<Node>;

class Pair : public testing::Test {
 protected:
  Pair() {
    const auto map = map_of_a_pair(head_.engine.replica.epoch() + 1, 3);
    for (Node* node : {&head_, &tail_}) {
      node->engine.adopt(map);
      node->engine.serve_until(kNever);
      node->pass(20ms);
    }
  }

  void ask(const auto& request) {
    wire::append_request(requests_, ++ids_, request);
    to_head_->take(requests_);
  }
  void begin_put(std::string_view key, std::string_view value = "value", Retention retention = {}) {
    ask(wire::Put{.term = 1,
                  .id = ids_ + 1U,
                  .floor = first_version(1),
                  .key = key,
                  .size = value.size(),
                  .retention = retention,
                  .deadline = UINT64_MAX});
    Chunker chunker;
    chunker.add(as_bytes(value));
    wire::Encoder{requests_.append(value)}(chunker.digest());
    to_head_->take(requests_);
    link_->take(head_.sent);
  }
  void head_hears() {
    Context here = head_.context();
    link_->for_each_reply([&](const wire::Frame& frame) {
      EXPECT_TRUE(head_.engine.on_peer_reply(here, *head_.peer, frame.header, frame.body));
    });
  }
  void put(std::string_view key, Retention retention = {}) {
    begin_put(key, "value", retention);
    head_hears();
  }

  Node head_{0};
  Node tail_{1};
  std::shared_ptr<Connection> to_head_ = Connection::to(head_, wire::Role::kControl);
  std::shared_ptr<Connection> link_ = Connection::to(tail_, wire::Role::kPeer);
  std::string requests_;
  uint32_t ids_ = 0;
};

TEST_F(Pair, APutIsAnsweredOnlyOnceTheHeadCanServeIt) {
  begin_put("key");
  EXPECT_EQ(to_head_->replies(), Statuses{});
  ask(wire::Contains{"key"});
  EXPECT_EQ(to_head_->replies(), Statuses{Status::kBusy});
  head_hears();
  ask(wire::Contains{"key"});
  EXPECT_EQ(to_head_->replies(), Statuses(2, Status::kOk));
}

// One for each call into the engine, and one for each lock of a shard.
TEST_F(Pair, APutReadsTheClockTwiceForEachMessage) {
  // The first puts of a burst are timed, which takes one more reading.
  for (int i = 0; i < 200; ++i) put("first");
  to_head_->out.clear();
  put("first");
  head_.clock.readings = tail_.clock.readings = 0;
  put("second");
  EXPECT_EQ(to_head_->replies(), Statuses(2, Status::kOk));
  EXPECT_LE(head_.clock.readings, 5U);  // The value comes in a call of its own.
  EXPECT_LE(tail_.clock.readings, 2U);
}

// Only a put that must evict looks at its partition before its value comes.
TEST_F(Pair, APutThatFindsFreeRoomOnAFullNodeTakesOneLock) {
  for (int i = 0; i < 1000; ++i) {
    begin_put(std::to_string(i), std::string(3000, 'v'));
    head_hears();
    ASSERT_EQ(to_head_->replies(), kOk);
  }
  ASSERT_LT(tail_.store->usage().free, tail_.store->slack());
  tail_.clock.readings = 0;
  put("small");
  EXPECT_EQ(to_head_->replies(), kOk);
  EXPECT_LE(tail_.clock.readings, 2U);
}

TEST_F(Pair, EachHintOfALongRunReachesItsOwnObject) {
  constexpr int kKeys = 100;
  std::string hints;
  for (int i = 0; i < kKeys; ++i) {
    const std::string key = std::to_string(i);
    if (i % 10 != 0) put(key);
    const store::Object object =
        store::Guard(*tail_.store).lock(store::shard_of(Key(key).partition())).find(Key(key));
    if (i % 3 != 0) wire::append_request(hints, 0, wire::Hint{key, object ? object.version() : 1});
  }
  link_->take(hints);
  for (int i = 0; i < kKeys; ++i) {
    const std::string key = std::to_string(i);
    Context here = tail_.context();
    if (const store::Object object = tail_.engine.replica.lock(here, Key(key)).find(Key(key))) {
      EXPECT_EQ(object.place(), i % 3 != 0 ? store::Place::kRead : store::Place::kUnread) << key;
    }
  }
  EXPECT_FALSE(link_->session->broken());
}

TEST_F(Pair, TheOtherCopyHearsOfACountedReadByItsCountAlone) {
  put("key", {.reads = 2});
  to_head_->out.clear();
  ask(wire::Lookup{.key = "key"});
  wire::Grant grant;
  to_head_->for_each_reply(
      [&](const wire::Frame& frame) { ASSERT_TRUE(wire::decode(frame.body, grant)); });
  EXPECT_EQ(head_.sent, "");
  ask(wire::Count{grant.token, "key", grant.version, grant.reads_left, grant.floor, 0, 77});
  link_->take(head_.sent);
  Context here = tail_.context();
  EXPECT_EQ(tail_.engine.replica.lock(here, Key("key")).find(Key("key")).slot().heat, 1);
}

// They are overwrites, so that no index grows.
TEST_F(Pair, APutAllocatesNothingOnEitherNode) {
  const std::string key(60, 'k');
  size_t before = 0;
  for (int i = 0; i < 200; ++i) {
    if (i == 100) before = allocations;
    put(key);
    ASSERT_FALSE(to_head_->out.empty());
    to_head_->out.clear();
  }
  EXPECT_EQ(allocations - before, 0U);
}

}  // namespace
}  // namespace leasehold::cluster
