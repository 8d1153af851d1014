#include "client/queue_placement.h"

#include "base/host.h"

namespace leasehold::client {
namespace {

constexpr Duration kLeastTimeout = 200ms;
constexpr uint64_t kSlowestBytesPerMs = 20'000;
constexpr Duration kPlaceKept = 100ms;
constexpr uint64_t kBytesInATurn = 64 * kMiB;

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

enum class Distance : uint8_t { kNear, kAway, kTail };

// For each member. A replica set's items are put and taken at the member that heads most, which is
// as near as any of the set. A taker that waited at a tail would get only what others had left.
absl::InlinedVector<Distance, 64> distances_from(std::string_view host, const Routes& routes) {
  struct Set {
    uint16_t most_headed = 0;
    bool near = false;
  };
  const std::vector<Member>& members = routes.map.members;
  absl::InlinedVector<Set, 32> sets;
  for (const Member& member : members) sets.resize(std::max<size_t>(sets.size(), member.set + 1));
  absl::InlinedVector<uint16_t, 64> headed(members.size());
  for (size_t id = 0; sets.size() > 1 && id < routes.ways.size(); ++id) {
    if (routes.ways[id].head != Routes::Way::kNone) ++headed[routes.ways[id].head];
  }
  for (size_t i = 0; i < members.size(); ++i) {
    Set& set = sets[members[i].set];
    if (members[i].set != 0)
      set = {std::max(set.most_headed, headed[i]), set.near || members[i].host == host};
  }
  absl::InlinedVector<Distance, 64> distances(members.size(), Distance::kTail);
  for (size_t i = 0; i < members.size(); ++i) {
    const Set& set = sets[members[i].set];
    if (headed[i] >= set.most_headed)
      distances[i] = set.near || members[i].host == host ? Distance::kNear : Distance::kAway;
  }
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
  for (const Routes::Way& way : routes.ways) {
    if (way.head != Routes::Way::kNone && !may[way.head])
      may[way.head] = !routes.map.members[way.head].draining;
  }
  return may;
}

Placement::Placement(uint64_t salt) : salt_(salt), host_(host_name()) {}

void Placement::prefer(const Routes& routes, std::span<uint16_t> members, uint64_t turn) const {
  const auto distances = distances_from(host_, routes);
  for (const Distance distance : {Distance::kNear, Distance::kAway, Distance::kTail}) {
    const auto is_that_far = [&](uint16_t member) { return distances[member] == distance; };
    const std::span part(members.begin(),
                         std::partition(members.begin(), members.end(), is_that_far));
    members = members.subspan(part.size());
    if (!part.empty())
      std::rotate(part.begin(), part.subspan((salt_ + turn) % part.size()).begin(), part.end());
  }
}

Placement::Members Placement::homes(const Routes& routes, uint64_t turn) const {
  Members members = members_up(routes.map);
  prefer(routes, members, turn);
  return members;
}

// Rendezvous hashing, so that a node's coming or going changes one holder at most.
Placement::Members Placement::homes_within_limit(const Routes& routes, std::string_view queue,
                                                 size_t holders, uint64_t turn) const {
  Members members = members_up(routes.map);
  const uint64_t name = hash_bytes(queue);
  const std::vector<bool> may_hold = may_hold_a_share(routes);
  std::ranges::sort(members, {}, [&](uint16_t index) {
    return std::pair(!may_hold[index], mix(name, routes.map.members[index].id));
  });
  prefer(routes, std::span(members).first(std::min(holders, members.size())), turn);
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

uint64_t Placement::turn() const {
  return bytes_put_.load(std::memory_order_relaxed) / kBytesInATurn;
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
  const Members members = homes(routes, 0);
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
