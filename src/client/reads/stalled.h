// A binding's event loop cannot finish its tasks' gets while its thread blocks in a call. Such a
// call would wait for them in vain.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/reads/holding.h"

namespace leasehold::client {

// A binding sets these as it loads.
// Has such gets give back the objects with those hashes, if the program has had nothing of them.
inline void (*make_way)(Reader caller, std::span<const uint64_t> wanted) = nullptr;
// Whether that reader has seen values that cannot count until this thread's call has ended.
inline bool (*is_stalled)(Reader reader) = nullptr;

// The reads on their way to stalled readers other than `caller`, as they were when this was made.
class StalledReads {
 public:
  static constexpr std::string_view kWhy =
      "another task's aio.call has the object's last read, and cannot finish while this call "
      "blocks its event loop; await the call instead";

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
