// Where in the key space values with one copy may lie. A node that is down then hides nothing from
// a listing or a save of any other prefix.
//
// Invariant: a head takes a put in a single partition only if its map admits the key.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/key.h"

namespace leasehold {

// A hash of the key up to its first `/`, so that a map names no job. Keys with no `/` share one.
using PrefixHash = uint16_t;
inline PrefixHash prefix_hash_of(std::string_view key) {
  const size_t slash = key.find('/');
  return slash == std::string_view::npos ? 0 : hash_bytes(key.substr(0, slash));
}

// Each costs an edit of the map. Beyond so many, the map admits every key.
inline constexpr size_t kMostSinglePrefixes = 256;

struct SinglePrefixes {
  std::vector<PrefixHash> hashes;  // In order. With none, every key is admitted.

  bool admit(std::string_view key) const {
    return hashes.empty() || std::ranges::binary_search(hashes, prefix_hash_of(key));
  }
  bool admit_some_key_with(std::string_view prefix) const {
    return prefix.find('/') == std::string_view::npos || admit(prefix);
  }

  bool operator==(const SinglePrefixes&) const = default;
};

}  // namespace leasehold
