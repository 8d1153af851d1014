// What a copy tells of the keys that have a prefix. A key with a write in flight is listed as this
// copy last published it.
#pragma once

#include "cluster/types.h"
#include "wire/vacancy.h"

namespace leasehold::cluster {

wire::Status list(Replica& replica, Context& context, const wire::List& request,
                  wire::Survey& survey);
wire::Vacant find_vacant(Replica& replica, Context& context, const wire::FindVacant& request);

}  // namespace leasehold::cluster
