#pragma once

#include "wire/gate.h"

namespace leasehold::node {
using wire::Gate;
}  // namespace leasehold::node
