// A large read by TCP comes in two halves, each by its own connection and with its own check.
#include <fstream>
#include <future>

#include "base/checksum.h"
#include "cluster.h"
#include "wire/dial.h"

namespace leasehold::support {
namespace {

class Streams : public ClusterTest {
 protected:
  static constexpr uint64_t kShard = 6 * kMiB + 12345;
  static constexpr uint64_t kStamp = 4;

  // The object is on the last host.
  void start_with_shard(const std::vector<Host>& hosts = {Host::kFar}, Arguments flags = {}) {
    flags.insert(flags.end(), {"--copies", "1", "--memory", "40MiB"});
    start(hosts, flags);
    node_ = hosts.size() - 1;
    key_ = key_on({node_});
    put(key_, value_);
  }

  void start_behind_proxy() {
    proxies_.emplace_back();
    start_with_shard({Host::kNear});
  }

  Lease lease(ClientOptions options = {.transport = Transport::kTcp}) const {
    return must(connect(std::move(options)).lease(key_)).value();
  }

  bool reads_range(const Lease& held, uint64_t offset, uint64_t size) const {
    std::string range(size, '\0');
    range.resize(must(held.read_into(std::as_writable_bytes(std::span(range)), offset)));
    return range == value_.substr(offset, size);
  }

  uint64_t fetched() const { return stat(node_, "fetched_bytes"); }

  size_t node_ = 0;
  std::string key_;
  const std::string value_ = test_value(1, kShard);
};

TEST_F(Streams, OnlyALargeReadOpensASecondConnectionAndNoneAThird) {
  // A read that is held up opens another kind too, to ask for the map.
  const auto for_fetches = std::make_shared<std::atomic<size_t>>(0);
  const auto others = std::make_shared<std::atomic<size_t>>(0);
  proxies_.emplace_back().meddle = [for_fetches, others](std::span<char> piece, bool is_request) {
    wire::Header header;
    wire::Hello hello;
    wire::Decoder decoder(std::string_view(piece.data(), piece.size()));
    decoder(header);
    if (!is_request || header.type != wire::Type::kHello) return;
    decoder(hello);
    ++*(hello.role == wire::Role::kFetch ? for_fetches : others);
  };
  start_with_shard({Host::kNear});
  client_ = connect({.transport = Transport::kTcp});
  must(client_->contains(key_));
  const Lease held = lease();
  const size_t others_before = *others;
  const Time began = boot_time();
  EXPECT_EQ(*for_fetches, 0);
  EXPECT_TRUE(reads_range(held, 0, 2 * kMiB - 1));
  EXPECT_EQ(*for_fetches, 1);

  std::vector<std::string> copies(5, std::string(kShard, '\0'));
  std::vector<ReadItem> batch;
  batch.reserve(copies.size());
  for (std::string& copy : copies)
    batch.push_back({&held, std::as_writable_bytes(std::span(copy))});
  for (const auto& size : client_->read_many(batch)) EXPECT_EQ(must(size), kShard);
  for (const std::string& copy : copies) EXPECT_TRUE(copy == value_);
  EXPECT_EQ(*for_fetches, 2);
  EXPECT_LE(*others - others_before, (boot_time() - began) / 200ms);
}

TEST_F(Streams, EachHalfHasItsOwnStampAndNoChunkComesTwice) {
  start_with_shard();
  const Lease held = lease();
  for (const uint64_t offset : {uint64_t{0}, uint64_t{1}, kChunkSize - 1, kShard - 2 * kMiB}) {
    for (const uint64_t size : {2 * kMiB, 2 * kMiB + 1, 3 * kMiB + 777, kShard}) {
      const uint64_t before = fetched();
      EXPECT_TRUE(reads_range(held, offset, size)) << offset << " " << size;
      const uint64_t end = std::min(round_up(offset + size, kChunkSize), kShard);
      EXPECT_EQ(fetched() - before, end - offset / kChunkSize * kChunkSize + 2 * kStamp);
    }
  }
}

TEST_F(Streams, AMirrorIsFilledPieceByPiece) {
  start_with_shard({Host::kNear, Host::kFar});
  EXPECT_TRUE(get(key_) == value_);
  EXPECT_EQ(stat(0, "mirror_bytes"), kShard);
  EXPECT_EQ(fetched(), kShard + divide_up(kShard, kMiB) * kStamp);
}

TEST_F(Streams, DamageInEitherHalfFailsTheRead) {
  durable_ = true;
  start_with_shard();
  const Lease held = lease();
  const Extent first = held.address().front();
  const Extent last = held.address().back();
  std::fstream segment(segment_of(0), std::ios::in | std::ios::out | std::ios::binary);
  for (const uint64_t at : {first.offset, last.offset + last.length - 1}) {
    const auto place = static_cast<std::streamoff>(at);
    const auto sound = static_cast<char>(segment.seekg(place).get());
    segment.seekp(place).put(static_cast<char>(~sound)).flush();
    EXPECT_CONTAINS(error_text(held.read()), "checksum");
    segment.seekp(place).put(sound).flush();
    EXPECT_TRUE(must(held.read()) == value_);
  }
}

// The bytes stay as they were, so only the later half's stamp can tell.
TEST_F(Streams, AnObjectThatIsFreedBetweenTheHalvesFailsTheRead) {
  start_behind_proxy();
  std::string token;
  const auto free_after_one_half = [&] {
    if (!token.empty() && fetched() == kShard + kStamp) {
      client_->release(std::exchange(token, {}));
      must(client_->remove(key_));
    }
    return false;
  };
  const Lease held = lease({.transport = Transport::kTcp, .interrupted = free_after_one_half});
  token = held.token();
  proxies_[0].stall = 3s;
  EXPECT_CONTAINS(error_text(held.read()), "its memory was freed");
}

TEST_F(Streams, OnlyTheHalfThatIsCutOffIsFetchedAgain) {
  start_behind_proxy();
  const Lease held = lease();
  EXPECT_TRUE(must(held.read()) == value_);
  const uint64_t before = fetched();
  proxies_[0].pause = 30ms;  // So the other half goes on long after the break.
  proxies_[0].lose_request = true;
  EXPECT_TRUE(must(held.read()) == value_);
  EXPECT_EQ(fetched() - before, kShard + 2 * kStamp);
}

TEST_F(Streams, OneConnectionWillDoWhereTheNodeAllowsNoMore) {
  start_with_shard({Host::kFar}, {"--max-connections", "12"});
  const Lease held = lease();
  EXPECT_TRUE(reads_range(held, 0, kMiB));
  std::vector<Result<wire::Dialed>> crowd;
  while (crowd.empty() || crowd.back().ok()) {
    const Time end = boot_time() + kPatience;
    crowd.push_back(wire::greet(wire::connect_tcp(nodes_[0]->address(), end), {}, {}, end));
  }
  EXPECT_CONTAINS(error_text(crowd.back()), "connections");
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(must(held.read()) == value_);
}

TEST_F(Streams, AGetTurnsToTheOtherCopyWhenItsNodeIsKilled) {
  start({Host::kFar, Host::kFar}, {"--memory", "40MiB"});
  key_ = key_on({0, 1});
  put(key_, value_);
  const Client reader = connect({.transport = Transport::kTcp});
  const SlowLink slow;
  auto reading = std::async([&] { return reader.get(key_); });
  ASSERT_TRUE(eventually([&] { return total("fetched_bytes") >= kShard; }));
  node_ = fetched() > 0 ? 1 : 0;
  nodes_[1 - node_]->kill();
  EXPECT_TRUE(must(reading.get()) == value_);
  EXPECT_GT(fetched(), kShard / 3);  // A half that came whole before the kill is not fetched again.
}

}  // namespace
}  // namespace leasehold::support
