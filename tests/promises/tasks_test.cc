// Many calls at once on one thread, over the connections that they share.
#include <latch>

#include "rpc/executor.h"
#include "support/fixture.h"

namespace leasehold::support {
namespace {

class Tasks : public NodeTest {
 protected:
  void run(size_t count, const std::function<void(size_t)>& each) {
    std::latch done(static_cast<ptrdiff_t>(count));
    rpc::Executor executor;
    for (size_t i = 0; i < count; ++i) {
      executor.start([&, i] {
        EXPECT_NO_THROW(each(i));
        done.count_down();
      });
    }
    done.wait();
  }
};
ON_BOTH_TRANSPORTS(Tasks);

TEST_P(Tasks, ShareAFewConnectionsForValuesOfEverySize) {
  // The last call waits for all the rest.
  start({"--memory", "256MiB"}, {.timeout = kSanitized ? kPatience : 10s});
  run(200, [&](size_t i) {
    const std::string value = test_value(i, i % 10 == 0 ? 5'000'000 : i * i * 9);
    put(numbered("key", i), value, {{.reads = 1}});
    EXPECT_TRUE(get(numbered("key", i)) == value);
    EXPECT_FALSE(contains(numbered("key", i)));
  });
  EXPECT_LE(stat("connections"), 20U);
}

TEST_P(Tasks, ThatWaitAreWokenByOthersOnTheSameConnection) {
#ifdef __SANITIZE_THREAD__
  constexpr size_t kWaits = 50;  // It tracks each task as a thread.
#else
  constexpr size_t kWaits = 1000;
#endif
  start();
  run(2 * kWaits, [&](size_t i) {
    const std::string key = numbered("key", i % kWaits);
    if (i < kWaits) {
      EXPECT_EQ(must(client_->get(key, kPatience)), key);
    } else {
      put(key, key);
    }
  });
  EXPECT_LE(stat("connections"), 4U);
}

TEST_P(Tasks, OneThatIsInterruptedInMidValueSpoilsNoOther) {
  start({"--memory", "256MiB"});
  const std::string value = test_value(1, 3'000'000);
  std::vector<std::shared_ptr<rpc::Task>> doomed;
  run(41, [&](size_t i) {
    if (i == 40) {
      for (const auto& task : doomed) {
        rpc::sleep(300us);
        task->interrupt();
      }
    } else if (i % 2 == 0) {
      doomed.push_back(rpc::Task::current()->shared_from_this());
      while (error_code(client_->put("doomed", as_bytes(value))) != Errc::kInterrupted) {
      }
    } else {
      for (int round = 0; round < 5; ++round) put(numbered("key", i), value);
      EXPECT_TRUE(get(numbered("key", i)) == value);
    }
  });
  EXPECT_TRUE(get("doomed").value_or(value) == value);
}

// A grant that is lost expires, and counts as a read.
TEST_P(Tasks, WritesThatAreInterruptedCostNoOtherCallItsGrant) {
  start({"--memory", "64MiB"});
  put("rollout", "value", {{.keep = true}});
  const std::string large(3'000'000, 'x');
  constexpr uint64_t kGets = 300;
  rpc::Executor executor;
  std::latch done(1);
  executor.start([&] {
    for (uint64_t i = 0; i < kGets; ++i) {
      const auto writer = executor.start([&, i] {
        i % 10 == 0 ? void(client_->put("doomed", as_bytes(large))) : void(client_->remove("none"));
      });
      executor.start([writer, i] {
        rpc::sleep(i % 30 * 5us);
        writer->interrupt();
      });
      EXPECT_EQ(error_text(client_->lease("rollout")), "no error");
    }
    done.count_down();
  });
  done.wait();
  executor.stop();
  EXPECT_EQ(stat("grants"), kGets);
  EXPECT_TRUE(stat_becomes("leased_bytes", 0));
}

}  // namespace
}  // namespace leasehold::support
