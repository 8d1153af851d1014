#include "client/placement/placement.h"

namespace leasehold::client {
namespace {

constexpr Duration kLeastTimeout = 200ms;
constexpr uint64_t kSlowestBytesPerMs = 20'000;
constexpr Duration kPlaceKept = 100ms;
constexpr uint64_t kBytesInATurn = 64 * kMiB;
constexpr uint64_t kTurnsToFillANode = 32;  // At least.

uint64_t mix(uint64_t one, uint64_t other) {
  const std::array<uint64_t, 2> parts{one, other};
  return hash_bytes(as_text(std::as_bytes(std::span(parts))));
}

Placement::Members members_up(const PartitionMap& map) {
  Placement::Members members;
  for (size_t i = 0; i < map.members.size(); ++i) {
    if (map.members[i].up) members.push_back(i);
  }
  return members;
}

}  // namespace

std::vector<bool> may_hold_a_share(const Routes& routes) {
  std::vector<bool> may(routes.map.members.size());
  for (size_t i = 0; i < may.size(); ++i)
    may[i] = routes.duties[i].heads > 0 && !routes.map.members[i].draining;
  std::vector<bool> but_tails = may;
  for (const uint16_t tail : tails_in(routes)) but_tails[tail] = false;
  return std::ranges::count(but_tails, true) > 0 ? but_tails : may;
}

std::shared_ptr<const Chains> Placement::chains(const std::shared_ptr<const Routes>& routes,
                                                bool single) const {
  const size_t kind = single ? 1 : 0;
  if (const Lock lock(mutex_); chains_[kind] && &chains_[kind]->routes() == routes.get())
    return chains_[kind];
  auto made = std::make_shared<const Chains>(routes, host_, single);
  const Lock lock(mutex_);
  return chains_[kind] = std::move(made);
}

bool Placement::prefer(const Routes& routes, std::span<uint16_t> members, uint64_t turn) const {
  const auto distances = distances_from(host_, routes);
  const bool any_near = std::ranges::any_of(
      members, [&](uint16_t member) { return distances[member] == Distance::kNear; });
  for (const Distance distance : {Distance::kNear, Distance::kAway, Distance::kTail}) {
    const auto is_that_far = [&](uint16_t member) { return distances[member] == distance; };
    const std::span part(members.begin(),
                         std::partition(members.begin(), members.end(), is_that_far));
    members = members.subspan(part.size());
    if (!part.empty())
      std::rotate(part.begin(), part.subspan((salt_ + turn) % part.size()).begin(), part.end());
  }
  return any_near;
}

Placement::Members Placement::nearest_first(const Routes& routes) const {
  Members members = members_up(routes.map);
  prefer(routes, members, 0);
  return members;
}

// Nodes fill together only if all partitions do. Were each head given as much, the small ones would
// fill each other, and leave the large ones no room for second copies.
Placement::Members Placement::homes(const Routes& routes) const {
  Members members = members_up(routes.map);
  const uint64_t number = turn(routes);
  if (prefer(routes, members, number)) return members;
  auto* const head = std::ranges::find(members, routes.way(mix(salt_, number) % kPartitions).head);
  if (head != members.end()) std::rotate(members.begin(), head, head + 1);
  return members;
}

// Rendezvous hashing, so that a node's coming or going changes one holder at most.
Placement::Members Placement::homes_within_limit(const Routes& routes, std::string_view queue,
                                                 size_t holders) const {
  Members members = members_up(routes.map);
  const uint64_t name = hash_bytes(queue);
  const std::vector<bool> may_hold = may_hold_a_share(routes);
  std::ranges::sort(members, {}, [&](uint16_t index) {
    return std::pair(!may_hold[index], mix(name, routes.map.members[index].id));
  });
  prefer(routes, std::span(members).first(std::min(holders, members.size())), turn(routes));
  return members;
}

void Placement::avoid(const NodeSet& nodes, Duration time, uint64_t size) {
  const Time now = boot_time();
  avoided.add(nodes, now + time, now, size);
}

void Placement::avoid_if_silent(NodeId node, const Error& failure) {
  if (failure.code == Errc::kUnavailable) avoid({node}, kAvoidSilent);
}

Duration Placement::silence_timeout(uint64_t bytes) const {
  return kLeastTimeout + bytes / kSlowestBytesPerMs * 1ms;
}

uint64_t Placement::turn(const Routes& routes) const {
  uint64_t bytes = kBytesInATurn;
  for (const Member& member : routes.map.members)
    bytes = std::min(bytes, std::max(member.memory / kTurnsToFillANode, kMiB));
  return bytes_put_.load(std::memory_order_relaxed) / bytes;
}

Placement::Taker Placement::begin_take(std::string_view queue, Time now) const {
  const uint64_t name = hash_bytes(queue);
  const Lock lock(mutex_);
  const LastTake& last = last_takes_[name % last_takes_.size()];
  if (last.queue != name) return {now};
  return {now < last.place_kept_until ? last.taker.waiting_since : now, last.taker.supplier};
}

void Placement::end_take(std::string_view queue, Taker taker, bool empty, Time now) {
  const uint64_t name = hash_bytes(queue);
  const Lock lock(mutex_);
  last_takes_[name % last_takes_.size()] = {name, taker, empty ? now + kPlaceKept : Time(0)};
}

std::optional<uint16_t> Placement::where_to_wait(const Routes& routes, NodeId supplier,
                                                 uint64_t random) const {
  const Members members = nearest_first(routes);
  if (members.empty()) return std::nullopt;
  const auto usable = [&](uint16_t member) { return !avoids(routes.map.members[member].id); };
  const auto* best = std::ranges::find_if(members, usable);
  if (best == members.end()) return members[random % members.size()];
  const std::optional<uint16_t> last = routes.map.find(supplier);
  if (!last || last == *best || !routes.map.members[*last].up || !usable(*last)) return *best;
  const auto distances = distances_from(host_, routes);
  return distances[*last] == distances[*best] ? *last : *best;
}

}  // namespace leasehold::client
