#include "queue/directory.h"

#include <gtest/gtest.h>

#include <thread>

namespace leasehold::queue {
namespace {

using Add = Directory::Add;

// These two names have different locks. It would never end if they had one.
TEST(Directory, AQueueThatIsInUseHoldsUpNoOther) {
  Directory queues;
  for (const char* name : {"answers", "rollouts"})
    const Directory::One own(queues, name, Add::kIfFew);
  const Directory::One busy(queues, "answers", Add::kNever);
  std::jthread([&] {
    const Directory::One other(queues, "rollouts", Add::kNever);
    EXPECT_NE(other.get(), nullptr);
  }).join();
}

TEST(Directory, AnIdleQueueSleepsUntilItIsLookedUp) {
  Directory queues;
  const auto use = [&] { const Directory::One own(queues, "answers", Add::kIfFew); };
  const auto tended_at = [&](Time now) {
    const Directory::All all(queues);
    return queues.to_tend(now).size();
  };
  use();
  for (Time now = 1s; now <= 5s; now += 1s) {
    EXPECT_EQ(tended_at(now), 1);
    EXPECT_EQ(tended_at(now + 20ms), now < 4s ? 1 : 0);
  }
  use();
  EXPECT_EQ(tended_at(5s + 40ms), 1);
  EXPECT_EQ(tended_at(11min), 0);
  EXPECT_EQ(tended_at(11min + 20ms), 0);
}

TEST(Directory, ThreadsThatAddAndUseTheSameQueuesLoseNoChange) {
  constexpr uint64_t kNames = 300;
  constexpr uint64_t kThreads = 4;
  Directory queues;
  {
    std::array<std::jthread, kThreads> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (uint64_t i = 0; i < 100 * kNames; ++i) {
          const Directory::One own(queues, std::to_string(i / 100), Add::kAlways);
          ++own.get()->limit;
        }
      });
    }
  }
  const Directory::All all(queues);
  EXPECT_EQ(std::distance(queues.begin(), queues.end()), kNames);
  for (const auto& [name, queue] : queues) EXPECT_EQ(queue.limit, 100 * kThreads) << name;
}

}  // namespace
}  // namespace leasehold::queue
