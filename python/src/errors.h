// Turns the client's error values into the exceptions of leasehold._errors. Needs the GIL.
#pragma once

#include <nanobind/nanobind.h>

#include <utility>
#include <vector>

#include "leasehold/result.h"

namespace leasehold::python {

namespace nb = nanobind;

nb::object error_class(const char* name);
nb::object make_exception(const Error& error);
[[noreturn]] void raise(const Error& error);
[[noreturn]] void raise_object(nb::handle exception);
[[noreturn]] void raise_type_error(const char* expected, nb::handle given);

// Takes over a new reference from the C API, where null means that an exception is set.
inline nb::object own(PyObject* object) {
  if (object == nullptr) throw nb::python_error();
  return nb::steal(object);
}

template <typename T>
T unwrap(Result<T> result) {
  if (!result.ok()) raise(result.error());
  return *std::move(result);
}

bool is_error(nb::handle value);  // Whether it is a leasehold.Error.

// The list that a batch call gives, with an exception in the place of each failure.
class BatchResults {
 public:
  explicit BatchResults(size_t size) : list_(own(PyList_New(static_cast<Py_ssize_t>(size)))) {}

  void add(nb::object value) { PyList_SET_ITEM(list_.ptr(), size_++, value.release().ptr()); }
  void add_failure(nb::object exception);
  bool failed() const { return failures_ > 0; }
  nb::object list() const { return list_; }
  // Raises the first failure, with the list attached. Taking the list counts `returned_reads`.
  [[noreturn]] void raise(nb::handle returned_reads = nb::none()) const;

 private:
  nb::object list_;
  Py_ssize_t size_ = 0;
  Py_ssize_t first_failure_ = 0;
  size_t failures_ = 0;
};

// A list of convert(value). Unless the caller asked to look for failures in it, the first is
// raised, so that none passes unnoticed.
template <typename T, typename Convert>
nb::object unwrap_batch(std::vector<Result<T>> items, bool return_exceptions, Convert convert) {
  BatchResults results(items.size());
  for (Result<T>& item : items) {
    item.ok() ? results.add(convert(*std::move(item)))
              : results.add_failure(make_exception(item.error()));
  }
  if (results.failed() && !return_exceptions) results.raise();
  return results.list();
}

}  // namespace leasehold::python
