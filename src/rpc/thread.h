// All that a client has to do with threads, apart from locks. The simulator has its own thread.cc,
// where a thread is a fiber, so the client must start none and keep nothing for one in another way.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <utility>

#include "wire/spinner.h"

namespace leasehold::rpc {

class Executor;
class Reactor;
class Task;

// It takes no signals, which are for the program's own threads. Its destructor waits for it.
class Thread {
 public:
  explicit Thread(std::function<void()> body);  // Throws std::system_error if it cannot start.
  ~Thread();

 private:
  struct Handle;
  std::unique_ptr<Handle> handle_;
};

// Any thread may raise it, to end the calls of one caller.
struct Cancelled {
  std::atomic<bool> raised{false};
  const Cancelled* outer = nullptr;  // Of the caller that this one works for, which ends both.
};

struct ThreadState {
  Task* task = nullptr;
  // That of the task, or of a plain thread's present call. It is null if there is none.
  const Cancelled* cancelled = nullptr;
  const Executor* executor = nullptr;
  Reactor* reactor = nullptr;
  wire::Spinner spinner;
  bool own_steps = false;
  Time uninterrupted_until{0};  // See CleaningUp.
};
inline constinit thread_local ThreadState this_thread;

inline bool is_cancelled(const Cancelled* flag = this_thread.cancelled) {
  while (flag != nullptr && !flag->raised) flag = flag->outer;
  return flag != nullptr;
}

// While a plain thread undoes the work of a call that may have been cancelled. What it writes
// meanwhile must be keys that no other call has. Nothing interrupts it before `until`.
class CleaningUp {
 public:
  explicit CleaningUp(Time until)
      : outer_until_(std::exchange(this_thread.uninterrupted_until, until)) {}
  CleaningUp(const CleaningUp&) = delete;
  CleaningUp& operator=(const CleaningUp&) = delete;
  ~CleaningUp() {
    this_thread.cancelled = outer_;
    this_thread.uninterrupted_until = outer_until_;
  }

 private:
  Time outer_until_;
  const Cancelled* outer_ = std::exchange(this_thread.cancelled, nullptr);
};

// While the library makes calls of its own on this thread or task, whose errors the program may
// never see. They follow a cluster that is new, and leave it to the program's next call to say so.
class OwnSteps {
 public:
  OwnSteps() = default;
  OwnSteps(const OwnSteps&) = delete;
  OwnSteps& operator=(const OwnSteps&) = delete;
  ~OwnSteps() { this_thread.own_steps = outer_; }

 private:
  bool outer_ = std::exchange(this_thread.own_steps, true);
};

// While a plain thread runs its caller's code in the middle of a call. The calls that such code
// makes, and a child that it forks, must not use the connections of that call.
class CallersCode {
 public:
  CallersCode() {
    if (this_thread.task == nullptr) this_thread.reactor = nullptr;
  }
  CallersCode(const CallersCode&) = delete;
  CallersCode& operator=(const CallersCode&) = delete;
  ~CallersCode() {
    this_thread.reactor = own_;
    this_thread.own_steps = own_steps_;
  }

 private:
  Reactor* own_ = this_thread.reactor;
  bool own_steps_ = std::exchange(this_thread.own_steps, false);
};

}  // namespace leasehold::rpc
