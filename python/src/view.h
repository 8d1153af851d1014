// leasehold.View. Whatever points into a view owns a copy of the C++ View, so closing one never
// takes memory from under an array: the mapping and the lease go when the last pointer does.
#pragma once

#include <nanobind/nanobind.h>

#include <optional>

#include "leasehold/lease.h"

namespace leasehold::python {

class PyView {
 public:
  explicit PyView(View view) : view_(std::move(view)) {}

  const View& open() const;  // Raises ValueError once closed.
  bool closed() const { return !view_.has_value(); }
  void check() const;
  void close() { view_.reset(); }
  // Closes, then raises LeaseInvalid if what was read cannot be trusted. `raised` is the type of
  // the exception that is leaving the `with` block, or None.
  void leave(nanobind::handle raised);

  // The buffer protocol's export.
  void fill(Py_buffer* buffer, int flags);

 private:
  std::optional<View> view_;
  std::optional<View> until_destroyed_;
};

void bind_view(nanobind::module_& module);

}  // namespace leasehold::python
