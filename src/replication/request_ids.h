// Numbers one partition's requests to other nodes. A reply finds its request by that number.
//
// Invariant: no number is given while a request has it. Numbers wrap within seconds, and a large
// value may take longer to cross a link. So slow requests have numbers of their own, and the late
// reply to one that was given up is not taken for that of a quick one.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace leasehold::replication {

enum class Speed : uint8_t { kQuick, kSlow };

class RequestIds {
 public:
  // From 1 up to below `end`.
  uint32_t next(Speed speed, uint32_t end, auto is_in_use) {
    const uint32_t base = speed == Speed::kSlow ? end / 2 : 0;
    uint32_t& last = last_[static_cast<size_t>(speed)];
    do {
      last = last % (end / 2 - 1) + 1;
    } while (is_in_use(base + last));
    return base + last;
  }

 private:
  std::array<uint32_t, 2> last_{};
};

}  // namespace leasehold::replication
