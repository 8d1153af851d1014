// Parts of objects that are not one range, such as some columns of a matrix.
#pragma once

#include <string>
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

inline constexpr uint8_t kSpareKeys = 2;

// To go round a slow node, Client::put_in_order() may store a value under one of these, instead of
// its key or as well. They are numbered from 1 to kSpareKeys, and 0 is the key itself.
inline std::string spare_key(std::string_view key, uint8_t number) {
  std::string spare(key);
  return number == 0 ? spare : spare.append("~").append(std::to_string(number));
}

struct PrefetchItem {
  std::string_view key;
  std::vector<Runs> runs;  // As they will be read.
};

struct PrefetchOptions {
  Duration limit{0};  // On the whole call.
  // Keys that are missing are waited for, in the order given, as long as this key exists.
  std::string_view while_key;
  // Hosts whose links have other work, such as the writer's. They are asked to send little.
  std::vector<std::string> busy_hosts;
};

}  // namespace leasehold
