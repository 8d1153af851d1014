#include "call_site.h"

#include <frameobject.h>
#include <opcode.h>

#include <utility>

namespace leasehold::python {
namespace {

namespace nb = nanobind;

nb::object running_frame() { return nb::borrow(reinterpret_cast<PyObject*>(PyEval_GetFrame())); }

nb::object caller_of(nb::handle frame) {
  return nb::steal(
      reinterpret_cast<PyObject*>(PyFrame_GetBack(reinterpret_cast<PyFrameObject*>(frame.ptr()))));
}

int instruction_of(nb::handle frame) { return nb::cast<int>(frame.attr("f_lasti")); }

}  // namespace

CallSite::CallSite() : frame_(running_frame()), instruction_(frame_ ? instruction_of(frame_) : 0) {}

// It is so after a call with keywords, until that has been specialised for its callee.
bool CallSite::is_seamless() const {
#if PY_VERSION_HEX >= 0x030E0000 && PY_VERSION_HEX < 0x03100000
  if (!frame_) return false;
  const nb::object code = frame_.attr("f_code");
  const auto opcode = static_cast<uint8_t>(
      reinterpret_cast<PyCodeObject*>(code.ptr())->co_code_adaptive[instruction_]);
  return opcode == CALL_KW || opcode == INSTRUMENTED_CALL_KW;
#else
  return false;
#endif
}

bool CallSite::is_at_the_call() const { return frame_ && instruction_of(frame_) == instruction_; }

// Python gives a signal handler the frame that it has interrupted.
bool CallSite::is_argument_of(nb::handle callee) const {
  const auto is_it = [&](nb::handle value) { return value.is(frame_); };
  for (const nb::handle value : callee.attr("f_locals").attr("values")()) {
    if (is_it(value)) return true;
    if (!PyTuple_CheckExact(value.ptr())) continue;
    for (const nb::handle item : nb::borrow<nb::tuple>(value)) {
      if (is_it(item)) return true;
    }
  }
  return false;
}

bool CallSite::has_received() noexcept try {
  if (!is_at_the_call()) return true;
  nb::object callee;
  nb::object frame = running_frame();
  while (frame && !frame.is(frame_)) callee = std::exchange(frame, caller_of(frame));
  if (!frame) return false;  // It is another thread's.
  // Any other callee is a callback of whatever native code has the result.
  in_handler_ = callee && (in_handler_ || is_argument_of(callee));
  return !in_handler_;
} catch (const std::exception&) {
  return false;
}

// Native code that was given the result, as by map(), raises its own errors at the same place.
bool CallSite::is_cut_off_by(nb::handle type) const noexcept try {
  return running_frame().is(frame_) && is_at_the_call() &&
         (in_handler_ || PyErr_GivenExceptionMatches(type.ptr(), PyExc_Exception) == 0);
} catch (const std::exception&) {
  return false;
}

}  // namespace leasehold::python
