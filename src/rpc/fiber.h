// A function with a stack of its own, which one thread enters and leaves at will.
#pragma once

#include <ucontext.h>

#include <functional>

#include "base/fd.h"

namespace leasehold::rpc {

class Fiber {
 public:
  // It runs `body` at each start. One that has finished can be started again. Null if no stack can
  // be mapped.
  static std::unique_ptr<Fiber> make(std::function<void()> body);
  Fiber(std::function<void()> body, Mapping stack);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Runs it until it suspends, or until its body returns, which gives true.
  bool resume();
  void suspend();  // Call on the fiber.

 private:
  // A side of a switch, with what the sanitizers must be told of it.
  struct Side {
    ucontext_t context{};
    const void* stack = nullptr;
    size_t stack_size = 0;
    void* identity = nullptr;
  };

  static void enter();
  static void transfer(Side& from, Side& to);

  std::function<void()> body_;
  Mapping stack_;
  Side own_;
  Side caller_;
  bool finished_ = false;
};

}  // namespace leasehold::rpc
