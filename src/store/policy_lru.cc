// Least recently used: one queue, which an object rejoins at the back whenever its leases end.
#include "store/policy.h"

namespace leasehold::store {

const Policy kLru{
    .name = "lru",
    .queue_for = [](uint8_t /*heat*/) { return Place::kRead; },
    .urgency = [](Place /*queue*/, const QueueSurvey& survey) { return survey.age; },
};

}  // namespace leasehold::store
