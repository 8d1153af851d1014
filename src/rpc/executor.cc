#include "rpc/executor.h"

#include <sys/eventfd.h>

#include <thread>

#include "rpc/reactor.h"

namespace leasehold::rpc {
namespace {

constexpr size_t kSpareFibers = 64;

}  // namespace

Task* Task::current() { return this_thread.task; }

void Task::interrupt() {
  interrupted_ = true;
  unpark();
}

void Task::unpark() { executor_.wake(shared_from_this()); }

void Task::park(Time until) {
  const auto entry = executor_.parked_.emplace(until, shared_from_this());
  fiber_->suspend();
  executor_.parked_.erase(entry);
}

void Executor::stop() {
  if (!thread_) return;
  {
    const Lock lock(mutex_);
    stopping_ = true;
    eventfd_write(bell_.get(), 1);
  }
  thread_.reset();
}

std::shared_ptr<Task> Executor::start(std::function<void()> body) {
  auto task = std::make_shared<Task>(*this, std::move(body));
  if (const Lock lock(mutex_); this_thread.executor != this && !thread_) {
    bell_ = Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    thread_.emplace([this] { run(); });
  }
  wake(task);
  return task;
}

void Executor::wake(std::shared_ptr<Task> task) {
  if (this_thread.executor == this) return enqueue(std::move(task));
  const Lock lock(mutex_);
  if (woken_.empty()) eventfd_write(bell_.get(), 1);
  woken_.push_back(std::move(task));
}

void Executor::enqueue(std::shared_ptr<Task> task) {
  has_work_ = true;
  if (!std::exchange(task->queued_, true)) runnable_.push_back(std::move(task));
}

bool Executor::take_woken() {
  const Lock lock(mutex_);
  eventfd_t ignored = 0;
  if (!woken_.empty() || stopping_) eventfd_read(bell_.get(), &ignored);
  for (std::shared_ptr<Task>& task : woken_) enqueue(std::move(task));
  woken_.clear();
  const Time now = boot_time();
  for (const auto& [until, task] : parked_) {
    if (stopping_) task->interrupted_ = true;
    if (until > now && !stopping_) break;
    enqueue(task);
  }
  return !stopping_ || !runnable_.empty();
}

void Executor::run() {
  this_thread.executor = this;
  const Reactor::Scope reactor;
  while (take_woken()) {
    for (size_t left = runnable_.size(); left > 0; --left) {
      const std::shared_ptr<Task> task = std::move(runnable_.front());
      runnable_.pop_front();
      resume(*task);
    }
    has_work_ = !runnable_.empty();
    if (const Lock lock(mutex_); stopping_) has_work_ = true;
    reactor->turn(parked_.empty() ? kNever : parked_.begin()->first, has_work_, bell_);
    reactor->sweep();
  }
}

void Executor::resume(Task& task) {
  task.queued_ = false;
  if (!task.body_) return;
  if (!task.fiber_ && spare_fibers_.empty()) {
    task.fiber_ = std::make_unique<Fiber>([] {
      this_thread.task->body_();
      this_thread.task->body_ = nullptr;
    });
  } else if (!task.fiber_) {
    task.fiber_ = std::move(spare_fibers_.back());
    spare_fibers_.pop_back();
  }
  this_thread.task = &task;
  const bool finished = task.fiber_->resume();
  this_thread.task = nullptr;
  if (!finished) return;
  if (spare_fibers_.size() < kSpareFibers) spare_fibers_.push_back(std::move(task.fiber_));
  task.fiber_.reset();
}

void sleep(Duration duration) {
  Task* const task = Task::current();
  if (task == nullptr) return std::this_thread::sleep_for(duration);
  task->park(boot_time() + duration);
}

}  // namespace leasehold::rpc
