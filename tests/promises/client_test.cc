// What a client leaves behind, and what it costs others, when things go wrong around it.
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "support/fixture.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

using Clients = NodeTest;
ON_BOTH_TRANSPORTS(Clients);

bool maps(const std::string& path) {
  std::ostringstream text;
  text << std::ifstream("/proc/self/maps").rdbuf();
  return text.str().find(path) != std::string::npos;
}

TEST_P(Clients, NoPutIsRefusedBecauseALargeOneIsBeingReserved) {
  start({"--memory", "64MiB", "--threads", "4"});
  std::atomic<bool> done{false};
  const auto put_until_done = [&](const std::string& key, uint64_t size) {
    const std::string value = test_value(1, size);
    while (!done) put(key, value);
  };
  auto first = std::async(put_until_done, "small", 10);
  auto second = std::async(put_until_done, "smaller", 1);
  const Raw large(node_->address(), wire::Role::kControl);
  const std::string pair = Raw::frame(wire::Reserve{1, 4 * kMiB}) + Raw::frame(wire::Cancel{1});
  for (int i = 0; i < (kSanitized ? 500 : 20'000); ++i) {
    large.send(pair);
    EXPECT_EQ(large.reply()->header.status, wire::Status::kOk);
    large.reply();
  }
  done = true;
  first.get();
  second.get();
}

TEST_P(Clients, AnInterruptedPutLeavesTheQueueThoughAChildHasItsSocket) {
  std::atomic<bool> stop{false};
  start({}, {.interrupted = [&] { return stop.load(); }});
  put("kept", test_value(1, kMost), {{.keep = true}});
  const pid_t child = fork();
  if (child == 0) {
    alarm(2 * kPatience / 1s);
    pause();
  }
  auto waiting = std::async(
      [&] { return client_->put("more", as_bytes(test_value(2, kMost)), {.wait = 1h}); });
  const Raw watcher(node_->address(), wire::Role::kControl);
  const auto waiters_become = [&](const std::string& count) {
    return eventually([&] {
      return watcher.call(wire::StatsRequest{}).json().find("\"room_waiters\":" + count) !=
             std::string::npos;
    });
  };
  EXPECT_TRUE(waiters_become("1"));
  stop = true;
  EXPECT_EQ(error_code(waiting.get()), Errc::kInterrupted);
  EXPECT_TRUE(waiters_become("0"));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST_P(Clients, ALeaseThatItsNodeHasDisownedIsNotRenewedAgain) {
  start_durable({"--lease-ttl", "3s"});
  put("key", "value");
  const Lease held = lease("key");
  const View view = must(held.view());
  node_->restart();
  ASSERT_TRUE(eventually([&] { return held.remaining() == 0s; }));
  EXPECT_LE(stat("stale_releases"), 1U);  // A token of an earlier process counts as one.
}

TEST_P(Clients, RenewingALeaseThatAViewAlsoRenewsSucceeds) {
  start({"--lease-ttl", "1s"});
  put("key", "value");
  Lease held = lease("key");
  const View view = must(held.view());
  const auto renew_often = [&] {
    for (int i = 0; i < 500; ++i) must(held.renew());
  };
  auto other = std::async(renew_often);
  renew_often();
  other.get();
  must(view.check());
}

class SharedMemoryClient : public NodeTest {
  Transport transport() const override { return Transport::kShm; }
};

TEST_F(SharedMemoryClient, LetsGoOfADeadNodesSegmentWhileIdle) {
  start_durable();
  put("key", "value");
  std::this_thread::sleep_for(3s);  // Until the client has no chores left.
  ASSERT_TRUE(maps(scratch_.path("segment")));
  node_->kill();  // Its mounts go with it, and with them the name of the folder.
  EXPECT_TRUE(eventually([&] { return !maps("/segment"); }));
}

TEST_F(SharedMemoryClient, FallsBackToTcpWithoutAddressSpaceForTheSegment) {
  if (kSanitized) GTEST_SKIP() << "a sanitizer needs unlimited address space";
  start({"--max-objects", "100000000"});
  EXPECT_TRUE(in_child_process([&] {
    const rlimit limit{8 * kGiB, 8 * kGiB};
    setrlimit(RLIMIT_AS, &limit);
    const Client automatic = must(Client::open(node_->address()));
    return automatic.put("key", as_bytes("value")).ok() && must(automatic.get("key")) == "value" &&
           error_code(connect().get("key")) == Errc::kInvalidArgument;
  }));
}

}  // namespace
}  // namespace leasehold::support
