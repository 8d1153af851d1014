#include "numbers.h"

#include <string_view>

#include "errors.h"

namespace leasehold::python {
namespace {

// NumPy's and PyTorch's turn into numbers as readily as real ones. A duration would lose its unit.
bool only_resembles_a_number(nb::handle given) {
  const nb::str dtype(nb::getattr(given, "dtype", nb::none()));
  const auto has = [&](const char* word) {
    return std::string_view(dtype.c_str()).find(word) != std::string_view::npos;
  };
  return PyBool_Check(given.ptr()) || has("bool") || has("complex") || has("time") || has("<U") ||
         has("|S");
}

}  // namespace

nb::object plain_number(nb::handle given, bool whole) noexcept {
  PyObject* const object = given.ptr();
  if (PyLong_CheckExact(object) || (!whole && PyFloat_CheckExact(object))) return nb::borrow(given);
  try {
    if (PyNumber_Check(object) == 0 || PyUnicode_Check(object) || PyBytes_Check(object) ||
        only_resembles_a_number(given))
      return {};
    return own(whole ? PyNumber_Index(object) : PyNumber_Float(object));
  } catch (const std::exception&) {
    return {};
  }
}

}  // namespace leasehold::python
