// Parts of objects that are not one range, such as some columns of a matrix.
#pragma once

#include <vector>

#include "leasehold/lease.h"

namespace leasehold {

// `count` runs of `length` bytes, which begin `stride` bytes apart. They may begin before the
// object and end after it, so one Runs can describe an array that is stored as several objects.
struct Runs {
  int64_t offset = 0;
  uint64_t length = 0;
  uint64_t stride = 0;
  uint64_t count = 1;
};

// `buffer` has room for all of the runs, end to end. Only those bytes of them that lie within the
// object are filled.
struct Slice {
  Runs runs;
  MutableBytes buffer;
};

struct SliceItem {
  const Lease* lease = nullptr;
  std::vector<Slice> slices;
};

}  // namespace leasehold
