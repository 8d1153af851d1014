// Safety is promised in machines. This says how far apart a cluster's members can put its copies.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "wire/partition_map.h"

namespace leasehold::control {

class Machines {
 public:
  using Which = absl::FunctionRef<bool(const Member&)>;

  explicit Machines(const PartitionMap& map);

  size_t number_of(size_t member) const { return numbers_[member]; }
  // The most copies of one partition that a machine should have. Members that are down count, so
  // that an outage is no reason to put copies together.
  size_t limit() const { return limit_; }
  // How many copies of one partition those members can hold, with `per_machine` on each machine.
  size_t places(size_t per_machine, Which which) const;

 private:
  const PartitionMap& map_;
  std::vector<size_t> numbers_;
  size_t limit_ = 1;
};

}  // namespace leasehold::control
