// Numbers as arguments. By itself, nanobind takes True for 1, and "3" or a NumPy 2.5 for an int.
#pragma once

#include <nanobind/nanobind.h>

#include <concepts>
#include <optional>

namespace leasehold::python {

// It is made from no bool, Python's or an array library's, and an integer from no fraction.
template <typename Number>
struct Strict {
  operator Number() const { return value; }  // NOLINT(google-explicit-constructor)

  Number value{};
};

template <typename T>
struct Strictly {
  using Type = T;
};
template <typename T>
requires(std::is_arithmetic_v<T> && !std::same_as<T, bool>) struct Strictly<T> {
  using Type = Strict<T>;
};
template <typename T>
struct Strictly<std::optional<T>> {
  using Type = std::optional<typename Strictly<T>::Type>;
};
template <typename T>
using StrictIfNumber = typename Strictly<T>::Type;

// The int or float that `given` stands for, or null. It leaves no exception set.
nanobind::object plain_number(nanobind::handle given, bool whole) noexcept;

}  // namespace leasehold::python

template <typename Number>
struct nanobind::detail::type_caster<leasehold::python::Strict<Number>> {
  NB_TYPE_CASTER(leasehold::python::Strict<Number>, make_caster<Number>::Name)

  bool from_python(handle given, auto /*flags*/, cleanup_list* /*cleanup*/) noexcept {
    const object number = leasehold::python::plain_number(given, std::integral<Number>);
    return number.is_valid() && try_cast(number, value.value);
  }

  static handle from_cpp(Value number, rv_policy policy, cleanup_list* cleanup) noexcept {
    return make_caster<Number>::from_cpp(number.value, policy, cleanup);
  }
};
