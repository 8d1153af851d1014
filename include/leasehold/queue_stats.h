// The figures of one work queue, on one node or on all.
#pragma once

#include <array>
#include <utility>

#include "leasehold/types.h"

namespace leasehold {

struct QueueStats {
  uint64_t ready = 0;       // Items that wait for a taker.
  uint64_t taken = 0;       // Items under a lease.
  uint64_t set_aside = 0;   // Items that were delivered too often, and wait for a look.
  uint64_t standbys = 0;    // Items put during a fault, and still on their way to their partition.
  uint64_t unfinished = 0;  // Items that lack some of their parts.
  uint64_t bytes = 0;       // Of all five.
  uint64_t reserved = 0;    // Items that have a place, and are not finished yet.
  uint64_t takers = 0;      // That are waiting.
  Duration oldest{0};       // The age of the oldest ready item.

  // Counts of events. Each node's start again with its process.
  uint64_t delivered = 0;
  uint64_t redelivered = 0;
  uint64_t done = 0;
  uint64_t dropped = 0;   // For being below a taker's `min_step`.
  uint64_t expired = 0;   // Gone by their ttl, or by a remove.
  uint64_t repeated = 0;  // Puts of parts that did nothing, since their item had them or had ended.

  // Every field but `oldest`, with its name.
  static constexpr auto counts() {
    using Count = std::pair<const char*, uint64_t QueueStats::*>;
    return std::to_array<Count>({{"ready", &QueueStats::ready},
                                 {"taken", &QueueStats::taken},
                                 {"set_aside", &QueueStats::set_aside},
                                 {"standbys", &QueueStats::standbys},
                                 {"unfinished", &QueueStats::unfinished},
                                 {"bytes", &QueueStats::bytes},
                                 {"reserved", &QueueStats::reserved},
                                 {"takers", &QueueStats::takers},
                                 {"delivered", &QueueStats::delivered},
                                 {"redelivered", &QueueStats::redelivered},
                                 {"done", &QueueStats::done},
                                 {"dropped", &QueueStats::dropped},
                                 {"expired", &QueueStats::expired},
                                 {"repeated", &QueueStats::repeated}});
  }

  QueueStats& operator+=(const QueueStats& other) {
    for (const auto& count : counts()) this->*count.second += other.*count.second;
    if (other.oldest > oldest) oldest = other.oldest;
    return *this;
  }
};

}  // namespace leasehold
