// Every call that can block runs without the GIL. A Python exception never unwinds through the
// client: one raised in a callback stops the call, and is raised when the call has returned.
#pragma once

#include <absl/functional/function_ref.h>
#include <cxxabi.h>
#include <nanobind/nanobind.h>
#include <unistd.h>

#include <exception>

namespace leasehold::python {

// At exit, Python before 3.14 ends a daemon thread with pthread_exit wherever it asks for the GIL,
// as any Python code may. Destructors would then run without the GIL. So the thread is parked, as
// in later versions. `step` itself must own nothing.
template <typename Step>
auto may_run_python(Step step) {
  try {
    return step();
  } catch (const abi::__forced_unwind&) {
    for (;;) pause();
  }
}

// Every call of a function that may be written in Python goes through this.
template <typename... Args>
nanobind::object call_back(nanobind::handle function, const Args&... arguments) {
  return may_run_python([&] { return function(arguments...); });
}

// The calling thread's time without the GIL.
class Unlocked {
 public:
  template <typename Call>
  static auto run(Call call) {
    std::exception_ptr raised;
    auto result = [&] {
      const Unlocked scope(raised);
      return call();
    }();
    if (raised) std::rethrow_exception(raised);
    return result;
  }

  // From inside run(): calls back with the GIL. False if this or an earlier callback raised.
  static bool call_python(absl::FunctionRef<void()> callback);

  // Whether this thread is inside run(), and not in a callback.
  static bool inside();

  Unlocked(const Unlocked&) = delete;
  Unlocked& operator=(const Unlocked&) = delete;

 private:
  explicit Unlocked(std::exception_ptr& raised) : raised_(&raised) { leave_python(); }
  ~Unlocked() { enter_python(); }

  void leave_python();
  void enter_python();

  std::exception_ptr* raised_;
  PyThreadState* thread_ = nullptr;
};

}  // namespace leasehold::python
