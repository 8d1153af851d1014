#include "rpc/executor.h"

#include <sys/eventfd.h>

#include <system_error>
#include <thread>

#include "base/error.h"
#include "rpc/reactor.h"

namespace leasehold::rpc {
namespace {

// A stack is two mappings, and by default a process may have 65,530.
constexpr size_t kMostOfAKind = 4096;         // That each executor may always have.
constexpr size_t kMostInTheProcess = 20'480;  // Up to this, more that wait may begin.
constexpr Duration kWhileShortOfMeans = 2ms;
constexpr Duration kWhileStopping = 1ms;  // An interrupted task may still wait for a reply.

std::atomic<size_t> waiting_in_the_process{0};

}  // namespace

Task* Task::current() { return this_thread.task; }

void Task::interrupt() {
  interrupted_.raised = true;
  unpark();
}

bool Task::is_followed() const { return !executor_.runnable_.empty(); }

void Task::unpark() { executor_.wake(shared_from_this()); }

void Task::park(Time until) {
  const auto entry = executor_.parked_.emplace(until, shared_from_this());
  fiber_->suspend();
  executor_.parked_.erase(entry);
}

void Task::park_on(std::span<const pollfd> descriptors, Time until) {
  for (const pollfd& descriptor : descriptors) executor_.awaited_.emplace_back(this, descriptor);
  park(until);
  std::erase_if(executor_.awaited_, [this](const auto& each) { return each.first == this; });
}

void Executor::stop() {
  if (!thread_) return;
  {
    const Lock lock(mutex_);
    stopping_ = true;
    if (bell_) eventfd_write(bell_.get(), 1);
  }
  thread_.reset();
}

void Executor::start_thread() {
  const Lock lock(mutex_);
  if (this_thread.executor != this && !thread_) thread_.emplace([this] { run(); });
}

// While the process is out of files, the thread polls.
bool Executor::has_bell() {
  if (bell_) return true;
  const Lock lock(mutex_);
  bell_ = Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  return false;  // It may have missed a ring.
}

Result<> Executor::prepare() try {
  start_thread();
  return {};
} catch (const std::system_error& error) {
  return fail(Errc::kUnavailable, "the client cannot start a thread: {}", error.what());
}

std::shared_ptr<Task> Executor::start(std::function<void()> body, Task::Kind kind,
                                      const Cancelled* caller) {
  start_thread();
  auto task = std::make_shared<Task>(*this, std::move(body), kind, caller);
  wake(task);
  return task;
}

void Executor::wake(std::shared_ptr<Task> task) {
  if (this_thread.executor == this) return enqueue(std::move(task));
  const Lock lock(mutex_);
  if (woken_.empty() && bell_) eventfd_write(bell_.get(), 1);
  woken_.push_back(std::move(task));
}

void Executor::enqueue(std::shared_ptr<Task> task) {
  has_work_ = true;
  if (!std::exchange(task->queued_, true)) runnable_.push_back(std::move(task));
}

bool Executor::take_woken() {
  const Lock lock(mutex_);
  eventfd_t ignored = 0;
  if (bell_ && (!woken_.empty() || stopping_)) eventfd_read(bell_.get(), &ignored);
  for (std::shared_ptr<Task>& task : woken_) enqueue(std::move(task));
  woken_.clear();
  const Time now = boot_time();
  for (const auto& [until, task] : parked_) {
    if (stopping_) task->interrupted_.raised = true;
    if (until > now && !stopping_) break;
    enqueue(task);
  }
  for (const auto& line : in_line_) {
    for (size_t i = 0; stopping_ && i < line.size(); ++i) {
      line[i]->interrupted_.raised = true;
      enqueue(line[i]);
    }
  }
  return !stopping_ || !runnable_.empty();
}

void Executor::run() {
  this_thread.executor = this;
  const Reactor::Scope reactor;
  has_bell();
  while (take_woken()) {
    if (!runnable_.empty()) between_tasks_.worked();
    for (size_t left = runnable_.size(); left > 0; --left) {
      const std::shared_ptr<Task> task = std::move(runnable_.front());
      runnable_.pop_front();
      task->queued_ = false;
      if (!task->body_) continue;
      // One that is interrupted will soon be done with its stack.
      const bool its_turn = in_line_[task->kind_].empty() && has_room_for(task->kind_);
      const bool begun = task->fiber_ || ((its_turn || task->interrupted()) && give_fiber(*task));
      begun ? resume(*task) : get_in_line(task);
    }
    const bool has_stacks = begin_those_in_line();
    const Time now = boot_time();
    Time until = has_bell() && has_stacks ? spare_fibers_.trim(now) : now + kWhileShortOfMeans;
    if (!parked_.empty()) until = std::min(until, parked_.begin()->first);
    has_work_ = !runnable_.empty() || lingers();
    if (const Lock lock(mutex_); stopping_) {
      has_work_ |= parked_.empty();
      until = std::min(until, boot_time() + kWhileStopping);
    }
    wait(*reactor, until);
  }
}

void Executor::wait(Reactor& reactor, Time until) {
  absl::InlinedVector<pollfd, 4> others;
  for (const auto& [task, descriptor] : awaited_) others.push_back(descriptor);
  others.push_back({bell_.get(), POLLIN});
  reactor.turn(until, has_work_, others);
  reactor.sweep();
  for (size_t i = 0; i < awaited_.size(); ++i) {
    if (others[i].revents != 0) awaited_[i].first->unpark();
  }
}

bool Executor::lingers() {
  return linger_ > 0s && parked_.empty() && between_tasks_.spin(boot_time(), 1, linger_);
}

bool Executor::has_room_for(Task::Kind kind) const {
  return begun_[kind] < kMostOfAKind ||
         (kind == Task::kWaiting && waiting_in_the_process < kMostInTheProcess);
}

bool Executor::give_fiber(Task& task) {
  task.fiber_ = spare_fibers_.take();
  if (!task.fiber_) {
    task.fiber_ = Fiber::make([] {
      this_thread.task->body_();
      this_thread.task->body_ = nullptr;
    });
  }
  if (!task.fiber_) return false;
  task.in_line_ = false;
  ++begun_[task.kind_];
  if (task.kind_ == Task::kWaiting) ++waiting_in_the_process;
  return true;
}

void Executor::get_in_line(const std::shared_ptr<Task>& task) {
  if (!std::exchange(task->in_line_, true)) in_line_[task->kind_].push_back(task);
}

bool Executor::begin_those_in_line() {
  for (std::deque<std::shared_ptr<Task>>& line : in_line_) {
    for (; !line.empty(); line.pop_front()) {
      Task& first = *line.front();
      if (!first.in_line_) continue;
      if (!has_room_for(first.kind_)) break;
      if (!give_fiber(first)) return false;
      enqueue(line.front());
    }
  }
  return true;
}

void Executor::resume(Task& task) {
  this_thread.task = &task;
  this_thread.cancelled = &task.interrupted_;
  std::swap(this_thread.own_steps, task.own_steps_);
  const bool finished = task.fiber_->resume();
  std::swap(this_thread.own_steps, task.own_steps_);
  this_thread.task = nullptr;
  this_thread.cancelled = nullptr;
  if (!finished) return;
  --begun_[task.kind_];
  if (task.kind_ == Task::kWaiting) --waiting_in_the_process;
  spare_fibers_.keep(std::move(task.fiber_));
}

void sleep(Duration duration) {
  Task* const task = Task::current();
  if (task == nullptr) return std::this_thread::sleep_for(duration);
  task->park(boot_time() + duration);
}

}  // namespace leasehold::rpc
