// Makes the keys of the values that the system names:
//
//   PREFIX NAME TAG      (without the spaces)
//
// NAME is a number of 128 bits in 22 characters, of which the first is a digit. TAG puts the key in
// its partition. Since a key ends in its tag, it has the form of none of the cluster's own keys.
// In a single partition, it has the longer ending of base/single_keys.h.
//
// Invariant: no name is given twice. Each process counts up from a random number of its own, and a
// forked child draws another. Any thread may use it.
#pragma once

#include <atomic>

#include "base/random.h"
#include "base/single_keys.h"

namespace leasehold::client {

class FreshKeys {
 public:
  static constexpr size_t kNameSize = 22;
  static constexpr size_t kLongestPrefix = kMaxKeySize - kNameSize - kPartitionTagSize;

  static Result<> check_prefix(std::string_view prefix, bool single = false);
  // A caller may have named a key so too, so this may guide speed only.
  static bool has_their_form(std::string_view key);

  // Gives the first of `count` numbers in a row, each of which is good for one key.
  uint64_t take_numbers(size_t count) { return low_.fetch_add(count, std::memory_order_relaxed); }
  // It reuses the memory of `key`.
  void make(std::string& key, std::string_view prefix, uint64_t number, PartitionId partition,
            Hashing hashing, Birth birth = {}) const;

 private:
  const uint64_t high_ = random_value<uint64_t>();
  std::atomic<uint64_t> low_ = random_value<uint64_t>();
};

}  // namespace leasehold::client
