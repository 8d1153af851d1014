#include "given_values.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

namespace leasehold::python {

namespace nb = nanobind;

namespace {

// A number is not, since it may be the size of a buffer that the function has worked on.
bool is_immutable(nb::handle value) {
  return PyBytes_CheckExact(value.ptr()) || PyUnicode_CheckExact(value.ptr());
}

}  // namespace

void GivenValues::add(nb::handle result, HeldReads& reads) {
  const size_t first = given_.size();
  reads.for_each_place([&](const client::Holding& lease, size_t place) {
    if (place == kNowhere) return;
    if (place == kAlone) given_.push_back({nb::borrow(result)});
    if (given_.size() == first) {
      for (const nb::handle value : result) given_.push_back({nb::borrow(value)});
    }
    given_[first + (place == kAlone ? 0 : place)].lease = &lease;
    last_get_ = first;
  });
  for (size_t i = first; i < given_.size(); ++i) kept_.push_back(i);
  if (kept_.size() > most_kept_) forget_dropped();
}

void GivenValues::forget_dropped() {
  std::vector<nb::object> dropped;  // Their finalizers may make calls, so they run last.
  std::erase_if(kept_, [&](size_t i) {
    if (Py_REFCNT(given_[i].value.ptr()) > 1) return false;
    dropped.push_back(std::move(given_[i].value));
    return true;
  });
  most_kept_ = 2 * kept_.size();
}

// One object may stand for several values, as a small number does. Only their order can then
// tell them apart: that of the last get, or of all.
std::vector<size_t> GivenValues::places_among(std::span<PyObject* const> items) const {
  std::vector<size_t> places(given_.size(), kNowhere);
  const auto pointer = [](const Given& each) { return each.value.ptr(); };
  for (const size_t first : {last_get_, size_t{0}}) {
    if (!std::ranges::equal(items, std::span(given_).subspan(first), {}, {}, pointer)) continue;
    std::iota(places.begin() + static_cast<ptrdiff_t>(first), places.end(), 0);
    return places;
  }
  absl::flat_hash_map<PyObject*, size_t> index_of;
  for (const size_t i : kept_) {
    if (const auto [entry, is_new] = index_of.emplace(pointer(given_[i]), i); !is_new)
      entry->second = kNowhere;
  }
  for (size_t place = 0; place < items.size(); ++place) {
    if (items[place] == Py_None) continue;
    const auto found = index_of.extract(items[place]);
    if (!found || found.mapped() == kNowhere) return std::vector(given_.size(), kNowhere);
    places[found.mapped()] = place;
  }
  return places;
}

void GivenValues::locate(HeldReads& reads, nb::handle returned) const {
  PyObject* const alone = returned.ptr();
  const auto is_returned = [&](const Given& each) { return each.value.is(returned); };
  const bool is_list = PyList_CheckExact(alone) && std::ranges::none_of(given_, is_returned);
  std::span<PyObject* const> items(&alone, returned.is_none() ? 0 : 1);
  if (is_list) items = {PySequence_Fast_ITEMS(alone), nb::len(returned)};
  const std::vector<size_t> places = places_among(items);
  absl::flat_hash_map<const client::Holding*, size_t> place_of;
  for (size_t i = 0; i < given_.size(); ++i) {
    if (places[i] != kNowhere && (is_a_get_ || is_immutable(given_[i].value)))
      place_of[given_[i].lease] = is_list ? places[i] : kAlone;
  }
  reads.for_each_place([&](const client::Holding& lease, size_t& place) {
    const auto found = place_of.find(&lease);
    place = found == place_of.end() ? kNowhere : found->second;
  });
}

}  // namespace leasehold::python
