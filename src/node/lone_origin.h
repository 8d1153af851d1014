// The time from which a lone node's versions count. Without a segment, nothing of the node outlives
// it, so one small file for each user remembers the wall clock's largest lead in this boot.
#pragma once

#include <string>

#include "base/clock.h"

namespace leasehold::node {

// The wall-clock time, with its backward steps taken out if `folder` can hold that file.
Duration lone_origin(const std::string& folder);

}  // namespace leasehold::node
