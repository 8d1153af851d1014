#include "rpc/executor.h"

#include <gtest/gtest.h>

#include <latch>
#include <set>
#include <thread>

namespace leasehold::rpc {
namespace {

TEST(Executor, RunsThousandsOfWaitingTasksOnOneThread) {
  constexpr int kTasks = 2000;
  std::set<std::thread::id> threads;
  std::atomic<bool> go{false};
  std::latch waiting(kTasks);
  std::latch done(kTasks);
  Executor executor;
  std::vector<std::shared_ptr<Task>> tasks(kTasks);
  for (std::shared_ptr<Task>& task : tasks) {
    task = executor.start([&] {
      threads.insert(std::this_thread::get_id());
      waiting.count_down();
      while (!go) Task::current()->park();
      done.count_down();
    });
  }
  waiting.wait();
  EXPECT_FALSE(done.try_wait());
  go = true;
  for (const std::shared_ptr<Task>& task : tasks) task->unpark();
  done.wait();
  EXPECT_EQ(threads.size(), 1U);
  EXPECT_EQ(Task::current(), nullptr);
}

TEST(SpareFibers, AreKeptWhileWavesOfTasksNeedThemAndThenDropped) {
  SpareFibers spares;
  int made = 0;
  Time now = 1h;
  for (; now < 1h + 5s; now += 100ms) {
    std::vector<std::unique_ptr<Fiber>> wave(256);
    for (std::unique_ptr<Fiber>& fiber : wave) {
      fiber = spares.take();
      made += fiber ? 0 : 1;
      if (!fiber) fiber = Fiber::make([] {});
    }
    for (std::unique_ptr<Fiber>& fiber : wave) spares.keep(std::move(fiber));
    spares.trim(now);
  }
  EXPECT_EQ(made, 256);
  EXPECT_EQ(spares.trim(spares.trim(now + 1s)), kNever);
  EXPECT_EQ(spares.size(), SpareFibers::kAlwaysKept);
}

TEST(Executor, WakesSleepersInTheOrderOfTheirTimes) {
  std::vector<int> order;
  std::latch done(3);
  Executor executor;
  const Time start = boot_time();
  executor.start([&] {
    for (const int ms : {30, 10, 20}) {
      executor.start([&, ms] {
        Task::current()->park(start + ms * 1ms);
        EXPECT_GE(boot_time() - start, ms * 1ms);
        order.push_back(ms);
        done.count_down();
      });
    }
  });
  done.wait();
  EXPECT_EQ(order, (std::vector{10, 20, 30}));
}

TEST(Executor, AnUnparkThatComesFirstIsNotLost) {
  std::latch done(1);
  Executor executor;
  executor.start([&] {
    Task::current()->unpark();
    Task::current()->park();
    done.count_down();
  });
  done.wait();
  EXPECT_TRUE(done.try_wait());
}

TEST(Executor, InterruptsItsTasksWhenItStops) {
  int ended = 0;
  Executor executor;
  for (int i = 0; i < 3; ++i) {
    executor.start([&] {
      while (!Task::current()->interrupted()) sleep(1h);
      ++ended;
    });
  }
  executor.stop();
  EXPECT_EQ(ended, 3);
}

// A busy machine only makes the turns fewer.
TEST(Executor, DoesNotSpinWhileItStopsAndATaskStillWaits) {
  int turns = 0;
  Executor executor;
  executor.start([&] {
    while (!Task::current()->interrupted()) sleep(1h);
    for (const Time end = boot_time() + 50ms; boot_time() < end; ++turns) sleep(1h);
  });
  executor.stop();
  EXPECT_LE(turns, 100);
}

}  // namespace
}  // namespace leasehold::rpc
