// The instruction of Python code that is making a call, and what then became of the call's result.
//
// Invariant: a call instruction ends by running signal handlers and then pending calls. So one that
// is left with a call still pending was left by an exception.
#pragma once

#include <nanobind/nanobind.h>

namespace leasehold::python {

class CallSite {
 public:
  enum Result : uint8_t {
    kDelivered,
    kDropped,
    kUndecided,  // A signal handler is running, and may yet raise.
  };

  static void learn_opcodes();

  CallSite();  // Of the present call.
  // Ask on the same thread, and at the latest in a pending call that was added during the call.
  Result result() noexcept;

 private:
  bool is_a_call() const;
  bool is_argument_of(nanobind::handle callee) const;

  nanobind::object frame_;  // Null if no Python code is running.
  int instruction_ = 0;
  bool in_handler_ = false;
};

}  // namespace leasehold::python
