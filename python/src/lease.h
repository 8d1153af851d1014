// leasehold.Lease. Like the C++ Lease, it releases itself when its last reference goes.
#pragma once

#include <nanobind/nanobind.h>

#include <vector>

#include "held_reads.h"
#include "leasehold/lease.h"

namespace leasehold::python {

class PyLease {
 public:
  PyLease(Lease lease, std::string_view key) : lease_(std::move(lease)), key_(hash_of(key)) {}
  PyLease(PyLease&&) = default;

  Lease& lease() { return lease_; }
  KeyHash key() const { return key_; }
  nanobind::object view();
  void enter() { entered_ = true; }
  // Checks and closes the views made inside the `with` block, and releases.
  void leave(nanobind::handle raised);

 private:
  Lease lease_;
  KeyHash key_;
  bool entered_ = false;
  std::vector<nanobind::object> views_;
};

void bind_lease(nanobind::module_& module);

}  // namespace leasehold::python
