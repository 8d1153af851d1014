#include "call_site.h"

#include <frameobject.h>
#include <nanobind/stl/string_view.h>

#include <algorithm>
#include <bitset>

namespace leasehold::python {
namespace {

namespace nb = nanobind;

std::bitset<256> calls;  // By opcode.

nb::object running_frame() { return nb::borrow(reinterpret_cast<PyObject*>(PyEval_GetFrame())); }

nb::object caller_of(nb::handle frame) {
  return nb::steal(
      reinterpret_cast<PyObject*>(PyFrame_GetBack(reinterpret_cast<PyFrameObject*>(frame.ptr()))));
}

int instruction_of(nb::handle frame) { return nb::cast<int>(frame.attr("f_lasti")); }

}  // namespace

void CallSite::learn_opcodes() {
  const nb::list names(nb::module_::import_("opcode").attr("opname"));
  for (size_t i = 0; i < calls.size(); ++i) {
    const auto name = nb::cast<std::string_view>(names[i]);
    calls[i] =
        (name.starts_with("CALL") || name == "PRECALL") && !name.starts_with("CALL_INTRINSIC");
  }
}

CallSite::CallSite() : frame_(running_frame()), instruction_(frame_ ? instruction_of(frame_) : 0) {}

// A loop over map(client.get, keys) makes its calls from another kind of instruction, after which
// nothing is checked.
bool CallSite::is_a_call() const {
  return calls[nb::cast<size_t>(frame_.attr("f_code").attr("co_code")[nb::int_(instruction_)])];
}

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

CallSite::Result CallSite::result() noexcept try {
  if (!frame_) return kDelivered;
  nb::object callee;
  nb::object frame = running_frame();
  while (frame && !frame.is(frame_)) callee = std::exchange(frame, caller_of(frame));
  if (!frame || instruction_of(frame_) != instruction_) return is_a_call() ? kDropped : kDelivered;
  // Any other callee is a callback of whatever native code has the result.
  in_handler_ = callee && (in_handler_ || is_argument_of(callee));
  return in_handler_ ? kUndecided : kDelivered;
} catch (const std::exception&) {
  return kDropped;
}

}  // namespace leasehold::python
