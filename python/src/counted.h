// What came of counting some reads.
#pragma once

#include <nanobind/nanobind.h>

#include <string>
#include <vector>

#include "client/reads/holding.h"

namespace leasehold::python {

// Where a read's value lies in a result: at an index of that list, or else one of these.
inline constexpr size_t kAlone = SIZE_MAX - 1;  // It is the result.
inline constexpr size_t kNowhere = SIZE_MAX;    // The result may be made from it.

// The call that has made a read for a function under aio.call. See _late_gets.py.
struct Origin {
  nanobind::object get;
  size_t index = 0;  // Of its key there.
};

// A read that is not known to have counted, so that its value may be another reader's.
struct Uncounted {
  bool is_late() const { return error.code == Errc::kLeaseInvalid; }
  bool may_have_counted() const { return error.reason == Reason::kReadUnconfirmed; }
  // It carries `value` if the read may have counted.
  nanobind::object exception(nanobind::handle value) const;

  std::string key;
  Error error;
  size_t place = kNowhere;
  Origin origin;
};

struct Counted {
  void note(const client::Holding& lease, size_t place, Origin origin = {});
  // Puts None in the place of each late value, and an error in that of each other uncounted one.
  void take_values_out(nanobind::object& result) const;
  void raise_if_any_uncounted() const;

  std::vector<Uncounted> uncounted;
  bool has_used_reads = false;  // Or may have.
};

}  // namespace leasehold::python
