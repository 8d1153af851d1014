// The values that a function under aio.call has been given by its gets of `reads` objects. If it
// returns one that it cannot have changed, or a list of nothing else, a late one can be got again,
// since nothing more in the result depends on it.
#pragma once

#include "held_reads.h"

namespace leasehold::python {

class GivenValues {
 public:
  // If the function `is_a_get`, no code of the caller's has had the values.
  explicit GivenValues(bool is_a_get) : is_a_get_(is_a_get) {}

  void add(nanobind::handle result, HeldReads& reads);  // Of one call.
  // Gives each of the function's reads its place in what the function has returned, or none.
  void locate(HeldReads& reads, nanobind::handle returned) const;

 private:
  struct Given {
    nanobind::object value;  // Null once the function has dropped it.
    const client::Holding* lease = nullptr;
  };

  std::vector<size_t> places_among(std::span<PyObject* const> items) const;
  void forget_dropped();

  bool is_a_get_;
  std::vector<Given> given_;
  size_t last_get_ = 0;  // Where its values begin.
  std::vector<size_t> kept_;
  size_t most_kept_ = 0;
};

}  // namespace leasehold::python
