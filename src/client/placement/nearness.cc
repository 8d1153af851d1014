#include "client/placement/nearness.h"

namespace leasehold::client {
namespace {

constexpr size_t kFewestWithTails = 6;   // See control/planner/replica_sets.h.
constexpr double kHeadedByATail = 0.25;  // At most, of what its memory would give it.
constexpr size_t kHeadsSampled = 9;

// The member that heads most of a sample of that one's partitions.
std::optional<uint16_t> usual_head(const Routes& routes, uint16_t member) {
  MemberList heads;
  for (PartitionId id = 0; id < kPartitions && heads.size() < kHeadsSampled; ++id) {
    const std::vector<Copy>& chain = routes.partition(id).chain;
    if (std::ranges::count(chain, member, &Copy::member) > 0) heads.push_back(chain[0].member);
  }
  if (heads.empty()) return std::nullopt;
  return std::ranges::max(heads, {},
                          [&](uint16_t head) { return std::ranges::count(heads, head); });
}

}  // namespace

MemberList tails_in(const Routes& routes) {
  const std::vector<Member>& members = routes.map.members;
  MemberList tails;
  if (members.size() < kFewestWithTails) return tails;
  double memory = 0;
  for (const Member& member : members) memory += static_cast<double>(member.memory);
  for (size_t i = 0; i < members.size(); ++i) {
    if (routes.duties[i].heads * memory <=
        kHeadedByATail * kPartitions * static_cast<double>(members[i].memory))
      tails.push_back(i);
  }
  return tails;
}

absl::InlinedVector<Distance, 64> distances_from(std::string_view host, const Routes& routes) {
  const std::vector<Member>& members = routes.map.members;
  absl::InlinedVector<Distance, 64> distances;
  for (const Member& member : members)
    distances.push_back(member.host == host ? Distance::kNear : Distance::kAway);
  std::optional<uint16_t> own_tail;
  for (const uint16_t i : tails_in(routes)) {
    if (serves_host(members[i], host)) own_tail = i;
    distances[i] = Distance::kTail;
  }
  if (!own_tail || std::ranges::count(distances, Distance::kNear) > 0) return distances;
  if (const auto head = usual_head(routes, *own_tail)) distances[*head] = Distance::kNear;
  return distances;
}

}  // namespace leasehold::client
