#include "counted.h"

#include "errors.h"

namespace leasehold::python {

nb::object Uncounted::exception(nb::handle value) const {
  nb::object made = make_exception(error);
  if (may_have_counted()) made.attr("value") = value;
  return made;
}

void Counted::note(const client::Holding& lease, size_t place, Origin origin) {
  const Result<> counted = lease.result_of_count();
  if (!counted.ok()) uncounted.push_back({lease.key, counted.error(), place, std::move(origin)});
  has_used_reads = has_used_reads || counted.ok() || uncounted.back().may_have_counted();
}

void Counted::take_values_out(nb::object& result) const {
  for (const Uncounted& read : uncounted) {
    if (read.place == kNowhere) continue;
    const nb::object value = read.place == kAlone ? result : result[read.place];
    nb::object instead = read.is_late() ? nb::none() : read.exception(value);
    if (read.place == kAlone) {
      result = std::move(instead);
    } else {
      result[read.place] = instead;
    }
  }
}

void Counted::raise_if_any_uncounted() const {
  if (!uncounted.empty()) raise(uncounted[0].error);
}

}  // namespace leasehold::python
