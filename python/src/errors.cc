#include "errors.h"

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

const char* reason_name(Reason reason) {
  switch (reason) {
    case Reason::kMemory:
      return "memory";
    case Reason::kNoPlace:
      return "no_place";
    case Reason::kJobLimit:
      return "job_limit";
    case Reason::kQueueLimit:
      return "queue_limit";
    case Reason::kNothingListens:
      return "nothing_listens";
    case Reason::kAnotherNode:
      return "another_node";
    case Reason::kNeverSent:
      return "never_sent";
    case Reason::kMalformedReply:
      return "malformed_reply";
    case Reason::kBusy:
      return "busy";
    case Reason::kMoved:
      return "moved";
    case Reason::kNoCompleteCopy:
      return "no_complete_copy";
    case Reason::kUnconfirmed:
      return "unconfirmed";
    case Reason::kForgotten:
      return "forgotten";
    case Reason::kOnlyCopyDown:
      return "only_copy_down";
    case Reason::kLost:
      return "lost";
    case Reason::kReadUnconfirmed:
      return "read_unconfirmed";
    case Reason::kDrainUndone:
      return "drain_undone";
    case Reason::kSpilt:
    case Reason::kOtherReaders:
    case Reason::kOther:
      break;
  }
  return nullptr;
}

}  // namespace

nb::object error_class(const char* name) {
  return nb::module_::import_("leasehold._errors").attr(name);
}

void raise_object(nb::handle exception) {
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

nb::object make_exception(const Error& error) {
  const nb::object message = own(
      PyUnicode_DecodeUTF8(error.message.data(), std::ssize(error.message), "backslashreplace"));
  nb::object exception = error_class(class_name(error.code))(message);
  if (const char* reason = reason_name(error.reason)) exception.attr("reason") = reason;
  return exception;
}

void raise(const Error& error) { raise_object(make_exception(error)); }

void raise_type_error(const char* expected, nb::handle given) {
  PyErr_Format(PyExc_TypeError, "%s, not %s", expected, Py_TYPE(given.ptr())->tp_name);
  throw nb::python_error();
}

bool is_error(nb::handle value) {
  return PyExceptionInstance_Check(value.ptr()) && nb::isinstance(value, error_class("Error"));
}

void BatchResults::add_failure(nb::object exception) {
  if (failures_++ == 0) first_failure_ = size_;
  add(std::move(exception));
}

void BatchResults::raise(nb::handle returned_reads) const {
  // A fresh exception: the one in the list would make a cycle, and leases would wait for the GC.
  const nb::object first = list_[first_failure_];
  const nb::object exception = first.type()(nb::str("{} of {} items failed, first item {}: {}")
                                                .format(failures_, size_, first_failure_, first));
  exception.attr("reason") = nb::getattr(first, "reason", nb::none());
  if (const nb::object value = nb::getattr(first, "value", nb::none()); !value.is_none())
    exception.attr("value") = value;
  exception.attr("results") = list_;
  exception.attr("_returned_reads") = returned_reads;
  raise_object(exception);
}

}  // namespace leasehold::python
