// Runs any number of blocking calls on one thread. Each is a task with a stack of its own, and
// gives way to the others wherever it would wait for a node. They share the thread's connections.
//
// A task must hold no lock while it waits, and must block in no other way.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "rpc/fiber.h"
#include "rpc/thread.h"

namespace leasehold::rpc {

// Any thread may call its methods, for as long as its executor exists.
class Task : public std::enable_shared_from_this<Task> {
 public:
  Task(Executor& executor, std::function<void()> body)
      : executor_(executor), body_(std::move(body)) {}

  // Null on a thread that is not running one.
  static Task* current();

  // Its client calls end with kInterrupted from now on.
  void interrupt();
  bool interrupted() const { return interrupted_; }
  // Ends its present or next park().
  void unpark();
  // Call on the task. It returns by `until`, and may return early for no reason.
  void park(Time until = kNever);

 private:
  friend class Executor;

  Executor& executor_;
  std::function<void()> body_;
  std::atomic<bool> interrupted_{false};
  // The rest is for the executor's thread.
  std::unique_ptr<Fiber> fiber_;
  bool queued_ = false;
};

class Executor {
 public:
  Executor() = default;
  ~Executor() { stop(); }

  // Interrupts the tasks, and waits for them. No other thread may start one from then on.
  void stop();

  // Any thread may call it. The first call starts the thread.
  std::shared_ptr<Task> start(std::function<void()> body);

 private:
  friend class Task;

  void wake(std::shared_ptr<Task> task);
  void enqueue(std::shared_ptr<Task> task);
  void run();
  bool take_woken();  // False once it is time to stop.
  void resume(Task& task);

  Mutex mutex_;
  std::vector<std::shared_ptr<Task>> woken_ ABSL_GUARDED_BY(mutex_);
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  Fd bell_;
  std::optional<Thread> thread_;
  // The rest is for the thread.
  std::deque<std::shared_ptr<Task>> runnable_;
  std::multimap<Time, std::shared_ptr<Task>> parked_;
  std::vector<std::unique_ptr<Fiber>> spare_fibers_;
  bool has_work_ = false;
};

// It works on a task and on a plain thread. A task's sleep ends early if it is unparked.
void sleep(Duration duration);

}  // namespace leasehold::rpc
