// What came of counting some reads.
#pragma once

#include <nanobind/nanobind.h>

#include <string>
#include <vector>

#include "leasehold/lease.h"

namespace leasehold::python {

// Where a read's value lies in a result: at an index of that list, or else one of these.
inline constexpr size_t kAlone = SIZE_MAX - 1;  // It is the result.
inline constexpr size_t kNowhere = SIZE_MAX;    // The result may be made from it.

// The call that has made a read for a function under aio.call. See _late_gets.py.
struct Origin {
  nanobind::object get;
  size_t index = 0;  // Of its key there.
};

// A read that will never count, so that its value is another reader's.
struct Uncounted {
  bool is_late() const { return outcome == ReadOutcome::kTooLate; }
  Error error() const;

  std::string key;
  ReadOutcome outcome;
  size_t place = kNowhere;
  Origin origin;
};

struct Counted {
  void note(std::string_view key, ReadOutcome outcome, size_t place, Origin origin = {});
  // Puts None in the place of each late value, and an error in that of each other uncounted one.
  void take_values_out(nanobind::object& result) const;
  void raise_if_any_uncounted() const;

  std::vector<Uncounted> uncounted;
  bool has_used_reads = false;
};

}  // namespace leasehold::python
