// Runs any number of blocking calls on one thread. Each is a task with a stack of its own, and
// gives way to the others wherever it would wait for a node. They share the thread's connections.
//
// Stacks are limited, so later tasks wait their turn to begin. Those that may wait for others have
// an allowance of their own, and so cannot keep out the tasks that would end their waits.
//
// A task must hold no lock while it waits, and must block in no other way.
#pragma once

#include <poll.h>

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"
#include "leasehold/result.h"
#include "rpc/spare_fibers.h"
#include "rpc/thread.h"

namespace leasehold::rpc {

// Any thread may call its methods, for as long as its executor exists.
class Task : public std::enable_shared_from_this<Task> {
 public:
  enum Kind : uint8_t { kBusy, kWaiting };

  Task(Executor& executor, std::function<void()> body, Kind kind, const Cancelled* caller)
      : executor_(executor), body_(std::move(body)), kind_(kind), interrupted_{.outer = caller} {}

  // Null on a thread that is not running one.
  static Task* current();

  // Its client calls end with kInterrupted from now on.
  void interrupt();
  bool interrupted() const { return is_cancelled(&interrupted_); }
  // Call on the task. Whether others will run before its thread next looks at the connections.
  bool is_followed() const;
  // Ends its present or next park().
  void unpark();
  // Call on the task. It returns by `until`, and may return early for no reason.
  void park(Time until = kNever);
  // The same, and it returns too once any of these has an event.
  void park_on(std::span<const pollfd> descriptors, Time until = kNever);

 private:
  friend class Executor;

  Executor& executor_;
  std::function<void()> body_;
  const Kind kind_;
  Cancelled interrupted_;
  // The rest is for the executor's thread.
  std::unique_ptr<Fiber> fiber_;
  bool queued_ = false;
  bool in_line_ = false;
  bool own_steps_ = false;
};

class Executor {
 public:
  // Once its last task has ended, it polls for another for up to `linger`, while that pays.
  explicit Executor(Duration linger = {}) : linger_(linger) {}
  ~Executor() { stop(); }

  // Interrupts the tasks, and waits for them. No other thread may start one from then on.
  void stop();

  // Any thread may call these. The first to succeed starts the thread. Until then, prepare() gives
  // kUnavailable, and start() throws std::system_error. A task counts as interrupted from the
  // moment that its `caller` is, which must outlive its work.
  Result<> prepare();
  std::shared_ptr<Task> start(std::function<void()> body, Task::Kind kind = Task::kBusy,
                              const Cancelled* caller = nullptr);

 private:
  friend class Task;

  void start_thread();
  bool has_bell();
  void wake(std::shared_ptr<Task> task);
  void enqueue(std::shared_ptr<Task> task);
  void run();
  bool take_woken();  // False once it is time to stop.
  bool has_room_for(Task::Kind kind) const;
  bool give_fiber(Task& task);
  void get_in_line(const std::shared_ptr<Task>& task);
  bool begin_those_in_line();  // False if no stack could be had.
  void resume(Task& task);
  bool lingers();
  void wait(Reactor& reactor, Time until);

  const Duration linger_;
  Mutex mutex_;
  std::vector<std::shared_ptr<Task>> woken_ ABSL_GUARDED_BY(mutex_);
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  Fd bell_;
  std::optional<Thread> thread_;
  // The rest is for the thread.
  std::deque<std::shared_ptr<Task>> runnable_;
  std::multimap<Time, std::shared_ptr<Task>> parked_;
  std::vector<std::pair<Task*, pollfd>> awaited_;  // By the tasks that are parked on them.
  SpareFibers spare_fibers_;
  std::array<std::deque<std::shared_ptr<Task>>, 2> in_line_;  // By kind.
  std::array<size_t, 2> begun_{};
  wire::Spinner between_tasks_;
  bool has_work_ = false;
};

// It works on a task and on a plain thread. A task's sleep ends early if it is unparked.
void sleep(Duration duration);

}  // namespace leasehold::rpc
