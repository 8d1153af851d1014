#include "counted.h"

#include "base/error.h"
#include "base/units.h"
#include "errors.h"

namespace leasehold::python {

Error Uncounted::error() const {
  if (is_late())
    return fail(Errc::kLeaseInvalid, "the read of {} came too late to count", printable(key));
  return fail(Errc::kUnavailable, "no node took the count of the read of {}", printable(key));
}

void Counted::note(std::string_view key, ReadOutcome outcome, size_t place, Origin origin) {
  if (outcome == ReadOutcome::kTooLate || outcome == ReadOutcome::kRefused) {
    uncounted.push_back({std::string(key), outcome, place, std::move(origin)});
  } else {
    has_used_reads = true;
  }
}

void Counted::take_values_out(nb::object& result) const {
  for (const Uncounted& read : uncounted) {
    if (read.place == kNowhere) continue;
    nb::object instead = read.is_late() ? nb::none() : make_exception(read.error());
    if (read.place == kAlone) {
      result = std::move(instead);
    } else {
      result[read.place] = instead;
    }
  }
}

void Counted::raise_if_any_uncounted() const {
  if (!uncounted.empty()) raise(uncounted[0].error());
}

}  // namespace leasehold::python
