// Every cluster descends from one order to found it, and an order founds one cluster. An empty etcd
// is no such order, since it may have lost the map of nodes that are down. Nor is anything that
// etcd stores, since a backup can bring it back.
//
// So the order lives in the process that gives it, the grantor. That writes a charter, which lets
// one running process of a node send one first map. A restored charter names a process that has
// ended, or that knows it to be spent. A node that remembers an older cluster erases any charter.
#pragma once

#include "control/etcd/records.h"
#include "control/timing.h"

namespace leasehold::control {

struct Charter {
  uint64_t etcd = 0;  // It is good only in the etcd with this id.
  uint64_t grantor = 0;
  uint64_t founder = 0;  // An incarnation, or 0 while too few nodes have registered.
  LH_FIELDS(m.etcd, m.grantor, m.founder)
};

// All zero unless the entry is a charter for that etcd.
Charter charter_in(const Entry& entry, uint64_t etcd);

class Grantor {
 public:
  // In a longer break between two readings, a cluster might be founded and lost unseen.
  Grantor(Keys keys, uint64_t id, Duration longest_break)
      : keys_(std::move(keys)), id_(id), longest_break_(longest_break) {}

  uint64_t id() const { return id_; }
  // For each reading that shows no map and no member. Gives the next charter when one is due. An
  // error ends the order.
  Result<std::optional<Transaction>> renew(const Charter& stored, const std::vector<Entry>& nodes,
                                           uint64_t etcd, Time now);

 private:
  Keys keys_;
  uint64_t id_;
  Duration longest_break_;
  std::optional<Time> last_read_;  // Since a founder was first named.
  Time next_renewal_{0};
};

// The addresses of the registered nodes that have a cluster's map or objects.
std::vector<std::string> members_among(const std::vector<Entry>& nodes);

}  // namespace leasehold::control
