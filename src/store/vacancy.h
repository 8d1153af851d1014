// The room that a put could have now, were all evicted that may be. Store::vacancy() says it in
// bytes, and Shard::vacancy() in these terms. Both go by sums that Places keeps, and so are exact.
#pragma once

#include <cstdint>

namespace leasehold::store {

struct TableRoom {
  void add(int64_t sign, uint64_t record) {
    slots += sign;
    record_bytes += sign * static_cast<int64_t>(record);
  }

  int64_t slots = 0;
  int64_t record_bytes = 0;
};

}  // namespace leasehold::store
