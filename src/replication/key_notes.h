// A bounded set of keys and prefixes, in memory.
//
// Invariant: it covers each key that was added, and each under a prefix that was. It keeps only
// their hashes, so it may cover another key by chance: at most one in half a million.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/prefix_mark.h"

namespace leasehold::replication {

class KeyNotes {
 public:
  static constexpr size_t kMostKeys = 8192;
  static constexpr size_t kMostPrefixes = 1024;

  // These two are false if there is no room.
  [[nodiscard]] bool add(const Key& key) {
    const uint32_t position = position_of(key.hash);
    const auto place = std::ranges::lower_bound(positions_, position);
    if (place != positions_.end() && *place == position) return true;
    if (positions_.size() == kMostKeys) return false;
    positions_.insert(place, position);
    return true;
  }
  [[nodiscard]] bool add(const wire::PrefixMark& prefix) {
    if (std::ranges::find(prefixes_, prefix) != prefixes_.end()) return true;
    if (prefixes_.size() == kMostPrefixes) return false;
    prefixes_.push_back(prefix);
    return true;
  }

  bool covers(const Key& key) const {
    return std::ranges::binary_search(positions_, position_of(key.hash)) ||
           std::ranges::any_of(prefixes_, [&](const auto& each) { return each.matches(key.text); });
  }
  bool empty() const { return positions_.empty() && prefixes_.empty(); }

 private:
  std::vector<uint32_t> positions_;  // In order.
  std::vector<wire::PrefixMark> prefixes_;
};

}  // namespace leasehold::replication
