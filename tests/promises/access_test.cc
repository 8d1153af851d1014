// The shared secret, and what a node refuses to start with.
#include <fstream>

#include "support/fixture.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

constexpr const char* kSecret = "correct horse battery staple";

using Secret = NodeTest;
ON_BOTH_TRANSPORTS(Secret);

TEST_P(Secret, OnlyAClientThatHoldsItGetsIn) {
  const std::string file = scratch_.write("secret", std::string(kSecret) + "\n");
  start({"--secret-file", file}, {.secret = kSecret});
  put("key", test_value(1, kMiB));
  EXPECT_TRUE(must(connect({.secret_file = file}).get("key")) == test_value(1, kMiB));
  for (const char* wrong : {"", "correct horse battery stapler"}) {
    const Client stranger = connect({.secret = wrong});
    EXPECT_EQ(error_code(stranger.get("key")), Errc::kUnauthorized);
    EXPECT_EQ(error_code(stranger.remove("key")), Errc::kUnauthorized);
    EXPECT_EQ(error_code(stranger.stats()), Errc::kUnauthorized);
  }
  EXPECT_TRUE(contains("key"));
  EXPECT_EQ(node_->log().find(kSecret), std::string::npos);
}

TEST_P(Secret, AClientThatHoldsOneRefusesANodeThatDoesNot) {
  start({}, {.secret = kSecret});
  EXPECT_EQ(error_code(client_->put("key", as_bytes("private"))), Errc::kUnauthorized);
}

class Handshake : public TcpNodeTest {
  void SetUp() override {
    start({"--secret-file", scratch_.write("secret", kSecret)}, {.secret = kSecret});
  }
};

TEST_F(Handshake, EveryKindOfConnectionNeedsTheSecret) {
  const std::string local =
      Raw(node_->address(), wire::Role::kControl, kSecret).welcome().local_socket.name;
  const Time deadline = boot_time() + kPatience;
  for (const wire::Role role : {wire::Role::kControl, wire::Role::kFetch, wire::Role::kPeer}) {
    EXPECT_EQ(error_code(wire::greet(wire::connect_tcp(node_->address(), deadline), role, {"wrong"},
                                     deadline)),
              Errc::kUnauthorized);
  }
  EXPECT_EQ(error_code(wire::greet(wire::connect_local(local), {}, {"wrong"}, deadline)),
            Errc::kUnauthorized);
}

TEST_F(Handshake, NoRequestIsServedBeforeIt) {
  put("key", "value");
  const Raw raw(node_->address());
  raw.reply();
  EXPECT_NE(raw.call(wire::Remove{.key = "key"}).header.status, wire::Status::kOk);
  EXPECT_FALSE(raw.reply());
  EXPECT_TRUE(contains("key"));
}

// These nodes run in namespaces of their own, where there is no network and /dev/shm is private.
class Isolated : public testing::Test {
  void SetUp() override {
    if (std::system("unshare --map-root-user --mount --net true") != 0) {
      GTEST_SKIP() << "this user cannot make namespaces";
    }
  }
};

Arguments after(const std::string& script) {
  return {"unshare", "--map-root-user",          "--mount", "--net", "sh",
          "-c",      script + " && exec \"$@\"", "sh"};
}

TEST_F(Isolated, ANodeListensBeyondLoopbackOnlyWithASecretOrWhenToldTo) {
  const Arguments no_network{"unshare", "--map-root-user", "--net"};
  const NodeProcess bare({"--listen", "0.0.0.0:0"}, no_network);
  EXPECT_FALSE(bare.ready());
  EXPECT_CONTAINS(bare.log(), "--secret-file");
  const Scratch scratch;
  for (const std::string& flag :
       {"--secret-file=" + scratch.write("secret", kSecret), {"--allow-unauthenticated"}}) {
    const NodeProcess node({"--listen", "0.0.0.0:0", flag}, no_network);
    EXPECT_TRUE(node.ready()) << node.log();
  }
}

TEST_F(Isolated, ANodeRefusesToAdvertiseAnAddressOfItsOwnThatItDoesNotListenOn) {
  const Arguments host = after("ip link set lo up && ip address add 198.18.0.1/24 dev lo");
  for (const auto& [listen, works] :
       {std::pair{"127.0.0.1:7400", false}, {"0.0.0.0:7401", false}, {"0.0.0.0:7400", true}}) {
    const NodeProcess node(
        {"--listen", listen, "--advertise", "198.18.0.1:7400", "--allow-unauthenticated"}, host);
    EXPECT_EQ(node.ready(), works) << listen;
    EXPECT_EQ(node.log().find("nothing listens there") == std::string::npos, works) << node.log();
  }
}

TEST_F(Isolated, ANodeNamesTheLimitThatStopsIt) {
  // These cgroup files are fakes, which only this node sees.
  const std::string cgroup =
      "mount -t tmpfs tmpfs /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir memory && "
      "echo 8000000 | tee memory.max > memory/memory.limit_in_bytes";
  for (const auto& [limit, cause] : {std::pair{cgroup, "memory limit of"},
                                     {"ulimit -f 1000", "ulimit -f"},
                                     {"ulimit -n 32", "ulimit -n"}}) {
    const NodeProcess node({"--memory", "64MiB"}, after(limit));
    EXPECT_FALSE(node.ready());
    EXPECT_LT(node.exit_code(), 128);
    EXPECT_CONTAINS(node.log(), cause);
  }
}

using FieldFailureInIsolation = Isolated;

Arguments with_shared_memory(const std::string& size) {
  return {"unshare", "--map-root-user",
          "--mount", "sh",
          "-c",      "mount -t tmpfs -o size=" + size + " tmpfs /dev/shm && exec \"$@\"",
          "sh"};
}

TEST_F(FieldFailureInIsolation, UnreservedPages) {
  const NodeProcess refused({"--memory", "64MiB"}, with_shared_memory("32m"));
  EXPECT_FALSE(refused.ready());
  EXPECT_LT(refused.exit_code(), 128);
  EXPECT_CONTAINS(refused.log(), "/dev/shm");

  // This one has room for its arena, and too little for the keys of all that the arena could hold.
  const NodeProcess tight({}, with_shared_memory("24m"));
  ASSERT_TRUE(tight.ready()) << tight.log();
  const Client client = must(Client::open(tight.address()));
  const auto key = [](uint64_t i) { return numbered(std::string(1000, 'k'), i); };
  uint64_t stored = 0;
  Maybe<Version> result;
  while ((result = client.put(key(stored), as_bytes("value"), {{.keep = true}})).ok()) ++stored;
  EXPECT_EQ(error_code(result), Errc::kFull) << error_text(result);
  ASSERT_GT(stored, 0U);
  for (uint64_t i = 0; i < stored; ++i) ASSERT_EQ(must(client.get(key(i))), "value");
}

TEST_F(FieldFailureInIsolation, SharedMemoryThatSomethingElseHasFilled) {
  const NodeProcess node({}, with_shared_memory("24m"));
  ASSERT_TRUE(node.ready()) << node.log();
  std::ofstream(numbered("/proc/", node.pid()) + "/root/dev/shm/filler")
      << std::string(24 * kMiB, 'x');
  const Client client = must(Client::open(node.address()));
  for (uint64_t i = 0; i < kMemory / (32 * kKiB); ++i)
    must(client.put(numbered("typical", i), as_bytes(test_value(i, 32 * kKiB))));
  Maybe<Version> result;
  for (uint64_t i = 0; result.ok(); ++i)
    result = client.put(numbered("tiny", i), {}, {{.keep = true}});
  EXPECT_CONTAINS(error_text(result), "/dev/shm) is full");
  EXPECT_CONTAINS(node.log(), "the segment in /dev/shm is full");
}

}  // namespace
}  // namespace leasehold::support
