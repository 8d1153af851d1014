// leasehold.Lease. Like the C++ Lease, it releases itself when its last reference goes.
#pragma once

#include <nanobind/nanobind.h>

#include <string>
#include <vector>

#include "client/reads/holding.h"
#include "view.h"

namespace leasehold::python {

class PyLease {
 public:
  PyLease(Lease lease, std::string_view key);
  PyLease(PyLease&&) = default;

  Lease& lease() { return lease_; }
  const std::string& key() const { return key_; }
  nanobind::object view();
  // It first makes the check that is owed for its views, since a read that fails it must not count.
  bool release();
  void release_unread();
  void abandon();
  void enter();
  // Checks and closes the views made inside the `with` block, and releases. It raises if the read
  // is not known to have counted.
  void leave(nanobind::handle raised);

 private:
  Lease lease_;
  std::string key_;
  bool entered_ = false;
  // Within `with`, for a `reads` object. Its node can count a replaced value only under a live
  // lease.
  std::optional<client::Pin> renewed_;
  std::vector<nanobind::object> views_;
  OwedCheck owed_check_;  // For those that the caller has dropped.
};

void bind_lease(nanobind::module_& module);

}  // namespace leasehold::python
