#include "errors.h"

#include "base/error.h"

namespace leasehold::python {
namespace {

const char* class_name(Errc code) {
  switch (code) {
    case Errc::kFull:
      return "Full";
    case Errc::kLeaseInvalid:
      return "LeaseInvalid";
    case Errc::kInvalidArgument:
      return "InvalidArgument";
    case Errc::kUnauthorized:
      return "Unauthorized";
    case Errc::kUnavailable:
    case Errc::kInterrupted:  // Unlocked raises the interruption's cause before this is seen.
      break;
  }
  return "Unavailable";
}

[[noreturn]] void raise_object(nb::handle exception) {
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

}  // namespace

nb::object make_exception(const Error& error) {
  const nb::object message = own(
      PyUnicode_DecodeUTF8(error.message.data(), std::ssize(error.message), "backslashreplace"));
  return nb::module_::import_("leasehold._errors").attr(class_name(error.code))(message);
}

void raise(const Error& error) { raise_object(make_exception(error)); }

void raise_type_error(const char* expected, nb::handle given) {
  PyErr_Format(PyExc_TypeError, "%s, not %s", expected, Py_TYPE(given.ptr())->tp_name);
  throw nb::python_error();
}

void raise_for_batch(const Error& error, size_t index, size_t failed, nb::handle results) {
  // A fresh exception: the one in `results` would make a cycle, and leases would wait for the GC.
  const nb::object exception =
      make_exception(fail(error.code, "{} of {} items failed, first item {}: {}", failed,
                          nb::len(results), index, error.message));
  exception.attr("results") = results;
  raise_object(exception);
}

}  // namespace leasehold::python
