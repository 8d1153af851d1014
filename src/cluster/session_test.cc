// Requests that arrive together must act as if they had come one by one.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <map>
#include <set>

#include "cluster/session.h"
#include "store/test_store.h"

namespace leasehold::cluster {
namespace {

class Runs : public testing::Test, public Links {
 protected:
  struct Reply {
    wire::Status status;
    wire::Grant grant;
    std::string value;
  };

  void send(const std::shared_ptr<Peer>& /*peer*/, Traffic /*traffic*/, std::string_view /*frame*/,
            std::span<const Bytes> /*value*/, std::string_view /*trailer*/) override {}

  void SetUp() override {
    Context context{store::Guard(*store_), evictor_, *this};
    engine_.tick(context);
  }

  template <typename Request>
  void feed(const std::vector<Request>& requests, size_t piece = SIZE_MAX) {
    std::string in;
    for (uint32_t id = 0; id < requests.size(); ++id) wire::append_request(in, id, requests[id]);
    for (Bytes rest = as_bytes(in); !rest.empty();) {
      Context context{store::Guard(*store_), evictor_, *this};
      rest = rest.subspan(session_.feed(context, rest.first(std::min(piece, rest.size()))));
    }
    ASSERT_FALSE(session_.broken());
  }

  // Gives the replies by the position of their request.
  std::map<uint32_t, Reply> look_up(const std::vector<wire::Lookup>& requests,
                                    size_t piece = SIZE_MAX) {
    feed(requests, piece);
    std::map<uint32_t, Reply> replies;
    wire::FrameReader frames(wire::kMaxReply);
    const std::string out = std::exchange(out_, {});
    for (Bytes rest = as_bytes(out); !rest.empty();) {
      const wire::Frame frame = frames.next(rest).value();
      Reply reply{frame.header.status};
      EXPECT_EQ(wire::decode(frame.body, reply.grant), reply.status == wire::Status::kOk);
      reply.value = std::exchange(reply.grant.value, {});
      EXPECT_TRUE(replies.emplace(frame.header.id, reply).second);
    }
    EXPECT_EQ(replies.size(), requests.size());
    return replies;
  }

  std::vector<wire::Release> lease(std::string_view key, size_t count) {
    std::vector<wire::Release> releases;
    for (const auto& [id, reply] : look_up(std::vector<wire::Lookup>(count, {key})))
      releases.push_back({reply.grant.token});
    return releases;
  }

  static std::string put_frame(const std::string& key, std::string_view value,
                               Retention retention = {}, bool if_absent = false) {
    std::string frame;
    wire::append_request(
        frame, 0,
        wire::Put{
            .key = key, .size = value.size(), .retention = retention, .if_absent = if_absent});
    Chunker chunker;
    chunker.add(as_bytes(value));
    return frame.append(value).append(wire::encode(chunker.digest()));
  }

  // Feeds it all at once, and gives the statuses of the writes in it.
  std::multiset<wire::Status> write(const std::string& frames) {
    struct Statuses final : Outlet {
      void reply(uint32_t /*id*/, wire::Response response) override { all.insert(response.status); }
      bool closed() const override { return false; }
      std::multiset<wire::Status> all;
    };
    const auto statuses = std::make_shared<Statuses>();
    Session session(engine_, wire::Role::kControl, {out_, statuses, [] { return false; }});
    Context context{store::Guard(*store_), evictor_, *this};
    EXPECT_EQ(session.feed(context, as_bytes(frames)), frames.size());
    return statuses->all;
  }

  bool leased() const { return store_->usage().leased > 0; }

  store::TestStore store_{kMiB};
  ManualClock clock_;
  Engine engine_{*store_, clock_, {.lone_origin = 1h}};
  store::Evictor evictor_;
  std::string out_;
  Session session_{engine_, wire::Role::kControl, {.out = out_, .congested = [] { return false; }}};
};

TEST_F(Runs, ARemoveForAClosingJobSparesThatJobsSuccessor) {
  const auto remove_beside = [&](uint64_t nonce, JobState state) {
    PartitionMap map = lone_map(engine_.replica.self());
    map.jobs = {{.prefix = "a/", .nonce = nonce, .limit = kMiB, .state = state}};
    engine_.jobs.adopt(map);
    std::string frame;
    wire::append_request(frame, 0, wire::Remove{.key = "a/key", .closing_job = 1});
    write(frame);
    return !store_.find("a/key");
  };
  ASSERT_TRUE(store_.put("a/key", "value", {.keep = true}));
  EXPECT_FALSE(remove_beside(2, JobState::kOpen));
  EXPECT_FALSE(remove_beside(1, JobState::kOpen));
  EXPECT_TRUE(remove_beside(1, JobState::kClosing));
}

TEST_F(Runs, AnObjectIsHeldUntilEveryLeaseOfARunIsReleasedHoweverOftenTheOthersAre) {
  ASSERT_TRUE(store_.put("key", "value"));
  lease("absent", 3);
  feed(lease("key", 1));
  const std::vector<wire::Release> all = lease("key", lease::SpentSet::kBlockTokens + 100);
  std::vector<wire::Release> twice;
  for (size_t i = 1; i < all.size(); ++i) twice.insert(twice.end(), 2, all[i]);
  feed(twice);
  EXPECT_TRUE(leased());
  EXPECT_EQ(store_.count(store::kDuplicateReleases), all.size() - 1);
  feed(std::vector{all[0]});
  EXPECT_FALSE(leased());
  EXPECT_EQ(store_.count(store::kReleases), all.size() + 1);
}

TEST_F(Runs, AClientThatHasGoneHasOnlyItsReleasesServed) {
  ASSERT_TRUE(store_.put("key", "value"));
  std::string left;
  wire::append_request(left, 1, wire::Lookup{"key"});
  wire::append_request(left, 2, wire::Put{.key = "late", .size = 4});
  left.append("....").append(sizeof(uint32_t), '.');
  wire::append_request(left, 0, lease("key", 1)[0]);
  session_.note_abandoned();
  {
    Context context{store::Guard(*store_), evictor_, *this};
    EXPECT_EQ(session_.feed(context, as_bytes(left)), left.size());
  }
  EXPECT_FALSE(session_.broken());
  EXPECT_EQ(out_, "");
  EXPECT_FALSE(leased());
  EXPECT_EQ(engine_.replica.requests_shed, 2);
}

TEST_F(Runs, WritesOfOneKeyApplyInOrderAndALaterRequestSeesThem) {
  std::string frames;
  for (int i = 0; i < 200; ++i) frames += put_frame(std::to_string(i % 50), std::to_string(i));
  frames += put_frame("49", "other", {}, true) + put_frame("last", "value");
  wire::append_request(frames, 0, wire::Contains{"last"});
  const std::multiset<wire::Status> statuses = write(frames);
  EXPECT_EQ(statuses.count(wire::Status::kOk), 201U);
  EXPECT_EQ(statuses.count(wire::Status::kExists), 1U);
  Bytes replies = as_bytes(out_);
  EXPECT_EQ(wire::FrameReader(wire::kMaxReply).next(replies).value().header.status,
            wire::Status::kOk);
  for (int i = 150; i < 200; ++i)
    EXPECT_EQ(store_.read(store_.find(std::to_string(i % 50))), std::to_string(i));
}

TEST_F(Runs, AnOverwriteGetsTheRoomThatTheOneBeforeItFreed) {
  const std::string value(64, 'v');
  ASSERT_TRUE(store_.put_size("kept", kMiB - 9 * value.size(), {.keep = true}));
  std::string frames;
  for (int i = 0; i < 24; ++i) frames += put_frame(std::to_string(i % 8), value, {.keep = true});
  EXPECT_EQ(write(frames).count(wire::Status::kOk), 24U);
}

TEST_F(Runs, ALargePutGetsTheRoomOfARemovalBeforeItAndEvictsNothing) {
  ASSERT_TRUE(store_.put_size("bystander", kMiB / 2));
  ASSERT_TRUE(store_.put_size("old", kMiB / 2, {.keep = true}));
  std::string frames;
  wire::append_request(frames, 0, wire::Remove{.key = "old"});
  frames += put_frame("new", test_value(1, kMiB / 2));
  EXPECT_EQ(write(frames).count(wire::Status::kOk), 2U);
  EXPECT_TRUE(store_.find("bystander"));
}

TEST_F(Runs, WritesBeforeABrokenFrameTakeEffectAndThoseAfterItDoNot) {
  std::string frames = put_frame("before", "value");
  wire::append_frame(frames, {.type = wire::Type::kPut}, wire::Contains{"not a write"});
  frames += put_frame("after", "value");
  EXPECT_EQ(write(frames), std::multiset{wire::Status::kOk});
  EXPECT_EQ(store_.read(store_.find("before")), "value");
  EXPECT_FALSE(store_.find("after"));
}

TEST_F(Runs, LookupsPastTheBoundOnRepliesAreBusyTakeNoLeaseAndSucceedWhenAskedAgain) {
  // Every other granule is taken, so each grant has an extent for each granule of its value.
  std::vector<store::Room> granules;
  while (auto room = store_->reserve(store::kGranule, evictor_))
    granules.push_back(*std::move(room));
  std::erase_if(granules, [](const store::Room& room) {
    return room.extents()[0].offset % (2 * store::kGranule) == 0;
  });
  constexpr uint64_t kSize = 96 * kKiB;
  std::vector<wire::Lookup> left;
  for (const char* key : {"a", "b", "c", "d"}) {
    ASSERT_TRUE(store_.put_size(key, kSize));
    left.insert(left.end(), 16, {key});
  }
  int rounds = 0;
  for (; !left.empty(); ++rounds) {
    std::vector<wire::Lookup> busy;
    std::vector<wire::Release> releases;
    uint64_t bytes = 0;
    for (const auto& [id, reply] : look_up(left)) {
      bytes += reply.grant.extents.size() * sizeof(Extent);
      reply.status == wire::Status::kBusy ? busy.push_back(left[id])
                                          : releases.push_back({reply.grant.token});
    }
    EXPECT_LE(bytes, 2 * kMiB + kSize);
    ASSERT_LT(busy.size(), left.size());
    feed(releases);
    EXPECT_FALSE(leased());
    left = busy;
  }
  EXPECT_EQ(rounds, 3);
  EXPECT_EQ(store_.count(store::kGrants), 64U);
  EXPECT_EQ(store_.count(store::kReleases), 64U);
}

TEST_F(Runs, EachLookupGetsItsOwnAnswerHoweverTheStreamIsCut) {
  const std::map<std::string_view, std::string> values{{"a", test_value(1, 10)},
                                                       {"b", test_value(2, 8000)}};
  for (const auto& [key, value] : values) ASSERT_TRUE(store_.put(key, value));
  std::vector<wire::Lookup> requests;
  for (uint32_t i = 0; i < 150; ++i) {
    const char* key = std::array{"a", "b", "absent", "", "b"}[i / 7 % 5];
    requests.push_back({key, i % 3 == 0 ? 0 : wire::kMaxInline, i % 2 == 0});
  }
  for (const size_t piece : {SIZE_MAX, size_t{1}, size_t{100}}) {
    std::vector<wire::Release> releases;
    for (const auto& [id, reply] : look_up(requests, piece)) {
      const wire::Lookup& asked = requests[id];
      ASSERT_EQ(reply.status == wire::Status::kOk, values.contains(asked.key));
      if (reply.status != wire::Status::kOk) continue;
      EXPECT_TRUE(reply.value == (asked.inline_limit > 0 ? values.at(asked.key) : ""));
      EXPECT_EQ(reply.grant.released, asked.inline_limit > 0 && asked.release_inline);
      if (!reply.grant.released) releases.push_back({reply.grant.token});
    }
    feed(releases, piece);
    EXPECT_FALSE(leased());
    EXPECT_EQ(store_.count(store::kReleases), store_.count(store::kGrants));
    EXPECT_EQ(store_.count(store::kDuplicateReleases) + store_.count(store::kStaleReleases), 0U);
  }
}

TEST_F(Runs, AnOvertakenLookupBringsNoLargeValue) {
  ASSERT_TRUE(store_.put("key", test_value(1, 70'000)));
  const auto replies_to = [&](const auto&... requests) {
    std::string in;
    (wire::append_request(in, 1, requests), ...);
    Context context{store::Guard(*store_), evictor_, *this};
    session_.feed(context, as_bytes(in));
    return std::exchange(out_, {}).size();
  };
  const wire::Lookup lookup{"key", wire::kMaxInline, true};
  EXPECT_LT(replies_to(lookup, wire::Release{}, lookup, wire::Overtaken{}), 1000U);
  EXPECT_GT(replies_to(wire::Overtaken{}, lookup), 70'000U);
  EXPECT_FALSE(session_.broken());
}

TEST_F(Runs, TheNodeHoldsTheLeaseOfAGetUntilItsValueHasLeft) {
  ASSERT_TRUE(store_.put("a", test_value(1, 70'000)));
  ASSERT_TRUE(store_.put("b", test_value(2, 70'000)));
  wire::OutQueue queue;
  Session session(engine_, wire::Role::kControl,
                  {.out = queue.text(), .congested = [] { return false; }, .queue = &queue});
  std::string in;
  for (const char* key : {"a", "b", "b"})
    wire::append_request(in, in.size() + 1, wire::Lookup{key, wire::kMaxInline, true});
  Context context{store::Guard(*store_), evictor_, *this};
  session.feed(context, as_bytes(in));
  EXPECT_LT(queue.held(), 1000U);
  EXPECT_EQ(store_.count(store::kReleases), 0U);
  session.note_sent(context, queue.size() - 1);
  EXPECT_EQ(store_.count(store::kReleases), 2U);
  session.note_sent(context, queue.size());
  EXPECT_EQ(store_.count(store::kReleases), 3U);
  EXPECT_FALSE(leased() || session.holds_leases());
}

TEST_F(Runs, AValueThatIsFreedBeforeItHasLeftIsFollowedByAnotherStamp) {
  ASSERT_TRUE(store_.put("key", test_value(1, 10'000)));
  wire::OutQueue queue;
  Session session(engine_, wire::Role::kControl,
                  {.out = queue.text(), .congested = [] { return false; }, .queue = &queue});
  std::string in;
  wire::append_request(in, 1, wire::Lookup{"key", wire::kMaxInline});
  Context context{store::Guard(*store_), evictor_, *this};
  session.feed(context, as_bytes(in));
  EXPECT_LT(queue.held(), 1000U);
  wire::Release release;
  wire::Decoder{std::string_view(queue.text()).substr(sizeof(wire::Header))}(release.token);
  feed(std::vector{release});
  store_.remove("key");

  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  wire::Channel node{Fd(ends[0])};
  wire::Channel reader{Fd(ends[1])};
  queue.flush(node);
  std::vector<std::byte> scratch(kMiB);
  wire::Grant grant;
  ASSERT_TRUE(
      wire::decode(as_text(reader.peek(scratch).value().subspan(sizeof(wire::Header))), grant));
  EXPECT_EQ(grant.value.size(), 10'000U);
  EXPECT_NE(grant.stamp_after, grant.stamp);
}

TEST_F(Runs, OnlyDistinctCountsUseUpAnObjectsReads) {
  ASSERT_TRUE(store_.put("key", "value", {.reads = 3}));
  std::vector<wire::Count> all;
  for (const auto& [id, reply] : look_up(std::vector<wire::Lookup>(5, {"key"}))) {
    const wire::Grant& grant = reply.grant;
    all.push_back(
        {grant.token, "key", grant.version, grant.reads_left, grant.floor, 0, all.size() + 1});
  }
  feed(std::vector{wire::Release{all[1].token}});
  feed(std::vector{all[0], all[0], all[2], all[0]});
  EXPECT_TRUE(store_.find("key"));
  feed(std::vector{all[3], all[3]});
  EXPECT_FALSE(store_.find("key"));
  EXPECT_TRUE(leased());
  feed(std::vector{all[4], all[4], all[0]});
  EXPECT_EQ(store_->usage().free, store_->capacity());
}

TEST_F(Runs, OldAndDamagedTokensInARunReleaseNothingOfTheSlotsNextObject) {
  ASSERT_TRUE(store_.put("key", "first"));
  const std::vector<wire::Release> old = lease("key", 2);
  feed(old);
  store_.remove("key");
  ASSERT_TRUE(store_.put("key", "second"));
  const std::vector<wire::Release> fresh = lease("key", 2);
  wire::Release damaged = fresh[1];
  ++damaged.token.back();
  feed(std::vector{old[0], fresh[0], damaged, old[1], fresh[0]});
  EXPECT_TRUE(leased());
  feed(std::vector{damaged, fresh[1]});
  EXPECT_FALSE(leased());
}

TEST_F(Runs, ARetryOfAPutThatWasStoredEvictsNothing) {
  const std::string value(600 * kKiB, 'v');
  const auto attempt = [&](Version floor, Version first_floor) {
    std::string frame;
    wire::append_request(frame, 0,
                         wire::Put{.id = 7,
                                   .floor = floor,
                                   .first_floor = first_floor,
                                   .key = "key",
                                   .size = value.size()});
    Chunker chunker;
    chunker.add(as_bytes(value));
    return write(frame + value + wire::encode(chunker.digest()));
  };
  const Version floor = engine_.replica.ticks();
  ASSERT_EQ(attempt(floor, 0), std::multiset{wire::Status::kOk});
  EXPECT_EQ(attempt(floor, floor), std::multiset{wire::Status::kOk});
  EXPECT_TRUE(store_.find("key"));
}

}  // namespace
}  // namespace leasehold::cluster
