#include "control/shares.h"

#include <map>
#include <numeric>

#include "control/machines.h"

namespace leasehold::control {
namespace {

struct Claim {
  double weight = 0;
  double cap = 0;
};

// Splits `total` by weight. What a claim's cap keeps it from taking goes to the others.
std::vector<double> split(double total, const std::vector<Claim>& claims) {
  std::vector<size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::stable_sort(order.begin(), order.end(), [&](size_t a, size_t b) {
    return claims[a].cap / claims[a].weight < claims[b].cap / claims[b].weight;
  });
  double weight = 0;
  for (const Claim& claim : claims) weight += claim.weight;
  std::vector<double> parts(claims.size());
  for (const size_t i : order) {
    parts[i] = std::min(claims[i].cap, total * claims[i].weight / weight);
    total -= parts[i];
    weight -= claims[i].weight;
  }
  return parts;
}

struct Host {
  std::vector<size_t> members;
  std::vector<Claim> claims;
  double weight = 0;
};

}  // namespace

Shares shares_of(const PartitionMap& map) {
  Shares shares{.target = std::vector<double>(map.members.size())};
  const Machines machines(map);
  std::map<size_t, Host> hosts;
  for (size_t i = 0; i < map.members.size(); ++i) {
    const Member& member = map.members[i];
    shares.host.push_back(machines.number_of(i));
    if (!member.up || member.draining) continue;
    Host& host = hosts[shares.host.back()];
    const auto weight = static_cast<double>(std::max<uint64_t>(member.memory, 1));
    host.members.push_back(i);
    host.claims.push_back({weight, kPartitions});
    host.weight += weight;
    ++shares.takers;
  }
  shares.per_host = machines.limit();

  std::vector<Claim> claims;
  for (const auto& [number, host] : hosts) {
    const size_t places = std::min(shares.per_host, host.members.size());
    claims.push_back({host.weight, static_cast<double>(places * kPartitions)});
  }
  const std::vector<double> totals = split(map.copies * kPartitions, claims);
  auto total = totals.begin();
  for (const auto& [number, host] : hosts) {
    const std::vector<double> parts = split(*total++, host.claims);
    for (size_t i = 0; i < parts.size(); ++i) shares.target[host.members[i]] = parts[i];
  }
  return shares;
}

}  // namespace leasehold::control
