// Coroutines, so that clients and faults read as straight-line code.
#pragma once

#include <coroutine>
#include <cstdlib>
#include <list>
#include <utility>
#include <variant>

#include "world.h"

namespace leasehold::sim {

// It starts when it is awaited or spawned, and its owner destroys it, finished or not.
template <typename T = std::monostate>
class [[nodiscard]] Task {
 public:
  struct promise_type {
    struct Return : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    Return final_suspend() noexcept { return {}; }
    void return_value(T result) { value = std::move(result); }
    void unhandled_exception() { std::abort(); }

    T value{};
    std::coroutine_handle<> caller = std::noop_coroutine();
  };
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle handle) : handle_(handle) {}
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  Handle handle() const { return handle_; }
  bool await_ready() const { return false; }
  Handle await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return std::move(handle_.promise().value); }

 private:
  Handle handle_;
};

// Tasks that run side by side.
class Tasks {
 public:
  void spawn(Task<> task) {
    std::erase_if(tasks_, [](const Task<>& each) { return each.handle().done(); });
    tasks_.emplace_back(std::move(task)).handle().resume();
  }
  bool finished() const {
    return std::all_of(tasks_.begin(), tasks_.end(),
                       [](const Task<>& each) { return each.handle().done(); });
  }

 private:
  std::list<Task<>> tasks_;
};

class Sleep : public std::suspend_always {
 public:
  Sleep(World& world, Duration time) : world_(world), time_(time) {}
  void await_suspend(std::coroutine_handle<> sleeper) const { world_.after(time_, sleeper); }

 private:
  World& world_;
  Duration time_;
};

}  // namespace leasehold::sim
