// leasehold.Lease. Like the C++ Lease, it releases itself when its last reference goes.
#pragma once

#include <nanobind/nanobind.h>

#include <string>
#include <vector>

#include "leasehold/lease.h"
#include "view.h"

namespace leasehold::python {

class PyLease {
 public:
  PyLease(Lease lease, std::string_view key);
  PyLease(PyLease&&) = default;

  Lease& lease() { return lease_; }
  const std::string& key() const { return key_; }
  nanobind::object view();
  // It first makes the check that is owed for views no longer in use, which would hold it up.
  bool release();
  void enter() { entered_ = true; }
  // Checks and closes the views made inside the `with` block, and releases. It raises if the read
  // came too late.
  void leave(nanobind::handle raised);

 private:
  Lease lease_;
  std::string key_;
  bool entered_ = false;
  std::vector<nanobind::object> views_;
  OwedCheck owed_check_;  // For those that the caller has dropped.
};

void bind_lease(nanobind::module_& module);

}  // namespace leasehold::python
