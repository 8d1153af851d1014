#include "control/machines.h"

#include <map>

#include "control/planner.h"

namespace leasehold::control {

Machines::Machines(const PartitionMap& map) : map_(map) {
  std::map<std::string_view, size_t> by_host;
  std::map<uint64_t, size_t> by_kernel;
  for (const Member& member : map.members) {
    size_t number = numbers_.size();
    if (const auto known = by_kernel.find(member.kernel); known != by_kernel.end())
      number = known->second;
    number = by_host.emplace(member.host, number).first->second;
    if (member.kernel != 0) by_kernel.emplace(member.kernel, number);
    numbers_.push_back(number);
  }
  while (limit_ < map.copies && places(limit_, std::not_fn(is_candidate)) < map.copies) ++limit_;
}

size_t Machines::places(size_t per_machine, Which which) const {
  std::vector<size_t> taken(numbers_.size());
  size_t places = 0;
  for (size_t i = 0; i < numbers_.size() && places < map_.copies; ++i) {
    if (which(map_.members[i]) && taken[numbers_[i]]++ < per_machine) ++places;
  }
  return places;
}

}  // namespace leasehold::control
