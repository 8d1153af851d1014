// A binding's event loop cannot finish its tasks' gets while its thread blocks in a call. Such a
// call would wait for them in vain.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/reads/holding.h"

namespace leasehold::client {

// Whether that reader's call cannot end until this thread's has. A binding sets it as it loads.
inline bool (*is_stalled)(Reader reader) = nullptr;

// The reads on their way to stalled readers other than `caller`, as they were when this was made.
class StalledReads {
 public:
  static constexpr std::string_view kWhy =
      "another task is getting the object's last read, and cannot finish while this call blocks "
      "its event loop; await the call instead";

  StalledReads(Core& core, Reader caller);

  bool are_the_last(uint64_t hash, Version version) const;

 private:
  struct Reads {
    uint32_t stalled = 0;
    uint32_t left = UINT32_MAX;
  };

  absl::flat_hash_map<std::pair<uint64_t, Version>, Reads> reads_;
};

}  // namespace leasehold::client
