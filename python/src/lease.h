// leasehold.Lease. Like the C++ Lease, it releases itself when its last reference goes.
#pragma once

#include <nanobind/nanobind.h>

#include <optional>
#include <string>
#include <vector>

#include "leasehold/lease.h"

namespace leasehold::python {

class PyLease {
 public:
  PyLease(Lease lease, std::string_view key) : lease_(std::move(lease)), key_(key) {}
  PyLease(PyLease&&) = default;

  Lease& lease() { return lease_; }
  const std::string& key() const { return key_; }
  // Reads may overlap in time. Once the last has ended, the lease counts only what reached a
  // caller.
  void begin_read();
  void end_read(std::optional<Extent> delivered);
  nanobind::object view();
  void enter() { entered_ = true; }
  // Checks and closes the views made inside the `with` block, and releases.
  void leave(nanobind::handle raised);

 private:
  Lease lease_;
  std::string key_;
  size_t open_reads_ = 0;
  std::vector<Extent> delivered_;  // While any read is open.
  bool any_dropped_ = false;
  bool entered_ = false;
  std::vector<nanobind::object> views_;
};

void bind_lease(nanobind::module_& module);

}  // namespace leasehold::python
