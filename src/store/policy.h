// An eviction policy sorts evictable objects into queues, and says which queue gives the next
// victim.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "store/object.h"

namespace leasehold::store {

// One queue, summed over the shards.
struct QueueSurvey {
  uint64_t objects = 0;
  double share = 0;  // Of the node's memory.
  double age = 0;    // How long its oldest object has waited, in any unit.
};
using Survey = std::array<QueueSurvey, kQueues>;

struct Policy {
  std::string_view name;
  Place (*queue_for)(uint8_t heat);
  // Rates how badly a queue that has objects should give a victim. The highest does.
  double (*urgency)(Place queue, const QueueSurvey& survey);
};

extern const Policy kKeepUnread;
extern const Policy kLru;

inline const Policy* find_policy(std::string_view name) {
  for (const Policy* policy : {&kKeepUnread, &kLru}) {
    if (policy->name == name) return policy;
  }
  return nullptr;
}

}  // namespace leasehold::store
