// The names from src/replication that all of this folder uses.
#pragma once

#include "replication/replica.h"

namespace leasehold::cluster {

using replication::Context;
using replication::Hold;
using replication::Kind;
using replication::Links;
using replication::Locked;
using replication::Operation;
using replication::Origin;
using replication::Outlet;
using replication::Partition;
using replication::Peer;
using replication::Pending;
using replication::Replica;
using replication::Role;
using replication::Traffic;
using replication::Upload;
using replication::Waiter;
using wire::Status;

}  // namespace leasehold::cluster
