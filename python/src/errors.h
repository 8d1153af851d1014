// Turns the client's error values into the exceptions of leasehold._errors. Needs the GIL.
#pragma once

#include <nanobind/nanobind.h>

#include <utility>
#include <vector>

#include "leasehold/result.h"

namespace leasehold::python {

namespace nb = nanobind;

nb::object make_exception(const Error& error);
[[noreturn]] void raise(const Error& error);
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

// Raises `error` for a whole batch, with every item's result attached.
[[noreturn]] void raise_for_batch(const Error& error, size_t index, size_t failed,
                                  nb::handle results);

// A list of convert(index, value), with an exception in the place of each failure. Unless the
// caller asked to look for those, the first is raised, so that no failure passes unnoticed.
template <typename T, typename Convert>
nb::object unwrap_batch(std::vector<Result<T>> results, bool return_exceptions, Convert convert) {
  nb::object list = own(PyList_New(std::ssize(results)));
  size_t first_failed = 0;
  size_t failed = 0;
  for (size_t i = 0; i < results.size(); ++i) {
    const bool ok = results[i].ok();
    if (!ok && failed++ == 0) first_failed = i;
    nb::object item = ok ? convert(i, *std::move(results[i])) : make_exception(results[i].error());
    PyList_SET_ITEM(list.ptr(), static_cast<Py_ssize_t>(i), item.release().ptr());
  }
  if (failed > 0 && !return_exceptions) {
    raise_for_batch(results[first_failed].error(), first_failed, failed, list);
  }
  return list;
}

}  // namespace leasehold::python
