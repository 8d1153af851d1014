// Readers on the near host, whose own node is number 0, read objects that are on far nodes only.
#include <sys/mman.h>

#include <fstream>
#include <future>

#include "base/checksum.h"
#include "client/internals.h"
#include "client/reads/lookup.h"
#include "cluster.h"
#include "leasehold/weights.h"
#include "support/raw.h"
#include "weights/prefetch.h"
#include "weights/set.h"
#include "wire/mirror_messages.h"

namespace leasehold::support {
namespace {

constexpr uint64_t kMirrored = 8 * kMiB + 12345;
constexpr uint64_t kStampsAndEdges = 256 * kKiB;

class Mirror : public ClusterTest {
 protected:
  void start_with_shard(uint64_t size = kMirrored, const std::string& memory = "40MiB",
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

  wire::PieceId piece(uint64_t number = 0) const {
    Chunker chunker;
    chunker.add(as_bytes(value_));
    return {hash_bytes(key_), must(client_->lease(key_))->version(), chunker.digest(),
            number * kMiB, std::min<uint64_t>((number + 1) * kMiB, value_.size())};
  }

  // Sends the first `bytes` of a mirror.
  static void fill(const Raw& node, const wire::PieceId& id, std::string_view value,
                   uint64_t bytes = kMiB) {
    Chunker chunker;
    chunker.add(as_bytes(value));
    for (uint32_t at = 0; at < std::min(bytes, value.size()); at += kChunkSize) {
      const wire::FillMirror part{id, static_cast<uint32_t>(value.size()), chunker.digest(), at,
                                  value.substr(at, kChunkSize)};
      ASSERT_EQ(node.call(part).header.status, wire::Status::kOk);
    }
  }

  // Every fourth run of 1 KiB.
  Runs quarter(int64_t which) const { return {which * 1024, kKiB, 4 * kKiB, value_.size() / 4096}; }

  std::string bytes_of(const Runs& runs) const {
    std::string bytes;
    for (uint64_t i = 0; i < runs.count; ++i)
      bytes += value_.substr(runs.offset + i * runs.stride, runs.length);
    return bytes;
  }

  bool reads_right(const Runs& runs) const {
    const std::string expected = bytes_of(runs);
    std::string got(expected.size(), '\0');
    const Client client = connect();
    const Lease lease = must(client.lease(key_)).value();
    const SliceItem item{&lease, {{runs, std::as_writable_bytes(std::span(got))}}};
    return client.read_slices({&item, 1}).ok() && got == expected;
  }

  std::string key_;
  std::string value_;
};

TEST_F(Mirror, APlacedValueIsMirroredOnlyOnceItHasHadSeveralReaders) {
  start_with_shard();
  key_ = must(connect().put_under("job/", as_bytes(value_), {.near = "far"}));
  read_by(1);
  EXPECT_EQ(stat(0, "mirror_bytes"), 0U);
  for (int i = 0; i < 10; ++i) read_by(1);
  EXPECT_LE(fetches(), 4U);
}

TEST_F(Mirror, ManyReadersShareOneFetchOfEachVersion) {
  start_with_shard();
  read_by(12);
  EXPECT_EQ(fetches(), 1U);
  EXPECT_EQ(stat(0, "mirror_bytes"), kMirrored);

  value_ = test_value(2, kMirrored);
  put(key_, value_);
  read_by(12);
  EXPECT_EQ(fetches(), 2U);

  std::string range(5 * kMiB, '\0');
  must(client_->get_into(key_, std::as_writable_bytes(std::span(range)), 777));
  EXPECT_TRUE(range == value_.substr(777, range.size()));
  EXPECT_LT(stat(1, "fetched_bytes"), 2 * kMirrored + kStampsAndEdges);

  must(client_->remove(key_));
  EXPECT_EQ(get(key_), std::nullopt);
  EXPECT_TRUE(must(client_->list("")).objects.empty());
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") + total("writing_bytes") == 0; }));
}

TEST_F(Mirror, ReadersOfAJobWithNoSharedMemoryShareOneFetch) {
  start_with_shard();
  const std::string secret = must(client_->create_job(key_, {.limit = kGiB}));
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(must(connect({.secret = secret}).get(key_)) == value_);
  EXPECT_EQ(fetches(), 1U);
  EXPECT_EQ(stat(0, "mirror_bytes"), kMirrored);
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
  put(kept, test_value(2, 40 * kMiB), {{.keep = true}});
  read_by(4);
  EXPECT_EQ(fetches(), 4U);
  EXPECT_EQ(stat(0, "mirror_objects"), 0U);

  must(client_->remove(kept));
  read_by(4);
  EXPECT_EQ(fetches(), 5U);
  put(kept, test_value(2, 40 * kMiB));
  EXPECT_EQ(stat(0, "mirror_objects"), 0U);
}

TEST_F(Mirror, AnotherReaderTakesOverFromOneThatDies) {
  start_with_shard();
  std::optional<Raw> dying(std::in_place, nodes_[0]->address(), wire::Role::kControl);
  ASSERT_EQ(dying->call(wire::FindMirror{piece(), true}).header.status, wire::Status::kAbsent);
  fill(*dying, piece(), value_.substr(0, kMiB), kMiB / 2);

  auto readers = start_readers(4);
  EXPECT_TRUE(eventually([&] { return stat(0, "key_waiters") > 0; }));
  dying.reset();
  for (auto& reader : readers) EXPECT_TRUE(reader.get());
  EXPECT_EQ(fetches(), 1U);
  EXPECT_EQ(stat(0, "writing_bytes"), 0U);
}

TEST_F(Mirror, AMirrorWithOtherBytesIsNotRead) {
  start_with_shard();
  fill(Raw(nodes_[0]->address(), wire::Role::kControl), piece(), test_value(2, kMiB));
  read_by(1);
}

// The pieces share a link on which they would take 17 s, so none is whole when the node dies.
TEST_F(Mirror, AFetchThatIsCutOffLeavesNoMirrorAndNoClaim) {
  start_with_shard(8 * kMiB);
  const Lease held = must(client_->lease(key_)).value();
  std::vector<wire::PieceId> pieces;
  while (pieces.size() * kMiB < value_.size()) pieces.push_back(piece(pieces.size()));
  std::optional<SlowLink> slow(std::in_place, "4mbit");
  auto reading = std::async([&] { return held.read(); });
  EXPECT_TRUE(eventually([&] { return stat(1, "fetched_bytes") > 0; }));
  nodes_[1]->kill();
  slow.reset();
  EXPECT_EQ(error_code(reading.get()), Errc::kLeaseInvalid);
  EXPECT_EQ(stat(0, "mirror_objects") + stat(0, "writing_bytes"), 0U);
  const Raw local(nodes_[0]->address(), wire::Role::kControl);
  for (const wire::PieceId& each : pieces)
    EXPECT_EQ(local.call(wire::FindMirror{each}).header.status, wire::Status::kAbsent);
}

TEST_F(Mirror, ALeaseCanBeReadThroughAClientThatHasNoMapYet) {
  start_with_shard();
  const Lease held = must(client_->lease(key_)).value();
  std::string copy(kMirrored, '\0');
  const ReadItem item{&held, std::as_writable_bytes(std::span(copy))};
  must(connect().read_many({&item, 1})[0]);
  EXPECT_TRUE(copy == value_);
}

TEST_F(Mirror, ReadersOfOneSliceShareAFetchOfItsBytesAlone) {
  start_with_shard(8 * kMiB);
  for (int reader = 0; reader < 3; ++reader) EXPECT_TRUE(reads_right(quarter(1)));
  EXPECT_EQ(stat(1, "fetched_bytes"), 2 * kMiB);
  EXPECT_TRUE(reads_right(quarter(2)));
  EXPECT_TRUE(reads_right({777, 1000, 1001, 8000}));
  EXPECT_TRUE(reads_right({kMiB - 1, 2}));
}

// All of the first reader's buffer is one piece of memory, so its bytes change as it is filled.
TEST_F(Mirror, WhatAReaderDoesToItsOwnBufferReachesNoOther) {
  start_with_shard(8 * kMiB);
  constexpr uint64_t kSize = 2 * kMiB;
  auto* buffer = static_cast<std::byte*>(
      mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const int file = memfd_create("buffer", MFD_CLOEXEC);
  ASSERT_EQ(ftruncate(file, kChunkSize), 0);
  for (uint64_t at = 0; at < kSize; at += kChunkSize)
    ASSERT_NE(
        mmap(buffer + at, kChunkSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0),
        MAP_FAILED);
  const Lease lease = must(client_->lease(key_)).value();
  const SliceItem item{&lease, {{quarter(1), {buffer, kSize}}}};
  EXPECT_TRUE(client_->read_slices({&item, 1}).ok());
  munmap(buffer, kSize);
  close(file);
  EXPECT_EQ(stat(0, "mirror_bytes"), kSize);
  EXPECT_TRUE(reads_right(quarter(1)));
}

void damage(const std::string& path, const std::string& value) {
  std::fstream segment(path, std::ios::in | std::ios::out | std::ios::binary);
  const std::string all(std::istreambuf_iterator<char>(segment), {});
  for (size_t at = 0; at < value.size(); at += 256 * kKiB) {
    const size_t place = all.find(value.substr(at, 256));
    ASSERT_NE(place, std::string::npos);
    segment.seekp(static_cast<std::streamoff>(place)).put(static_cast<char>(~value[at])).flush();
  }
}

TEST_F(Mirror, ALeaseAfterAGatherOfDamagedBytesComesFromAnotherCopy) {
  durable_ = true;
  start({Host::kFar, Host::kFar}, {"--memory", "16MiB"});
  value_ = test_value(0, kMiB);
  must(client_->put("key", as_bytes(value_)));
  const Client reader = connect({.transport = Transport::kTcp});
  const Runs runs = quarter(0);
  std::string got(runs.length * runs.count, '\0');
  const auto read = [&](const Lease& lease) {
    const SliceItem item{&lease, {{runs, std::as_writable_bytes(std::span(got))}}};
    return reader.read_slices({&item, 1});
  };
  const Lease first = must(reader.lease("key")).value();
  damage(segment_of(first.node() == nodes_[0]->address() ? 0 : 1), value_);
  EXPECT_EQ(error_code(read(first)), Errc::kLeaseInvalid);
  must(read(must(reader.lease("key")).value()));
  EXPECT_TRUE(got == bytes_of(runs));
}

TEST_F(Mirror, AReaderOfWeightsPassesOverEitherCopyOfAShardThatIsDamaged) {
  durable_ = true;
  start({Host::kNear, Host::kFar}, {"--memory", "16MiB"});
  for (const size_t node : {0, 1}) {
    value_ = test_value(node, kMiB);
    must(weights::publish(*client_, "policy", {{as_bytes(value_)}}));
    damage(segment_of(node), value_);
    for (const Transport transport : {Transport::kAuto, Transport::kTcp}) {
      for (const Runs& runs : {Runs{0, kMiB}, quarter(0)}) {
        const auto choose = [&](const weights::Contents&) {
          return std::vector<weights::Range>{{0, runs}};
        };
        const auto held = must(weights::Snapshot::hold(connect({.transport = transport}), "policy",
                                                       {.choose = choose}));
        std::string got(runs.length * runs.count, '\0');
        must(held.value().read({{std::as_writable_bytes(std::span(got))}}));
        EXPECT_TRUE(got == bytes_of(runs));
      }
    }
  }
}

TEST_F(Mirror, BadSlicesAndGathersAreRefused) {
  start_with_shard();
  const Lease lease = must(client_->lease(key_)).value();
  std::array<std::byte, 8> buffer{};
  for (const Runs& runs : {Runs{0, 4, 2, 2}, Runs{0, 4}, Runs{0, 8, 8, (uint64_t{1} << 61) + 1}}) {
    const SliceItem item{&lease, {{runs, buffer}}};
    EXPECT_EQ(error_code(client_->read_slices({&item, 1})), Errc::kInvalidArgument);
  }
  wire::Gather gather{.to = kMiB, .runs = {{0, kMiB}}};
  const Raw origin(nodes_[1]->address(), wire::Role::kControl);
  EXPECT_EQ(origin.call(gather).header.status, wire::Status::kLeaseInvalid);
  ASSERT_TRUE(wire::decode(lease.token(), gather.token));
  EXPECT_EQ(origin.call(gather).header.status, wire::Status::kOk);
  for (const wire::Gather& bad :
       {wire::Gather{gather.token, 0, 2 * kMiB}, wire::Gather{gather.token, 1, kMiB},
        wire::Gather{gather.token, 8 * kMiB, 9 * kMiB},
        wire::Gather{gather.token, 0, kMiB, {{0, kMiB}, {0, 1}}}})
    EXPECT_EQ(origin.call(bad).header.status, wire::Status::kInvalid);
}

TEST_F(Mirror, APrefetchFollowsAWriterAndSparesTheReadAnyFetch) {
  start_with_shard(2 * kMiB);
  const std::string never = key_on({1});
  const std::string later = key_on({1});
  put("writing", "");
  const std::vector<weights::PrefetchItem> items{
      {never, {quarter(0)}}, {key_, {quarter(0)}}, {later, {quarter(0)}}};
  auto prefetch = std::async([&] {
    return weights::prefetch(*client::Internals::core(connect()), items, {60s, "writing"}).ok();
  });
  EXPECT_TRUE(eventually([&] { return stat(0, "mirror_bytes") == kMiB / 2; }));
  put(later, value_);
  EXPECT_TRUE(eventually([&] { return stat(0, "mirror_bytes") == kMiB; }));
  must(client_->remove("writing"));
  EXPECT_TRUE(prefetch.get());
  EXPECT_TRUE(reads_right(quarter(0)));
  EXPECT_EQ(stat(1, "fetched_bytes"), kMiB);
}

TEST_F(Mirror, WeightsThatAreReadRangeByRangeComeFromWhatTheWaitHasMirrored) {
  start_with_shard(2 * kMiB);
  const std::string name = "{" + key_on({1}) + "}";
  std::vector<weights::Range> ranges{{0, quarter(0)}, {0, quarter(2)}};
  auto holding = std::async([&] {
    return weights::Snapshot::hold(
        connect(), name, {.wait = 60s, .choose = [&](const weights::Contents&) { return ranges; }});
  });
  auto draft = must(weights::Draft::begin(*client_, name, {{{value_.size()}}}));
  auto writer = must(weights::Writer::open(*client_, name, draft.ticket(), 0));
  must(writer.write({{as_bytes(value_)}}));
  EXPECT_TRUE(eventually([&] { return stat(0, "mirror_bytes") == kMiB; }));
  must(draft.commit({{must(writer.receipt())}}));
  const weights::Snapshot held = must(holding.get()).value();
  for (size_t i = 0; i < ranges.size(); ++i) {
    std::string got(kMiB / 2, '\0');
    must(held.read({{std::as_writable_bytes(std::span(got))}}, i));
    EXPECT_TRUE(got == bytes_of(ranges[i].runs));
  }
  EXPECT_LT(stat(1, "fetched_bytes"), kMiB + kKiB);
}

TEST_F(Mirror, AReaderOfWeightsDoesNotWaitForAPrefetchThatIsHeldUp) {
  start_with_shard(kMiB);
  const std::string name = "{" + key_on({1}) + "}";
  auto draft = must(weights::Draft::begin(*client_, name, {{{2 * kMiB}}}, {.shard_bytes = kMiB}));
  auto writer = must(weights::Writer::open(*client_, name, draft.ticket(), 0));
  must(writer.write({{as_bytes(value_), as_bytes(value_)}}));
  key_ = weights::Set::decode(name, draft.ticket())->shard(0, 0);
  const wire::PieceId first = piece();
  const Raw home(nodes_[0]->address(), wire::Role::kControl);
  const auto keep_claim = [&] { fill(home, first, value_, kChunkSize); };
  keep_claim();
  auto holding =
      std::async([&] { return weights::Snapshot::hold(connect(), name, {.wait = 4 * kPatience}); });
  EXPECT_TRUE(eventually([&] { return keep_claim(), stat(0, "mirror_bytes") >= kMiB; }));
  must(draft.commit({{must(writer.receipt())}}));
  EXPECT_TRUE(
      eventually([&] { return keep_claim(), holding.wait_for(0s) == std::future_status::ready; }));

  fill(home, first, value_);
  std::string got(2 * kMiB, '\0');
  must(must(holding.get()).value().read({{std::as_writable_bytes(std::span(got))}}));
  EXPECT_TRUE(got == value_ + value_);
}

TEST_F(Mirror, APrefetchLearnsThatANodeHasGone) {
  start({Host::kNear, Host::kFar, Host::kFar}, {"--copies", "1"});
  const std::string writing = key_on({1});
  const std::vector<weights::PrefetchItem> items{{key_on({1}), {{0, kMiB}}}};
  put(writing, "", {{.keep = true}});
  const Client client = connect();
  must(client.contains(writing));
  client::Core& core = *client::Internals::core(client);
  auto prefetch = std::async([&] {
    return weights::prefetch(core, items, {4 * kPatience, writing}).ok();
  });
  EXPECT_TRUE(eventually([&] { return total("misses") > 2; }));
  nodes_[2]->kill();
  EXPECT_TRUE(eventually(
      [&] { return std::ranges::count(core.router.current()->map.members, false, &Member::up); }));
  must(client_->remove(writing));
  EXPECT_TRUE(prefetch.get());
}

TEST_F(Mirror, AShardIsLeasedFromThisHostsCopyThoughThatWasSlowToAnswer) {
  start({Host::kNear, Host::kFar});
  put("shard", "bytes");
  client::Core& core = *client::Internals::core(*client_);
  const auto is_near = [&](client::Want want) {
    const std::shared_ptr<const client::Routes> routes = core.router.current();
    routes->endpoints[routes->on_this_host[0] ? 0 : 1]->note_slow(boot_time());
    client::Call call(core);
    client::Found found;
    look_up(call, {{"shard"}}, {&found, 1}, want);
    return found.holding && found.holding->segment;
  };
  EXPECT_TRUE(eventually([&] { return !is_near(client::Want::kLease); }));
  EXPECT_TRUE(eventually([&] { return is_near(client::Want::kNearLease); }));
}

TEST_F(Mirror, ShardsGoToTheNextCopyByAnotherLinkThanSmallWrites) {
  start(2, {"--threads", "1"});
  key_ = key_on({0, 1});
  const auto link_for = [&](uint64_t size) {
    auto sent = bytes_sent_to(nodes_[1]->address(), nodes_[0]->pid());
    put(key_, test_value(1, size), {{.keep = true}});
    for (const auto& [end, bytes] : bytes_sent_to(nodes_[1]->address(), nodes_[0]->pid())) {
      if (bytes - sent[end] >= size) return end;
    }
    return std::string();
  };
  // The link for large values, unless one has been made anew meanwhile.
  EXPECT_TRUE(eventually([&] {
    const std::string bulk = link_for(kMiB);
    return !bulk.empty() && link_for(256 * kKiB) == bulk && link_for(128 * kKiB) != bulk;
  }));
}

// The object is on node 1, which has been told that node 2 has all of it.
class FedMirror : public Mirror {
 protected:
  void start_with_feeder(uint64_t size = kMirrored, const std::string& memory = "40MiB") {
    start_with_shard(size, memory, {Host::kNear, Host::kFar, Host::kFar});
    feeder_.emplace(nodes_[2]->address(), wire::Role::kControl);
  }

  void fill_feeder(std::string_view value) const {
    const Raw origin(nodes_[1]->address(), wire::Role::kControl);
    for (uint64_t i = 0; i * kMiB < value_.size(); ++i) {
      const wire::PieceId id = piece(i);
      ASSERT_EQ(origin.call(wire::AskFeeder{id, feeder_->welcome().node}).header.status,
                wire::Status::kOk);
      if (!value.empty()) fill(*feeder_, id, value.substr(i * kMiB, kMiB));
      origin.call(wire::EndFeed{id, feeder_->welcome().node, true});
    }
  }

  std::optional<Raw> feeder_;
};

TEST_F(FedMirror, AHostReadsAnothersMirrorsAndSparesTheObjectsNode) {
  start_with_feeder();
  fill_feeder(value_);
  read_by(4);
  EXPECT_EQ(stat(1, "fetched_bytes"), 0U);
  EXPECT_EQ(fetches(2), 1U);
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));

  value_ = test_value(2, kMirrored);
  put(key_, value_);
  read_by(4);
  EXPECT_EQ(fetches(2), 1U);
}

TEST_F(FedMirror, AFeederWithoutTheRightMirrorIsPassedOver) {
  start_with_feeder();
  fill_feeder(test_value(2, kMirrored));
  read_by(4);
  EXPECT_EQ(fetches(), 1U);
  EXPECT_EQ(stat(2, "fetched_bytes"), 0U);
}

TEST_F(FedMirror, AFeederThatHasNothingIsPassedOverAndLeftWithNoClaim) {
  start_with_feeder();
  fill_feeder("");
  EXPECT_TRUE(get(key_) == value_);
  EXPECT_EQ(feeder_->call(wire::FindMirror{piece()}).header.status, wire::Status::kAbsent);
}

TEST_F(FedMirror, AHostThatNeverFinishesHoldsNoOneUp) {
  start_with_feeder();
  const Raw origin(nodes_[1]->address(), wire::Role::kControl);
  for (const NodeId node : {77, 78})
    ASSERT_EQ(origin.call(wire::AskFeeder{piece(), node}).header.status, wire::Status::kOk);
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
  EXPECT_EQ(stat(0, "mirror_bytes"), value_.size());
}

}  // namespace
}  // namespace leasehold::support
