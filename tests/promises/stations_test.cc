// A client on the node's host is served on its own core, wherever the kernel puts it.
#include "wire/stations.h"

#include <sched.h>

#include <thread>

#include "support/fixture.h"
#include "wire/pin.h"

namespace leasehold::support {
namespace {

void move_this_thread(int core) { ASSERT_TRUE(wire::Pin().set(core)); }

class Wandering : public NodeTest {
 protected:
  // Each step of each put, lease, read and release is on another core than the last.
  void wander(const std::string& prefix) {
    const std::vector<int> cores = wire::usable_cores();
    size_t step = 0;
    const auto hop = [&] { move_this_thread(cores[step++ % cores.size()]); };
    for (uint64_t i = 0; i < 60; ++i) {
      const std::string value = test_value(i, 1 + i * i * 250);
      hop();
      put(numbered(prefix, i), value, {.retention = {.reads = 1}, .wait = kPatience});
      hop();
      const Lease held = lease(numbered(prefix, i));
      hop();
      EXPECT_TRUE(must(held.read()) == value);
      hop();
    }
  }

  void wander_at_once() {
    std::vector<std::jthread> threads;
    for (const char* prefix : {"a", "b", "c"}) threads.emplace_back([=, this] { wander(prefix); });
  }
};
ON_BOTH_TRANSPORTS(Wandering);

TEST_P(Wandering, ThreadsGetRightAnswersAndLoseNoRelease) {
  start();
  wander_at_once();
  EXPECT_TRUE(stat_becomes("consumed", 180));
  EXPECT_GT(stat("summonses"), 0U);
}

TEST_P(Wandering, ThreadsAreServedByANodeWithNoStations) {
  start({"--no-stations"});
  wander_at_once();
  EXPECT_TRUE(stat_becomes("consumed", 180));
  EXPECT_EQ(stat("summonses"), 0U);
}

TEST_P(Wandering, ThreadsAreServedByANodeThatMayUseOneCore) {
  cpu_set_t all{};
  ASSERT_EQ(sched_getaffinity(0, sizeof all, &all), 0);
  move_this_thread(wire::usable_cores()[0]);
  start();
  ASSERT_EQ(sched_setaffinity(0, sizeof all, &all), 0);
  wander_at_once();
  EXPECT_TRUE(stat_becomes("consumed", 180));
}

TEST_P(Wandering, ThreadsAreServedByANodeWithTooFewFilesForStations) {
  node_.emplace(Arguments{"--threads", "1", "--fetch-threads", "1"},
                Arguments{"prlimit", "--nofile=47"});
  ASSERT_TRUE(node_->ready()) << node_->log();
  client_ = connect();
  wander_at_once();
  EXPECT_TRUE(stat_becomes("consumed", 180));
  EXPECT_EQ(stat("summonses"), 0U);
  EXPECT_CONTAINS(node_->log(), "running no stations");
}

}  // namespace
}  // namespace leasehold::support
