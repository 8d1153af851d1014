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
  // Ends the renewals, and makes the check that is owed for its views, since a read that fails it
  // must not count.
  void prepare_release();
  bool release();
  void note_value(nanobind::handle value);  // For an error that its `with` may raise.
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
  nanobind::object value_;
  std::vector<nanobind::object> views_;
  OwedCheck owed_check_;  // For those that the caller has dropped.
};

void bind_lease(nanobind::module_& module);

}  // namespace leasehold::python
