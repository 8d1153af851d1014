// Nests of lists, tuples, dicts and plain scalars as bytes, and back. Anything else in a nest is
// left to Python, and only its place is kept.
//
// Invariant: what is unpacked is equal to what was packed, and of the same types. Any other bytes
// give some nest or a ValueError, and take memory in proportion to their length.
//
// A value is a Tag of one byte, and then what that names. Numbers are little-endian.
#pragma once

#include <nanobind/nanobind.h>

#include <cstdint>

namespace leasehold::python {

enum class Tag : uint8_t {
  kNone,
  kFalse,
  kTrue,
  kInt32,
  kInt64,
  kFloat,  // Of 64 bits.
  kStr,    // A uint32, and so many bytes of UTF-8.
  kList,   // A uint32, and so many values.
  kTuple,  // The same.
  kDict,   // A uint32, and so many keys, each with its value.
  kOther,  // The next of those that were left to Python.
};

void bind_packing(nanobind::module_& module);

}  // namespace leasehold::python
