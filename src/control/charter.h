// Every cluster descends from one order to found it. An empty etcd is no such order, since it may
// have lost the map of nodes that are down.
//
// The order is a charter in etcd. The edit that stores the first map requires it and erases it, so
// nothing that outlasts a reboot can found a second cluster. A node that remembers an older cluster
// erases it too, since it was then given in error.
#pragma once

#include "control/records.h"

namespace leasehold::control {

// It is good only in the etcd with that id, and is not applied if there is a map.
Transaction grant_charter(const Keys& keys, uint64_t etcd);
bool is_charter_for(const Entry& entry, uint64_t etcd);

// The addresses of the registered nodes that have a cluster's map or objects.
std::vector<std::string> members_among(const std::vector<Entry>& nodes);

}  // namespace leasehold::control
