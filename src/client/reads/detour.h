// Leases on other copies, under which a get finishes the fetches that have stalled or broken. They
// end with this.
//
// Invariant: a read's detour is on the very version that its own lease is on, and on another node.
#pragma once

#include <map>

#include "client/reads/read.h"

namespace leasehold::client {

class Detours {
 public:
  static constexpr Duration kLeastSearch = 150ms;  // It may need a handshake.

  // Only the head grants a `reads` object.
  static bool may_have_one(const RangeRead& read) {
    return !read.key.empty() && !read.holding->grant.counted;
  }

  // Looks briefly for those reads' detours. Only a search that got no answer is repeated.
  void find(Call& call, std::span<const RangeRead* const> reads, Duration limit);
  // Null if it has none.
  Holding* of(const RangeRead& read) const;
  // Whether another copy has a newer version, with which the get had better begin again.
  bool is_outdated(const RangeRead& read) const;

 private:
  Holding* found_for(const RangeRead& read) const;

  std::map<const RangeRead*, std::shared_ptr<Holding>> found_;  // Null if there is none.
};

}  // namespace leasehold::client
