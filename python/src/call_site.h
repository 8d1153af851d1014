// The instruction of Python code that is making a call, and what then became of the call's result.
//
// The interpreter may run signal handlers between a call's return and the next instruction. If one
// raises, the result is dropped. Only that exception, seen at that instruction, is taken as proof.
#pragma once

#include <nanobind/nanobind.h>

namespace leasehold::python {

class CallSite {
 public:
  CallSite();  // Of the present call.

  // Whether the interpreter goes from this call to the next instruction with nothing between.
  bool is_seamless() const;
  // Whether no signal handler can drop the result any more. Any thread may ask.
  bool has_received() noexcept;
  // Whether an exception of that type, which has just reached the running frame, drops the result.
  bool is_cut_off_by(nanobind::handle type) const noexcept;

 private:
  bool is_at_the_call() const;
  bool is_argument_of(nanobind::handle callee) const;

  nanobind::object frame_;  // Null if no Python code is running.
  int instruction_ = 0;
  bool in_handler_ = false;
};

}  // namespace leasehold::python
