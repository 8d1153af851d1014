// leasehold._native, the compiled part of the package. Its stubs are in leasehold/_native.pyi.
#include <nanobind/nanobind.h>
#include <nanobind/stl/string_view.h>
#include <sys/mman.h>

#include "base/units.h"
#include "client.h"
#include "hand_over.h"
#include "lease.h"
#include "packed_arrays.h"
#include "packing.h"
#include "pending_call.h"
#include "returned_reads.h"
#include "tensor_memory.h"
#include "view.h"

NB_MODULE(_native, module) {
  using namespace leasehold::python;
  // A daemon thread or a forked child may well hold a client at exit.
  nanobind::set_leak_warnings(false);
  module.attr("__version__") = LEASEHOLD_PYTHON_VERSION;
  // The mmap module lacks these if Python was built against an old C library, as conda's is.
  module.attr("_MADV_FREE") = MADV_FREE;
  module.attr("_MADV_HUGEPAGE") = MADV_HUGEPAGE;
  module.def("_seconds_in", [](std::string_view text) {  // Below 0 if it is no time.
    const auto time = leasehold::parse_duration(text);
    return time.ok() ? std::chrono::duration<double>(*time).count() : -1.0;
  });
  bind_hand_over(module);
  bind_returned_reads(module);
  bind_packed_arrays(module);
  bind_packing(module);
  bind_pending_call(module);
  bind_tensor_memory(module);
  bind_view(module);
  bind_lease(module);
  ClientClass client = bind_client(module);
  bind_get_each(module, client);
  bind_gets(client);
  bind_jobs(client);
  bind_overwrite_room(module);
  bind_queue(module, client);
  bind_reads(client);
  bind_save(client);
  bind_weights(module);
  bind_writes(client);
}
