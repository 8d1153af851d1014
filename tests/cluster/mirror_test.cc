// Readers on the near host, whose own node is number 0, read objects that are on far nodes only.
#include <future>

#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

constexpr uint64_t kShard = 8 * kMiB + 12345;
constexpr uint64_t kStampsAndEdges = 256 * kKiB;

class Mirror : public ClusterTest {
 protected:
  void start_with_shard(uint64_t size = kShard, const std::string& memory = "40MiB",
                        const std::vector<Host>& hosts = {Host::kNear, Host::kFar}) {
    start(hosts, {"--copies", "1", "--memory", memory});
    key_ = key_on({1});
    value_ = test_value(1, size);
    put(key_, value_);
  }

  // Each reader is a client of its own.
  std::vector<std::future<bool>> start_readers(size_t count) const {
    std::vector<std::future<bool>> readers(count);
    for (auto& reader : readers)
      reader = std::async([this] { return must(connect().get(key_)) == value_; });
    return readers;
  }

  void read_by(size_t count) const {
    for (auto& reader : start_readers(count)) EXPECT_TRUE(reader.get());
  }

  uint64_t fetches(size_t node = 1) const { return stat(node, "fetched_bytes") / value_.size(); }

  std::string key_;
  std::string value_;
};

TEST_F(Mirror, ManyReadersShareOneFetchOfEachVersion) {
  start_with_shard();
  read_by(12);
  EXPECT_EQ(fetches(), 1U);
  EXPECT_EQ(stat(0, "mirror_bytes"), kShard);

  value_ = test_value(2, kShard);
  put(key_, value_);
  read_by(12);
  EXPECT_EQ(fetches(), 2U);

  std::string range(5 * kMiB, '\0');
  must(client_->get_into(key_, std::as_writable_bytes(std::span(range)), 777));
  EXPECT_TRUE(range == value_.substr(777, range.size()));
  EXPECT_LT(stat(1, "fetched_bytes"), 2 * kShard + kStampsAndEdges);

  must(client_->remove(key_));
  EXPECT_EQ(get(key_), std::nullopt);
  EXPECT_TRUE(must(client_->list("")).objects.empty());
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") + total("writing_bytes") == 0; }));
}

TEST_F(Mirror, ReadersShareAFetchHoweverLongItTakes) {
  start_with_shard(20 * kMiB, "80MiB");
  const SlowLink slow;
  read_by(3);
  EXPECT_EQ(fetches(), 1U);
}

TEST_F(Mirror, ASmallPartOfALargeObjectIsFetchedAlone) {
  start_with_shard(40 * kMiB, "160MiB");
  std::string range(4 * kMiB, '\0');
  must(client_->get_into(key_, std::as_writable_bytes(std::span(range)), kMiB));
  EXPECT_TRUE(range == value_.substr(kMiB, range.size()));
  EXPECT_LT(stat(1, "fetched_bytes"), range.size() + kStampsAndEdges);
}

TEST_F(Mirror, ReadersGoRoundAFullNode) {
  start_with_shard();
  const std::string kept = key_on({0});
  put(kept, test_value(2, 36 * kMiB), {{.keep = true}});
  read_by(4);
  EXPECT_EQ(fetches(), 4U);
  EXPECT_EQ(stat(0, "mirror_objects"), 0U);

  must(client_->remove(kept));
  read_by(4);
  EXPECT_EQ(fetches(), 5U);
  put(kept, test_value(2, 36 * kMiB));
  EXPECT_EQ(stat(0, "mirror_objects"), 0U);
}

TEST_F(Mirror, AnotherReaderTakesOverFromOneThatDies) {
  start_with_shard();
  const Version version = must(client_->lease(key_))->version();
  std::optional<Raw> dying(std::in_place, nodes_[0]->address(), wire::Role::kControl);
  ASSERT_EQ(dying->call(wire::Lookup{.key = key_, .mirror = version}).header.status,
            wire::Status::kAbsent);
  dying->send(Raw::frame(wire::Write{
      .origin = wire::Origin::kMirror, .key = key_, .size = kShard, .target = version}));
  dying->send(value_.substr(0, kMiB));

  auto readers = start_readers(4);
  EXPECT_TRUE(eventually([&] { return stat(0, "key_waiters") > 0; }));
  dying.reset();
  for (auto& reader : readers) EXPECT_TRUE(reader.get());
  EXPECT_EQ(fetches(), 1U);
  EXPECT_EQ(stat(0, "writing_bytes"), 0U);
}

TEST_F(Mirror, AMirrorWithOtherBytesIsNotRead) {
  start_with_shard();
  const wire::Write wrong{.origin = wire::Origin::kMirror,
                          .key = key_,
                          .size = kShard,
                          .target = must(client_->lease(key_))->version()};
  const Raw local(nodes_[0]->address(), wire::Role::kControl);
  ASSERT_EQ(local.call(wrong, Raw::payload(test_value(2, kShard))).header.status,
            wire::Status::kOk);
  read_by(1);
}

TEST_F(Mirror, AFetchThatIsCutOffLeavesNoMirror) {
  start_with_shard();
  const Lease held = must(client_->lease(key_)).value();
  const SlowLink slow;
  auto reading = std::async([&] { return held.read(); });
  EXPECT_TRUE(eventually([&] { return stat(0, "writing_bytes") > 0; }));
  nodes_[1]->kill();
  EXPECT_EQ(error_code(reading.get()), Errc::kLeaseInvalid);
  EXPECT_EQ(stat(0, "mirror_objects") + stat(0, "writing_bytes"), 0U);
}

TEST_F(Mirror, ALeaseCanBeReadThroughAClientThatHasNoMapYet) {
  start_with_shard();
  const Lease held = must(client_->lease(key_)).value();
  std::string copy(kShard, '\0');
  const ReadItem item{&held, std::as_writable_bytes(std::span(copy))};
  must(connect().read_many({&item, 1})[0]);
  EXPECT_TRUE(copy == value_);
}

// The object is on node 1. Node 2 and a stranger have enlisted, so node 2 is to feed the near host.
class FedMirror : public Mirror {
 protected:
  using Place = std::pair<NodeId, int>;  // A feeder, and the depth.
  static constexpr Place kUnfed{0, 0};

  void start_with_feeder(uint64_t size = kShard, const std::string& memory = "40MiB") {
    start_with_shard(size, memory, {Host::kNear, Host::kFar, Host::kFar});
    version_ = must(client_->lease(key_))->version();
    feeder_.emplace(nodes_[2]->address(), wire::Role::kControl);
    ASSERT_EQ(enlist(feeder_->welcome().node), kUnfed);
    ASSERT_EQ(enlist(77), kUnfed);
  }

  Place enlist(NodeId node) const {
    const Raw origin(nodes_[1]->address(), wire::Role::kControl);
    wire::Feeder feeder;
    EXPECT_TRUE(wire::decode(origin.call(wire::Enlist{key_, version_, node}).body, feeder));
    return {feeder.node, feeder.depth};
  }

  wire::Status probe_feeder() const {
    return feeder_->call(wire::Lookup{.key = key_, .mirror = version_}).header.status;
  }

  void fill_feeder(std::string_view value) const {
    const wire::Write write{
        .origin = wire::Origin::kMirror, .key = key_, .size = value.size(), .target = version_};
    ASSERT_EQ(feeder_->call(write, Raw::payload(value)).header.status, wire::Status::kOk);
  }

  Version version_ = 0;
  std::optional<Raw> feeder_;
};

TEST_F(FedMirror, EachNodeFeedsTwoThatEnlistLater) {
  start_with_feeder();
  const NodeId first = feeder_->welcome().node;
  const std::vector<Place> feeders{enlist(3), enlist(4), enlist(5),
                                   enlist(6), enlist(7), enlist(3)};
  EXPECT_EQ(feeders,
            (std::vector<Place>{{first, 1}, {first, 1}, {77, 1}, {77, 1}, {3, 2}, {first, 1}}));
  ++version_;
  EXPECT_EQ(enlist(7), kUnfed);
}

TEST_F(FedMirror, AHostWaitsForItsFeederAndSparesTheObjectsNode) {
  start_with_feeder();
  ASSERT_EQ(probe_feeder(), wire::Status::kAbsent);
  auto readers = start_readers(4);
  EXPECT_TRUE(eventually([&] { return stat(2, "key_waiters") > 0; }));
  fill_feeder(value_);
  for (auto& reader : readers) EXPECT_TRUE(reader.get());
  EXPECT_EQ(fetches(), 0U);
  EXPECT_EQ(fetches(2), 1U);
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));

  value_ = test_value(2, kShard);
  put(key_, value_);
  read_by(4);
  EXPECT_EQ(fetches(2), 1U);
}

TEST_F(FedMirror, AFeederWithoutTheRightMirrorIsPassedOver) {
  start_with_feeder();
  fill_feeder(test_value(2, kShard));
  read_by(4);
  EXPECT_EQ(fetches(), 1U);
  EXPECT_EQ(fetches(2), 0U);
}

TEST_F(FedMirror, AFeederThatHasNothingIsLeftWithNoClaim) {
  start_with_feeder();
  EXPECT_TRUE(get(key_) == value_);
  EXPECT_EQ(probe_feeder(), wire::Status::kAbsent);
}

TEST_F(FedMirror, AFeederThatNeverFinishesIsPassedOver) {
  start_with_feeder();
  ASSERT_EQ(probe_feeder(), wire::Status::kAbsent);
  read_by(4);
  EXPECT_EQ(fetches(), 1U);
}

TEST_F(FedMirror, TheObjectsNodeTakesOverFromAFeederThatFallsSilent) {
  start_with_feeder(20 * kMiB, "80MiB");
  fill_feeder(value_);
  std::optional<SlowLink> slow(std::in_place);
  auto readers = start_readers(3);
  EXPECT_TRUE(eventually([&] { return stat(2, "fetched_bytes") > 0; }));
  const Frozen frozen(*nodes_[2]);
  slow.reset();
  for (auto& reader : readers) EXPECT_TRUE(reader.get());
  EXPECT_GT(stat(1, "fetched_bytes"), 0U);
  EXPECT_EQ(stat(0, "mirror_objects"), 1U);
}

}  // namespace
}  // namespace leasehold::support
