#include "gil.h"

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
  may_run_python([this] { PyEval_RestoreThread(thread_); });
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
