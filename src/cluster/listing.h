// What a copy tells of the keys that have a prefix. A key with a write in flight is listed as this
// copy last published it.
#pragma once

#include "cluster/queue_service.h"
#include "wire/vacancy.h"

namespace leasehold::cluster {

wire::Status list(Replica& replica, Context& context, const wire::List& request,
                  wire::Survey& survey, QueueService* queues = nullptr);
wire::Vacant find_vacant(Replica& replica, Context& context, const wire::FindVacant& request,
                         QueueService* queues = nullptr);

}  // namespace leasehold::cluster
