#include "last_get.h"

#include <algorithm>

namespace leasehold::python {
namespace {

namespace nb = nanobind;

bool is_list_of(nb::handle list, const std::vector<nb::object>& values) {
  if (!PyList_CheckExact(list.ptr()) || nb::len(list) != values.size()) return false;
  return std::ranges::equal(std::span(PySequence_Fast_ITEMS(list.ptr()), values.size()), values, {},
                            {}, [](const nb::object& value) { return value.ptr(); });
}

}  // namespace

LastGet::LastGet(nb::handle result, HeldReads& reads) {
  bool is_alone = false;
  reads.for_each_place([&](const client::Holding& lease, size_t place) {
    if (place == kNowhere) return;
    is_alone = place == kAlone;
    places_[&lease] = is_alone ? 0 : place;
  });
  if (places_.empty()) return;
  if (is_alone) {
    values_.push_back(nb::borrow(result));
  } else {
    for (const nb::handle value : result) values_.push_back(nb::borrow(value));
  }
}

void LastGet::locate(HeldReads& reads, nb::handle returned) const {
  const bool is_alone = values_.size() == 1 && values_[0].is(returned) && !returned.is_none();
  const bool is_listed = !is_alone && is_list_of(returned, values_);
  reads.for_each_place([&](const client::Holding& lease, size_t& place) {
    const auto found = places_.find(&lease);
    place = kNowhere;
    if (found != places_.end() && is_alone) place = kAlone;
    if (found != places_.end() && is_listed) place = found->second;
  });
}

}  // namespace leasehold::python
