#include "client/placement/chains.h"

#include <absl/container/flat_hash_map.h>

#include <map>
#include <numeric>

namespace leasehold::client {
namespace {

bool takes_writes(const PartitionMap& map, const Partition& partition) {
  return partition.chain.size() >= map.copies_of(partition) && partition.dormant.empty() &&
         !partition.handover && partition.chain[0].state == CopyState::kInSync &&
         std::ranges::all_of(partition.chain,
                             [&](const Copy& copy) { return map.members[copy.member].up; });
}

std::vector<Chain> chains_in(const Routes& routes, bool single) {
  std::vector<Chain> chains;
  absl::flat_hash_map<decltype(Chain::members), size_t> numbers;
  const PartitionId end = single ? routes.partition_count() : kPartitions;
  for (PartitionId id = single ? kPartitions : 0; id < end; ++id) {
    const Partition& partition = routes.partition(id);
    if (!takes_writes(routes.map, partition)) continue;
    decltype(Chain::members) members;
    uint64_t least_memory = UINT64_MAX;
    for (const Copy& copy : partition.chain) {
      members.push_back(copy.member);
      least_memory = std::min(least_memory, routes.map.members[copy.member].memory);
    }
    const auto [number, is_new] = numbers.try_emplace(members, chains.size());
    if (is_new) chains.push_back({members, nodes_of(routes, id), least_memory});
    chains[number->second].partitions.push_back(id);
  }
  return chains;
}

}  // namespace

Chains::Chains(std::shared_ptr<const Routes> routes, std::string_view own_host, bool single)
    : routes_(std::move(routes)),
      single_(single),
      chains_(chains_in(*routes_, single)),
      numbers_(chains_.size()),
      own_(view_from(own_host)) {
  std::iota(numbers_.begin(), numbers_.end(), 0);
}

std::optional<Chains::View> Chains::from(std::string_view host) const {
  View view = view_from(host);
  if (!view.is_near()) return std::nullopt;
  return view;
}

// The few partitions that a replica set's tail heads would grow too large if they took all that its
// host writes.
Chains::View Chains::view_from(std::string_view host) const {
  const MemberList tails = single_ ? MemberList() : tails_in(*routes_);
  const auto is_there = [&](uint16_t member) {
    return serves_host(routes_->map.members[member], host);
  };
  View view{.host = std::string(host)};
  view.nearness.reserve(chains_.size());
  Nearness best = Nearness::kElsewhere;
  for (const Chain& chain : chains_) {
    const bool heads = is_there(chain.head()) && std::ranges::count(tails, chain.head()) == 0;
    view.nearness.push_back(heads                                          ? Nearness::kHeadedThere
                            : std::ranges::any_of(chain.members, is_there) ? Nearness::kCopiedThere
                                                                           : Nearness::kElsewhere);
    best = std::min(best, view.nearness.back());
  }
  for (size_t number = 0; number < chains_.size(); ++number) {
    if (view.nearness[number] == best) view.nearest.push_back(number);
  }
  return view;
}

std::vector<PartitionId> Chains::in_turns(std::span<const uint16_t> heads) const {
  std::map<uint16_t, std::vector<PartitionId>> by_head;
  for (const Chain& chain : chains_) {
    if (std::ranges::count(heads, chain.head()) > 0)
      std::ranges::copy(chain.partitions, std::back_inserter(by_head[chain.head()]));
  }
  size_t most = 0;
  for (auto& [head, own] : by_head) {
    std::ranges::sort(own);
    most = std::max(most, own.size());
  }
  std::vector<PartitionId> in_turn;
  for (size_t turn = 0; turn < most; ++turn) {
    for (const auto& [head, own] : by_head) in_turn.push_back(own[turn % own.size()]);
  }
  return in_turn;
}

}  // namespace leasehold::client
