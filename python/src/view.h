// leasehold.View. Whatever points into a view owns a copy of the C++ View, so closing one never
// takes memory from under an array: the mapping and the lease go when the last pointer does.
#pragma once

#include <nanobind/nanobind.h>

#include <memory>
#include <optional>

#include "leasehold/lease.h"

namespace leasehold::python {

// A check that a lease's `with` must make as it ends, or none. The lease is renewed until then.
class OwedCheck {
 public:
  OwedCheck() = default;
  explicit OwedCheck(const Lease& lease);

  void take_over(OwedCheck& other) {
    if (other.state_) state_ = std::move(other.state_);
  }
  explicit operator bool() const { return state_ != nullptr; }
  void make() const;

 private:
  struct State;
  std::shared_ptr<const State> state_;
};

// `raised` is the type of the exception that is leaving a `with` block, or None.
bool is_checked_after(nanobind::handle raised);

class PyView {
 public:
  explicit PyView(View view) : view_(std::move(view)) {}

  const View& open() const;  // Raises ValueError once closed.
  bool closed() const { return !view_.has_value(); }
  void check() const;
  bool is_in_use() const { return view_ || until_destroyed_ || exports_.use_count() > 1; }
  void close();
  // Closes, then raises LeaseInvalid if what was read cannot be trusted.
  void leave(nanobind::handle raised);

  // The buffer protocol's export.
  void fill(Py_buffer* buffer, int flags);

  // For one that was made inside its lease's `with`, unless it is closed after its last use.
  OwedCheck owed_check;

 private:
  std::optional<View> view_;
  std::shared_ptr<bool> exports_;  // Shared with the owner of each.
  std::optional<View> until_destroyed_;
};

void bind_view(nanobind::module_& module);

}  // namespace leasehold::python
