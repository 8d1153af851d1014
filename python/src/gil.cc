#include "gil.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

namespace leasehold::python {
namespace {

// Null while the thread holds the GIL, so a signal handler may make calls of its own.
thread_local Unlocked* current = nullptr;

}  // namespace

void Unlocked::leave_python() {
  thread_ = PyEval_SaveThread();
  current = this;
}

void Unlocked::enter_python() {
  current = nullptr;
  // At exit, Python before 3.14 ends a daemon thread here with pthread_exit, and unwinding through
  // C++ frames would abort the process. Park the thread instead, as later versions do.
  absl::Cleanup park = [] {
    for (;;) pause();
  };
  PyEval_RestoreThread(thread_);
  std::move(park).Cancel();
}

bool Unlocked::call_python(absl::FunctionRef<void()> callback) {
  Unlocked& scope = *current;
  if (*scope.raised_) return false;
  scope.enter_python();
  try {
    callback();
  } catch (const std::exception&) {
    *scope.raised_ = std::current_exception();
  }
  scope.leave_python();
  return !*scope.raised_;
}

bool Unlocked::inside() { return current != nullptr; }

}  // namespace leasehold::python
