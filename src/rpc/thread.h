// All that a client has to do with threads, apart from locks. The simulator has its own thread.cc,
// where a thread is a fiber, so the client must start none and keep nothing for one in another way.
#pragma once

#include <functional>
#include <memory>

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

struct ThreadState {
  Task* task = nullptr;
  const Executor* executor = nullptr;
  Reactor* reactor = nullptr;
  wire::Spinner spinner;
};
inline constinit thread_local ThreadState this_thread;

}  // namespace leasehold::rpc
