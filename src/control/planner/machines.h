// Safety is promised in machines and in racks. This says how far apart a cluster's members can put
// its copies.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "leasehold/result.h"
#include "wire/partition_map.h"

namespace leasehold::control {

class Machines {
 public:
  using Which = absl::FunctionRef<bool(const Member&)>;

  explicit Machines(const PartitionMap& map);

  // Each is below the number of members.
  size_t machine_of(size_t member) const { return machines_[member]; }
  size_t rack_of(size_t member) const { return racks_[member]; }
  // How many racks the members are in. It is 0 until each that is up or awaited names its own, or
  // the first to be given a name would have to hold a copy of everything.
  size_t racks() const { return rack_count_; }
  // The most copies of one partition that a machine or a rack should have. Members that are down
  // count, so that an outage is no reason to put copies together.
  Spread limit() const { return limit_; }
  // How many copies of one partition those members can hold.
  size_t places(Spread spread, Which which) const;

 private:
  void number_racks();
  void number_machines();

  const PartitionMap& map_;
  std::vector<size_t> machines_;
  std::vector<size_t> racks_;
  size_t rack_count_ = 0;
  Spread limit_{.per_machine = 1};
};

// Refuses a node that would end the protection of racks by naming none.
Result<> check_rack(const PartitionMap& map, const Member& node);

}  // namespace leasehold::control
