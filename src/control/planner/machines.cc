#include "control/planner/machines.h"

#include <map>
#include <set>

#include "base/error.h"
#include "control/planner/planner.h"

namespace leasehold::control {

Machines::Machines(const PartitionMap& map) : map_(map), racks_(map.members.size()) {
  number_racks();
  number_machines();
  const auto loosen = [&](uint8_t& most) {
    while (most < map.copies && places(limit_, std::not_fn(is_candidate)) < map.copies) ++most;
  };
  loosen(limit_.per_machine);
  if (rack_count_ < 2) return;
  limit_.per_rack = 1;
  loosen(limit_.per_rack);
}

// A member that names none, and is long gone, is put in the first.
void Machines::number_racks() {
  const auto names_none = [](const Member& member) {
    return member.rack.empty() && (member.up || member.awaited());
  };
  if (std::ranges::any_of(map_.members, names_none)) return;
  std::map<std::string_view, size_t> numbers;
  std::set<size_t> admitted;
  for (size_t i = 0; i < racks_.size(); ++i) {
    const Member& member = map_.members[i];
    if (member.rack.empty()) continue;
    racks_[i] = numbers.emplace(member.rack, numbers.size()).first->second;
    if (!is_candidate(member)) admitted.insert(racks_[i]);
  }
  rack_count_ = admitted.size();
}

void Machines::number_machines() {
  std::map<std::pair<size_t, std::string_view>, size_t> by_host;
  std::map<std::pair<size_t, uint64_t>, size_t> by_kernel;
  for (size_t i = 0; i < racks_.size(); ++i) {
    const Member& member = map_.members[i];
    const std::pair kernel(racks_[i], member.kernel);
    const auto known = by_kernel.find(kernel);
    const size_t number = known == by_kernel.end() ? i : known->second;
    machines_.push_back(by_host.try_emplace({racks_[i], member.host}, number).first->second);
    if (member.kernel != 0) by_kernel.emplace(kernel, machines_.back());
  }
}

size_t Machines::places(Spread spread, Which which) const {
  std::vector<uint8_t> on_machine(machines_.size());
  std::vector<uint8_t> in_rack(racks_.size());
  size_t places = 0;
  for (size_t i = 0; i < machines_.size() && places < map_.copies; ++i) {
    if (on_machine[machines_[i]] >= spread.per_machine || in_rack[racks_[i]] >= spread.per_rack ||
        !which(map_.members[i]))
      continue;
    ++on_machine[machines_[i]];
    ++in_rack[racks_[i]];
    ++places;
  }
  return places;
}

Result<> check_rack(const PartitionMap& map, const Member& node) {
  const auto listed = map.find(node.id);
  if (!node.rack.empty() || (listed && map.members[*listed].incarnation == node.incarnation) ||
      Machines(map).racks() < 2)
    return {};
  return fail(Errc::kInvalidArgument,
              "this node has no --rack, but its cluster keeps copies in different racks");
}

}  // namespace leasehold::control
