// src/pack for Python, many arrays in a call.
#pragma once

#include <nanobind/nanobind.h>

namespace leasehold::python {

void bind_packed_arrays(nanobind::module_& module);

}  // namespace leasehold::python
