// P5 and P7: what a node's death does to old leases, and what a restart brings back.
#include <absl/strings/escaping.h>
#include <fcntl.h>

#include <future>
#include <random>
#include <thread>

#include "base/fd.h"
#include "base/key.h"
#include "segment/layout.h"
#include "support/fixture.h"

namespace leasehold::support {
namespace {

using Restart = NodeTest;
ON_BOTH_TRANSPORTS(Restart);

TEST_P(Restart, P5_AnOldLeaseFailsWhetherOrNotTheNodeIsBack) {
  start_durable();
  put("small", "value");
  put("large", test_value(1, kMiB));
  put("empty", "");
  std::vector<Lease> old;
  for (const char* key : {"small", "large", "empty"}) must(old.emplace_back(lease(key)).read());
  const auto expect_invalid = [&] {
    for (Lease& each : old) {
      EXPECT_EQ(error_code(each.read()), Errc::kLeaseInvalid) << each.size();
      EXPECT_EQ(error_code(each.view()), Errc::kLeaseInvalid) << each.size();
    }
  };
  node_->kill();
  expect_invalid();
  node_->restart();
  EXPECT_EQ(get("small"), "value");
  expect_invalid();
  EXPECT_EQ(error_code(old[0].renew()), Errc::kLeaseInvalid);
}

TEST_P(Restart, P5_AnOldLeaseAndTokenMeanNothingToANewNodeWithTheSameLayout) {
  start();
  put("key", test_value(1, kMost));
  const Lease old = lease("key");
  node_->restart();
  EXPECT_EQ(get("key"), std::nullopt);
  put("key", test_value(1, kMost));
  const Lease fresh = lease("key");
  EXPECT_NE(fresh.version(), old.version());
  EXPECT_EQ(error_code(old.read()), Errc::kLeaseInvalid);
  client_->release(old.token());
  EXPECT_FALSE(fits(kMost, 100ms));
}

TEST_P(Restart, P1_AnOpenViewOutlastsACleanStopOfANodeThatHasNoSegment) {
  start();
  const std::string value = test_value(1, 100 * kKiB);
  put("before", "other");
  put("key", value);
  const Lease held = lease("key");
  const View view = must(held.view());
  node_->stop();
  EXPECT_TRUE(as_text(view.bytes()) == value);
}

TEST_P(Restart, P5_AGetCutOffAfterItsGrantRetriesByItself) {
  start_durable();
  const std::string value = test_value(1, kMiB);
  put("key", value);
  std::string buffer;
  int rounds = 0;
  const std::vector<std::string_view> keys{"key"};
  auto results = client_->get_many_with(keys, [&](std::span<BufferRequest> requests) {
    if (++rounds == 1) node_->restart();
    buffer.assign(requests[0].size, '\0');
    requests[0].data = reinterpret_cast<std::byte*>(buffer.data());
  });
  EXPECT_EQ(must(results.at(0)), value.size());
  EXPECT_TRUE(buffer == value);
  EXPECT_EQ(rounds, 2);
}

TEST_P(Restart, InAnotherTimeNamespaceKeepsEachTtlAndLease) {
  if (std::system("unshare --map-root-user --time true") != 0) GTEST_SKIP() << "no time namespaces";
  const Arguments flags{"--segment", scratch_.path("segment")};
  const auto start_ahead_by = [&](const std::string& seconds) {
    node_.reset();
    node_.emplace(flags, Arguments{"unshare", "--map-root-user", "--time", "--boottime", seconds});
    client_ = connect();
  };
  start_ahead_by("100000");
  put("hour", "value", {.retention = {.ttl = 1h}});
  put("leased", test_value(1, kMost));
  const Lease held = lease("leased");
  start_ahead_by("200000");
  EXPECT_EQ(get("hour"), "value");
  EXPECT_FALSE(fits(kMost));
  put("second", "value", {.retention = {.ttl = 1s}});
  start_ahead_by("0");
  EXPECT_EQ(get("hour"), "value");
  EXPECT_TRUE(eventually([&] { return !contains("second"); }));
}

TEST_P(Restart, ADeadNodeIsAnErrorAndNeverAMiss) {
  start({}, {.timeout = 300ms});
  node_->kill();
  EXPECT_EQ(error_code(client_->get("key")), Errc::kUnavailable);
  EXPECT_EQ(error_code(client_->contains("key")), Errc::kUnavailable);
  EXPECT_EQ(error_code(client_->list("")), Errc::kUnavailable);
}

TEST_P(Restart, RetentionAndCountedReadsComeBack) {
  start_durable();
  put("kept", "a", {{.keep = true}});
  put("twice", "b", {{.reads = 2}});
  put("consumed", "c", {{.reads = 1}});
  EXPECT_TRUE(get("twice") && get("consumed"));
  ASSERT_TRUE(stat_becomes("releases", 2));
  node_->restart();
  flood();
  EXPECT_EQ(get("kept"), "a");
  EXPECT_EQ(get("consumed"), std::nullopt);
  EXPECT_EQ(get("twice"), "b");
  EXPECT_TRUE(eventually([&] { return !contains("twice"); }));
}

TEST_P(Restart, ALeaseVoidedByARestartLeavesItsObjectEvictableOnlyIfItWasRead) {
  start_durable({"--lease-ttl", "300ms", "--max-clock-skew", "10ms"});
  put("once", test_value(1, kMost), {{.reads = 1}});
  lease("once").abandon();
  node_->restart();
  ASSERT_TRUE(stat_becomes("leased_bytes", 0));
  EXPECT_FALSE(fits(kMost));
  Lease held = lease("once");
  must(held.read());
  held.abandon();
  node_->restart();
  EXPECT_TRUE(contains("once"));
  EXPECT_TRUE(fits(kMost, kPatience));
}

using SegmentFile = TcpNodeTest;

TEST_F(SegmentFile, ASecondNodeIsRefusedAndTheFirstCarriesOn) {
  start_durable();
  put("key", "value");
  const NodeProcess second({"--segment", scratch_.path("segment")});
  EXPECT_FALSE(second.ready());
  EXPECT_CONTAINS(second.log(), "in use");
  EXPECT_EQ(get("key"), "value");
}

TEST_F(SegmentFile, DamageIsNamedIsNeverAMissAndWipesNothingElse) {
  start_durable();
  put("the key to damage", "value");
  put("another", "intact");
  node_->kill();
  const std::string path = scratch_.path("segment");
  const size_t size = std::filesystem::file_size(path);
  const Mapping file =
      map_memory(size, PROT_READ | PROT_WRITE, MAP_SHARED, Fd(open(path.c_str(), O_RDWR)).get());
  const uint32_t shard = Key("the key to damage").partition() % segment::kShards;
  std::byte& letter = file.get()[segment::Geometry::for_memory(kMemory, 0).heap_offset(shard)];
  ASSERT_EQ(letter, std::byte{'t'});
  std::byte& cluster = file.get()[segment::kStateOffset];
  cluster ^= std::byte{1};
  node_->restart();
  EXPECT_FALSE(node_->ready());
  EXPECT_CONTAINS(node_->log(), "damaged");
  cluster ^= std::byte{1};
  node_->restart();
  EXPECT_EQ(get("the key to damage"), "value");

  node_->kill();
  letter ^= std::byte{1};
  node_->restart();
  EXPECT_CONTAINS(node_->log(), "closed until `leasehold recover`");
  EXPECT_FALSE(connect({.timeout = 500ms}).get("the key to damage").ok());
  EXPECT_EQ(get("another"), "intact");
}

// Owns its keys, and reads each one before it writes it again, so no loss can hide.
class Writer {
 public:
  Writer(Client client, uint64_t seed) : client_(std::move(client)), seed_(seed), random_(seed) {}

  void step() {
    const size_t index = random_() % keys_.size();
    check(index);
    Expected& key = keys_.at(index);
    const uint64_t dice = random_() % 8;
    if (dice == 0) {
      must(client_.remove(name(index)));
      key = {};
      return;
    }
    key.keep = dice == 1;
    key.value = test_value(random_(), random_() % (size_t{1} << random_() % 19));
    key.version = must(client_.put(name(index), as_bytes(*key.value),
                                   {.retention = {.keep = key.keep}, .wait = kPatience}))
                      .value();
  }

  void check_all(const Scratch& scratch) {
    for (size_t index = 0; index < keys_.size(); ++index) check(index);
    const std::string log = scratch.read("evictions");
    for (const std::string& miss : misses_) ASSERT_NE(log.find(miss), log.npos) << "lost " << miss;
  }

 private:
  struct Expected {
    std::optional<std::string> value;
    Version version = 0;
    bool keep = false;
  };

  std::string name(size_t index) const { return numbered(numbered("writer", seed_) + "/", index); }

  void check(size_t index) {
    Expected& key = keys_.at(index);
    const std::optional<std::string> found = must(client_.get(name(index)));
    if (!found && key.value && !key.keep) {
      misses_.push_back(numbered(absl::BytesToHexString(name(index)) + " ", key.version) + "\n");
      key = {};
    }
    if (found != key.value) throw std::runtime_error(name(index) + " is lost, wrong or back");
  }

  Client client_;
  uint64_t seed_;
  std::mt19937_64 random_;
  std::array<Expected, 150> keys_;
  std::vector<std::string> misses_;
};

using Kills = TcpNodeTest;

TEST_F(Kills, P7_NoAcknowledgedObjectIsLostOrWrongAfterTwoHundredUnderLoad) {
  start_durable({"--lease-ttl", "500ms", "--max-clock-skew", "10ms", "--eviction-log",
                 scratch_.path("evictions")});
  std::atomic<bool> done{false};
  std::atomic<uint64_t> steps{0};
  const auto work = [&, address = node_->address()](uint64_t seed) {
    const Transport transport = seed % 2 == 0 ? Transport::kShm : Transport::kTcp;
    Writer writer(must(Client::open(address, {.transport = transport, .timeout = kPatience})),
                  seed);
    for (; !done; ++steps) writer.step();
    writer.check_all(scratch_);
  };
  std::vector<std::future<void>> writers;
  for (uint64_t seed = 0; seed < 4; ++seed) writers.push_back(std::async(work, seed));
  std::mt19937 random(1);
  for (int kills = 0; kills < (kSanitized ? 30 : 200) && node_->ready(); ++kills) {
    const uint64_t target = steps + 20 + random() % 100;
    if (!eventually([&] { return steps > target; })) {
      ADD_FAILURE() << "no progress after kill " << kills;
      break;
    }
    node_->restart();
  }
  done = true;
  EXPECT_TRUE(node_->ready()) << node_->log();
  for (std::future<void>& writer : writers) writer.get();
  EXPECT_NE(scratch_.read("evictions"), "") << "the node was never full";
}

}  // namespace
}  // namespace leasehold::support
