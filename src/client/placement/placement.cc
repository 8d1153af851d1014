#include "client/placement/placement.h"

#include "base/host.h"

namespace leasehold::client {
namespace {

constexpr Duration kLeastTimeout = 200ms;
constexpr uint64_t kSlowestBytesPerMs = 20'000;
constexpr Duration kPlaceKept = 100ms;
constexpr uint64_t kBytesInATurn = 64 * kMiB;
constexpr uint64_t kTurnsToFillANode = 32;  // At least.
constexpr size_t kFewestWithTails = 6;      // See control/planner/replica_sets.h.
constexpr double kHeadedByATail = 0.25;     // At most, of what its memory would give it.
constexpr size_t kHeadsSampled = 9;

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

// Clients are not told the replica sets, so a tail is a member that heads next to nothing.
Placement::Members tails_in(const Routes& routes) {
  const std::vector<Member>& members = routes.map.members;
  Placement::Members tails;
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

enum class Distance : uint8_t { kNear, kAway, kTail };

// The member that heads most of a sample of that one's partitions.
std::optional<uint16_t> usual_head(const Routes& routes, uint16_t member) {
  Placement::Members heads;
  for (PartitionId id = 0; id < kPartitions && heads.size() < kHeadsSampled; ++id) {
    const std::vector<Copy>& chain = routes.partition(id).chain;
    if (std::ranges::count(chain, member, &Copy::member) > 0) heads.push_back(chain[0].member);
  }
  if (heads.empty()) return std::nullopt;
  return std::ranges::max(heads, {},
                          [&](uint16_t head) { return std::ranges::count(heads, head); });
}

// For each member. A replica set's items are put and taken at its head, which is as near as any of
// the set: a taker that waited at a tail would get only what others had left.
absl::InlinedVector<Distance, 64> distances_from(std::string_view host, const Routes& routes) {
  const std::vector<Member>& members = routes.map.members;
  absl::InlinedVector<Distance, 64> distances;
  for (const Member& member : members)
    distances.push_back(member.host == host ? Distance::kNear : Distance::kAway);
  std::optional<uint16_t> own_tail;
  for (const uint16_t i : tails_in(routes)) {
    if (distances[i] == Distance::kNear && members[i].up && !members[i].draining) own_tail = i;
    distances[i] = Distance::kTail;
  }
  if (!own_tail || std::ranges::count(distances, Distance::kNear) > 0) return distances;
  if (const auto head = usual_head(routes, *own_tail)) distances[*head] = Distance::kNear;
  return distances;
}

bool takes_writes(const PartitionMap& map, const Partition& partition) {
  return partition.chain.size() >= map.copies && partition.dormant.empty() && !partition.handover &&
         partition.chain[0].state == CopyState::kInSync &&
         std::all_of(partition.chain.begin(), partition.chain.end(),
                     [&](const Copy& copy) { return map.members[copy.member].up; });
}

bool in_chain(const PartitionMap& map, const Partition& partition, NodeId node) {
  return std::any_of(partition.chain.begin(), partition.chain.end(),
                     [&](const Copy& copy) { return map.members[copy.member].id == node; });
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

Placement::Placement(uint64_t salt) : salt_(salt), host_(host_name()) {}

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

// An odd stride visits every partition, and spreads the second copies over all of the head's peers.
std::optional<PartitionId> Placement::partition_on(const Routes& routes, uint16_t head,
                                                   uint64_t random, bool wary) const {
  const PartitionMap& map = routes.map;
  if (wary && avoids(map.members[head].id)) return std::nullopt;
  const std::vector<Avoided> pairs = wary ? avoided() : std::vector<Avoided>();
  const uint64_t stride = random / kPartitions | 1;
  for (uint32_t step = 0; step < kPartitions; ++step) {
    const PartitionId id = (random + step * stride) % kPartitions;
    const Partition& partition = routes.partition(id);
    if (partition.chain.empty() || partition.chain[0].member != head ||
        !takes_writes(map, partition))
      continue;
    if (std::none_of(pairs.begin(), pairs.end(), [&](const Avoided& pair) {
          return in_chain(map, partition, pair.one) && in_chain(map, partition, pair.other);
        }))
      return id;
  }
  return std::nullopt;
}

void Placement::avoid(NodeId one, NodeId other, Duration time) {
  const Time now = boot_time();
  const Lock lock(mutex_);
  std::erase_if(avoided_, [&](const Avoided& each) {
    return now >= each.until || (each.one == one && each.other == other);
  });
  avoided_.push_back({one, other, now + time});
  avoids_until_ = std::max(avoids_until_.load(), now + time);
}

void Placement::avoid_if_silent(NodeId node, const Error& failure) {
  if (failure.code == Errc::kUnavailable) avoid(node, node, kAvoidSilent);
}

std::vector<Placement::Avoided> Placement::avoided() const {
  const Time now = boot_time();
  if (now >= avoids_until_.load()) return {};
  const Lock lock(mutex_);
  std::vector<Avoided> current = avoided_;
  std::erase_if(current, [&](const Avoided& each) { return now >= each.until; });
  return current;
}

bool Placement::avoids(NodeId node) const {
  return std::ranges::any_of(
      avoided(), [&](const Avoided& each) { return each.one == node && each.other == node; });
}

// A put that is made again costs twice, so under overload the timeout must grow with the
// waits.
Duration Placement::silence_timeout(uint64_t bytes) const {
  return kLeastTimeout + 3 * slow_put_.load(std::memory_order_relaxed) +
         bytes / kSlowestBytesPerMs * 1ms;
}

void Placement::note_put(uint64_t bytes, Duration took) {
  bytes_put_.fetch_add(bytes, std::memory_order_relaxed);
  const Duration slow = slow_put_.load(std::memory_order_relaxed);
  slow_put_.store(std::max(took, slow - slow / 16), std::memory_order_relaxed);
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
