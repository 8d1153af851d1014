#include "client/router.h"

#include <absl/cleanup/cleanup.h>

#include "base/error.h"
#include "base/host.h"
#include "client/round.h"

namespace leasehold::client {
namespace {

constexpr Duration kRefreshGap = 40ms;
constexpr Duration kRefreshTime = 400ms;
constexpr Duration kSeedTime = 1s;

}  // namespace

bool Routes::lists(const Endpoint& endpoint, uint64_t incarnation) const {
  for (size_t i = 0; i < endpoints.size(); ++i) {
    if (endpoints[i] == &endpoint && map.members[i].up && map.members[i].incarnation == incarnation)
      return true;
  }
  return false;
}

Router::Router(const std::vector<std::string>& seeds, wire::Credentials credentials,
               Transport transport)
    : credentials_(std::move(credentials)), transport_(transport) {
  const Lock lock(mutex_);
  for (const std::string& seed : seeds) seeds_.push_back(&endpoint(seed, 0));
}

Endpoint& Router::endpoint(const std::string& address, NodeId id) {
  return endpoints_.try_emplace({address, id}, address, id, credentials_, transport_).first->second;
}

std::shared_ptr<const Routes> Router::current() const {
  const Lock lock(mutex_);
  return routes_;
}

std::vector<Endpoint*> Router::endpoints() const {
  const Lock lock(mutex_);
  std::vector<Endpoint*> all;
  for (const auto& [name, endpoint] : endpoints_) all.push_back(const_cast<Endpoint*>(&endpoint));
  return all;
}

void Router::note_epoch(Endpoint& from, uint32_t epoch) {
  if (epoch > epoch_.load(std::memory_order_relaxed)) has_newer_ = &from;
}

Result<std::shared_ptr<const Routes>> Router::routes(Call& call) {
  while (epoch_ == 0) {
    const Result<> fetched = fetch_first(call);
    if (fetched.ok()) break;
    if (fetched.error().code != Errc::kUnavailable) return fetched.error();
    call.note(fetched.error());
    LH_TRY(call.pause());
  }
  if (has_newer_.load(std::memory_order_relaxed) != nullptr) refresh(call);
  return current();
}

Result<> Router::fetch_first(Call& call) {
  Result<> result;
  for (Endpoint* seed : seeds_) {
    Call brief = call.briefly(seeds_.size() == 1 ? call.remaining() : kSeedTime);
    result = fetch(brief, *seed, true);
    if (result.ok() || result.error().code != Errc::kUnavailable) break;
  }
  return result;
}

// Falling back from one lone node to another would turn every key into a miss.
Result<> Router::check_only_lone_node(Call& call, const Endpoint& found) {
  for (Endpoint* seed : seeds_) {
    Call brief = call.briefly(kRefreshTime);
    if (seed == &found || !ask(brief, *seed, wire::Ping{}).ok()) continue;
    if (seed->answering_node() == found.answering_node()) continue;
    return fail(Errc::kInvalidArgument,
                "{} and {} are not in one cluster; list one of them, or start both with --etcd",
                found.address(), seed->address());
  }
  return {};
}

Result<> Router::fetch(Call& call, Endpoint& from, bool seed) {
  const Result<std::string> body = ask(call, from, wire::MapRequest{});
  LH_TRY(body);
  PartitionMap map;
  if (!wire::decode(*body, map) || !well_formed(map) || map.epoch == 0) {
    return fail(Errc::kUnavailable, "{} sent a malformed map", from.address());
  }
  const std::shared_ptr<const Routes> old = current();
  if (old && old->map.cluster == map.cluster && map.epoch <= old->map.epoch) return {};
  // Only the addresses that the program gave can say that it now belongs to another cluster.
  if (old && old->map.cluster != map.cluster && !seed) return fetch_first(call);
  if (map.cluster == 0) LH_TRY(check_only_lone_node(call, from));
  install(std::move(map), from);
  return {};
}

void Router::install(PartitionMap map, Endpoint& from) {
  const std::string host = host_name();
  auto routes = std::make_shared<Routes>(Routes{std::move(map)});
  const Lock lock(mutex_);
  if (routes_ && routes_->map.cluster == routes->map.cluster &&
      routes_->map.epoch >= routes->map.epoch)
    return;
  for (const Member& member : routes->map.members) {
    // A lone node may not know the address by which it is reached.
    routes->endpoints.push_back(routes->map.cluster == 0 ? &from
                                                         : &endpoint(member.address, member.id));
    routes->endpoints.back()->adopt_lane(from);
    routes->on_this_host.push_back(transport_ != Transport::kTcp && member.host == host);
  }
  for (auto& [name, endpoint] : endpoints_) {
    if (std::count(routes->endpoints.begin(), routes->endpoints.end(), &endpoint) == 0)
      endpoint.retire();
  }
  epoch_ = routes->map.epoch;
  has_newer_ = nullptr;
  routes_ = std::move(routes);
}

Endpoint* Router::pick_to_ask(Call& call, const Routes& routes, const Endpoint* avoid) const {
  const Time now = boot_time();
  std::vector<Endpoint*> candidates;
  for (size_t i = 0; i < routes.endpoints.size(); ++i) {
    Endpoint* each = routes.endpoints[i];
    if (routes.map.members[i].up && each != avoid && !each->suspect(now))
      candidates.push_back(each);
  }
  // Every member may have been replaced.
  if (candidates.empty() && routes.map.cluster != 0) {
    candidates = routes.endpoints;
    candidates.insert(candidates.end(), seeds_.begin(), seeds_.end());
    std::erase(candidates, avoid);
  }
  return candidates.empty() ? nullptr : candidates[call.random() % candidates.size()];
}

// A process that the map does not list may be in a new cluster, whose epochs start again.
bool Router::has_another_map(Call& call, const Routes& routes, Endpoint& node) {
  return ask(call, node, wire::Ping{}).ok() &&
         (has_newer_.exchange(nullptr) != nullptr ||
          (routes.map.cluster != 0 && !routes.lists(node, node.incarnation())));
}

void Router::refresh(Call& call, const Endpoint* avoid) {
  const std::shared_ptr<const Routes> routes = current();
  const Time now = boot_time();
  if (!routes || call.brief() ||
      (has_newer_ == nullptr && std::chrono::abs(now - Time(refreshed_at_.load())) < kRefreshGap))
    return;
  if (fetching_.exchange(true)) return;
  const absl::Cleanup done = [this] { fetching_ = false; };
  refreshed_at_ = now.count();
  Endpoint* newer = has_newer_.exchange(nullptr);
  Endpoint* from = newer != nullptr ? newer : pick_to_ask(call, *routes, avoid);
  if (from == nullptr) return;
  Call brief = call.briefly(kRefreshTime);
  const bool alone = routes->map.cluster == 0;
  const bool seed = !alone && std::count(seeds_.begin(), seeds_.end(), from) > 0;
  if (newer != nullptr || seed || has_another_map(brief, *routes, *from))
    (void)fetch(brief, *from, seed || alone);
}

}  // namespace leasehold::client
