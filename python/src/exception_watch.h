// Reports the exceptions that pass through Python's frames, by the hooks that debuggers use: a
// trace function before 3.12, and sys.monitoring from then on. Debuggers go on working beside it.
#pragma once

#include <nanobind/nanobind.h>

namespace leasehold::python {

// Called as an exception of that type reaches the running frame, before any of its handlers.
using OnException = void (*)(nanobind::handle type) noexcept;

// Covers at least the calling thread, until stop_watching_exceptions(). False if it cannot.
bool watch_exceptions(OnException callback);
void stop_watching_exceptions();

}  // namespace leasehold::python
