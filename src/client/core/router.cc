#include "client/core/router.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <set>

#include "base/error.h"
#include "base/host.h"
#include "client/core/core.h"
#include "client/core/first_to_answer.h"
#include "client/core/questions.h"
#include "rpc/thread.h"

namespace leasehold::client {
namespace {

constexpr Duration kRefreshGap = 40ms;
constexpr Duration kSilenceGap = 120ms;  // However many of a batch's nodes are silent.
constexpr Duration kLongestRest = 1s;
// Between maps that no refusal has called for. In a large cluster, most edits touch few of a
// client's keys, and many clients would fetch each.
constexpr Duration kRestForEachNode = 16ms;
constexpr Duration kRefreshTime = 400ms;
constexpr Duration kLongestRefresh = 2s;
constexpr Duration kSeedTime = 1s;
constexpr size_t kMostWitnesses = 8;  // Of the seeds, and as many of the members.
constexpr int kFailuresForASeed = 3;

Result<wire::MapReply> ask_for_map(Call& call, Endpoint& from, uint32_t since) {
  const Result<std::string> body =
      ask(call, from, Question(wire::MapRequest{since, call.core().sign_of_life.port()}));
  LH_TRY(body);
  wire::MapReply reply;
  if (reply.decode(*body)) return reply;
  return fail(Errc::kUnavailable, "{} sent a malformed map", from.address());
}

void add_some(std::vector<Endpoint*>& to, const std::vector<Endpoint*>& of, uint64_t first) {
  for (size_t i = 0; i < std::min(of.size(), kMostWitnesses); ++i)
    to.push_back(of[(first + i) % of.size()]);
}

bool has_a_place_in(const PartitionMap& map, const Member& member) {
  return std::ranges::any_of(map.members, [&](const Member& other) {
    return other.host == member.host || other.address == member.address;
  });
}

// Another cluster may borrow a few machines of one that is down. Every key would miss there, and a
// client that had followed it would never see its own return on the rest.
// A member that is down counts though it holds nothing: it may only have been the first to stop.
bool is_borrower(const PartitionMap& found, const PartitionMap& known) {
  if (found.cluster == 0 || known.cluster == 0 ||
      !std::ranges::all_of(found.members, std::bind_front(has_a_place_in, std::cref(known))))
    return false;
  std::set<std::string_view> machines;
  std::set<std::string_view> taken;
  for (const Member& member : known.members) {
    if (member.draining && !member.up) continue;
    machines.insert(member.host);
    if (has_a_place_in(found, member)) taken.insert(member.host);
  }
  return taken.size() < machines.size() && 2 * taken.size() <= machines.size();
}

// Whether every process has been replaced, the one that answered included. If etcd was restored
// meanwhile, the two maps' epochs and terms cannot be compared.
bool has_begun_anew(const PartitionMap& found, const PartitionMap& known, const Endpoint& from) {
  const auto own = std::ranges::find(found.members, from.incarnation(), &Member::incarnation);
  const auto is_known = [&](const Member& member) {
    return member.up &&
           std::ranges::count(known.members, member.incarnation, &Member::incarnation) > 0;
  };
  return found.cluster != 0 && own != found.members.end() && own->up &&
         has_a_place_in(known, *own) && std::ranges::none_of(found.members, is_known);
}

void note_heads(const Routes& routes) {
  std::vector<bool> heads(routes.endpoints.size());
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const std::vector<Copy>& chain = routes.map.partitions[id].chain;
    if (!chain.empty()) heads[chain[0].member] = true;
  }
  const Time now = boot_time();
  for (size_t i = 0; i < heads.size(); ++i) routes.endpoints[i]->note_heading(heads[i], now);
}

std::vector<Routes::Way> ways_of(const Routes& routes) {
  const auto is_up = [&](const Copy& copy) { return routes.map.members[copy.member].up; };
  const auto is_sound = [&](const Copy& copy) {
    return is_up(copy) && copy.state == CopyState::kInSync;
  };
  std::vector<Routes::Way> ways(routes.map.cluster == 0 ? 1 : routes.partition_count());
  for (size_t id = 0; id < ways.size(); ++id) {
    const std::vector<Copy>& chain = routes.map.partitions[id].chain;
    ways[id].term = routes.map.partitions[id].term;
    ways[id].copies = chain.size();
    if (!chain.empty() && is_up(chain[0])) ways[id].head = chain[0].member;
    if (chain.size() > 1 && std::ranges::all_of(chain, is_sound))
      ways[id].tail = chain.back().member;
  }
  return ways;
}

std::vector<Routes::Duties> duties_in(const Routes& routes) {
  std::vector<Routes::Duties> duties(routes.map.members.size());
  for (size_t id = 0; id < routes.ways.size(); ++id) {
    const uint16_t head = routes.ways[id].head;
    if (head != Routes::Way::kNone)
      ++(is_single(id) ? duties[head].single_heads : duties[head].heads);
  }
  return duties;
}

}  // namespace

bool Routes::lists(const Endpoint& endpoint, uint64_t incarnation) const {
  for (size_t i = 0; i < endpoints.size(); ++i) {
    if (endpoints[i] == &endpoint && map.members[i].up && map.members[i].incarnation == incarnation)
      return true;
  }
  return false;
}

Router::Router(const std::vector<std::string>& seeds, wire::Credentials credentials,
               Transport transport, uint64_t cluster)
    : credentials_(std::move(credentials)),
      transport_(transport),
      host_(host_name()),
      cluster_(cluster),
      announced_(cluster) {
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

// The first to tell of a newer map is asked for it. The last of a batch is its slowest node.
void Router::note_epoch(Endpoint& from, uint32_t epoch) {
  Endpoint* none = nullptr;
  const uint32_t held = epoch_.load(std::memory_order_relaxed);
  // A lone node that has returned empty adds its single partitions when it is asked for its map.
  if (epoch < held && epoch == kLoneEpoch && cluster_ == 0) has_newer_ = &from;
  if (epoch <= held) return;
  has_newer_.compare_exchange_strong(none, &from);
  for (uint32_t heard = newest_heard_;
       heard < epoch && !newest_heard_.compare_exchange_weak(heard, epoch);) {
  }
}

Result<bool> Router::finds_singles(Call& call, std::string_view prefix) {
  if (epoch_ == 0) LH_TRY(routes(call));
  const Time asked_at = boot_time();
  for (const uint32_t heard = newest_heard_;;) {
    const std::shared_ptr<const Routes> routes = current();
    if (routes->map.may_have_singles_with(prefix)) return true;
    // That epoch may have been another cluster's.
    if (routes->map.epoch >= heard || was_confirmed_since(asked_at)) return false;
    if (!refresh(call)) LH_TRY(call.pause());
  }
}

Result<std::shared_ptr<const Routes>> Router::routes(Call& call) {
  Result<std::shared_ptr<const Routes>> routes = routes_of_any_cluster(call);
  if (routes.ok()) LH_TRY(check_cluster(call));
  return routes;
}

Result<> Router::check_cluster(Call& call) {
  if (call.background()) return {};
  uint64_t announced = announced_;
  const uint64_t now = cluster_;
  const bool tells = !rpc::this_thread.own_steps;
  const uint64_t expected = call.bind_to_cluster(announced != 0 && tells ? announced : now);
  if (announced != now && (announced == 0 || tells))
    announced_.compare_exchange_strong(announced, now);
  if (expected == now) return {};
  return fail(Errc::kUnavailable,
              "a new cluster has taken the place of the one that this client knew. It has none of "
              "the old objects, and its versions may be lower. Later calls use it");
}

Result<std::shared_ptr<const Routes>> Router::routes_of_any_cluster(Call& call) {
  while (epoch_ == 0) {
    // One of many calls that begin together fetches it for all.
    const bool first = !fetching_.exchange(true);
    if (!first && boot_time() - call.started() < kSeedTime && call.pause().ok()) continue;
    const Result<> fetched = fetch_first(call);
    if (first) fetching_ = false;
    if (fetched.ok()) break;
    if (fetched.error().code != Errc::kUnavailable) return fetched.error();
    call.note(fetched.error());
    LH_TRY(call.pause());
  }
  if (has_newer_.load(std::memory_order_relaxed) != nullptr &&
      has_rested(call, std::min(kRestForEachNode * static_cast<int64_t>(nodes_), kLongestRest), 10))
    refresh(call);
  return current();
}

Result<> Router::fetch_first(Call& call) {
  std::vector<Endpoint*> seeds = seeds_;
  if (seeds.size() > 1) {
    Call brief = call.patiently(kSeedTime);
    const auto quickest = std::ranges::find(seeds, first_to_answer(brief, seeds));
    if (quickest != seeds.end()) std::rotate(seeds.begin(), quickest, quickest + 1);
  }
  Result<> result;
  for (Endpoint* seed : seeds) {
    Call brief = call.patiently(seeds.size() == 1 ? call.remaining() : kSeedTime);
    result = fetch(brief, *seed, true);
    if (result.ok() || result.error().code != Errc::kUnavailable) break;
  }
  return result;
}

// An address may have passed to a node of another cluster, in which every key would be a miss. So
// the seeds that `map` does not list are asked too, and the members of the cluster that was held.
Result<Endpoint*> Router::confirm(Call& call, const PartitionMap& map, Endpoint& found) {
  std::vector<Endpoint*> strangers = seeds_;
  std::erase_if(strangers, [&](const Endpoint* seed) {
    return seed == &found || (map.cluster != 0 && std::ranges::count(map.members, seed->address(),
                                                                     &Member::address) > 0);
  });
  std::vector<Endpoint*> witnesses;
  const std::shared_ptr<const Routes> old = current();
  if (old && old->map.cluster != 0) add_some(witnesses, old->endpoints, call.random());
  add_some(witnesses, strangers, call.random());
  if (witnesses.empty()) return &found;

  Call brief = call.briefly(kRefreshTime);
  Questions<wire::Ping> pings(brief);
  for (Endpoint* witness : witnesses) pings.add(*witness, wire::Ping{}, kRefreshTime);
  const auto answers = pings.ask();
  const Endpoint* dissenter = nullptr;
  for (size_t i = 0; i < witnesses.size(); ++i) {
    Endpoint& witness = *witnesses[i];
    if (!answers[i].ok() || map.find(witness.answering_node())) continue;
    Call again = call.briefly(kRefreshTime);
    const Result<wire::MapReply> other = ask_for_map(again, witness, UINT32_MAX);
    const uint64_t cluster = other.ok() ? other->map.cluster : 0;
    if (map.cluster != 0 && (!other.ok() || cluster == map.cluster)) continue;
    if (cluster != 0 && cluster == cluster_) return &witness;
    if (witness.id() == 0) dissenter = &witness;
  }
  if (dissenter == nullptr || (map.cluster != 0 && map.cluster == cluster_)) return &found;
  return fail(
      Errc::kInvalidArgument, "{} and {} are not in one cluster; list {}", found.address(),
      dissenter->address(),
      map.cluster == 0 ? "one of them, or start both with --etcd" : "only one cluster's nodes");
}

Result<> Router::fetch(Call& call, Endpoint& from, bool seed) {
  const std::shared_ptr<const Routes> old = current();
  Result<wire::MapReply> reply = ask_for_map(call, from, old ? old->map.epoch : 0);
  LH_TRY(reply);
  if (old && old->map.cluster == reply->map.cluster && has_begun_anew(reply->map, old->map, from)) {
    reply = ask_for_map(call, from, 0);
    LH_TRY(reply);
    if (reply->map.cluster == old->map.cluster) return take(*reply, {}, from, old.get());
  }
  if (old && old->map.cluster == reply->map.cluster)
    return reply->map.epoch <= old->map.epoch ? Result<>() : take(*reply, old->map, from);
  // Only the addresses that the program gave can say that it now belongs to another cluster.
  if (!seed) return fetch_first(call);
  const Result<Endpoint*> source = confirm(call, reply->map, from);
  LH_TRY(source);
  if (old && *source == &from && is_borrower(reply->map, old->map)) {
    met_a_borrower_ = true;
    return fail(Errc::kUnavailable, "{} is in another cluster", from.address());
  }
  if (old || *source != &from) {
    const uint64_t cluster = *source == &from ? reply->map.cluster : cluster_.load();
    Call brief = call.patiently(kSeedTime);
    reply = ask_for_map(brief, **source, 0);
    LH_TRY(reply);
    if (reply->map.cluster != cluster)
      return fail(Errc::kUnavailable, "{} has changed its cluster", (*source)->address());
  }
  return take(*reply, {}, **source);
}

Result<> Router::take(wire::MapReply& reply, const PartitionMap& held, Endpoint& from,
                      const Routes* replaced) {
  if (!reply.complete(held))
    return fail(Errc::kUnavailable, "{} sent a malformed map", from.address());
  install(std::make_shared<Routes>(Routes{std::move(reply.map)}), from, replaced);
  return {};
}

void Router::install(std::shared_ptr<Routes> routes, Endpoint& from, const Routes* replaced) {
  routes->ways = ways_of(*routes);
  routes->duties = duties_in(*routes);
  const Lock lock(mutex_);
  if (routes_ && routes_->map.cluster == routes->map.cluster &&
      routes_->map.epoch >= routes->map.epoch) {
    if (routes_.get() != replaced) return;
    announced_ = ~routes->map.cluster;  // It has gone back in time, so it is as good as another.
  }
  for (const Member& member : routes->map.members) {
    const std::string& address =
        member.address == own_address_ ? seeds_[0]->address() : member.address;
    // A lone node may not know the address by which it is reached.
    routes->endpoints.push_back(routes->map.cluster == 0 ? &from : &endpoint(address, member.id));
    routes->endpoints.back()->adopt_connection(from);
    routes->on_this_host.push_back(transport_ != Transport::kTcp && member.host == host_);
  }
  note_heads(*routes);
  const absl::flat_hash_set<Endpoint*> listed(routes->endpoints.begin(), routes->endpoints.end());
  for (auto& [name, endpoint] : endpoints_) {
    if (!listed.contains(&endpoint)) endpoint.retire();
  }
  cluster_ = routes->map.cluster;
  if (epoch_.exchange(routes->map.epoch) >= routes->map.epoch) newest_heard_ = 0;
  nodes_ = routes->endpoints.size();
  has_newer_ = nullptr;
  routes_ = std::move(routes);
}

std::vector<Endpoint*> Router::nodes_to_ask(Call& call, const Routes& routes,
                                            const Endpoint* avoid) {
  // Every member may have been replaced. In a large cluster, they are never all suspects at once.
  if (const int failures = failures_;
      failures >= kFailuresForASeed && failures % 2 != 0 && routes.map.cluster != 0) {
    std::vector<Endpoint*> seeds = seeds_;
    std::swap(seeds[0], seeds[(call.core().salt + next_seed_++) % seeds.size()]);
    return seeds;
  }
  const Time now = boot_time();
  std::vector<Endpoint*> candidates;
  for (size_t i = 0; i < routes.endpoints.size(); ++i) {
    Endpoint* each = routes.endpoints[i];
    if (routes.map.members[i].up && each != avoid && each != failed_last_ && !each->suspect(now))
      candidates.push_back(each);
  }
  // A read that has passed over a slow copy must not then wait for that node's map.
  const auto slow = [now](const Endpoint* each) { return each->slow(now); };
  if (!std::ranges::all_of(candidates, slow)) std::erase_if(candidates, slow);
  if (candidates.empty() && routes.map.cluster != 0) {
    candidates = routes.endpoints;
    std::erase(candidates, avoid);
    // Heads that wait for a silent node are suspects too, and outlast it as such.
    if (candidates.size() > 1) std::erase(candidates, failed_last_.load());
    if (candidates.empty()) candidates = seeds_;
  }
  if (!candidates.empty()) std::swap(candidates[0], candidates[call.random() % candidates.size()]);
  return candidates;
}

bool Router::follow(Call& call, const Routes& routes, const std::vector<Endpoint*>& nodes,
                    bool newer) {
  const bool alone = routes.map.cluster == 0;
  const auto is_seed = [&](const Endpoint* node) {
    return !alone && std::ranges::count(seeds_, node) > 0;
  };
  const bool needs_no_ping = nodes.size() == 1 && (newer || is_seed(nodes[0]));
  Endpoint* const from = needs_no_ping ? nodes[0] : first_to_answer(call, nodes);
  if (from == nullptr) return false;
  // A process that the map does not list may be in a new cluster, whose epochs start again.
  if (!newer && !is_seed(from) && has_newer_.exchange(nullptr) == nullptr &&
      (alone || routes.lists(*from, from->incarnation())))
    return true;
  return fetch(call, *from, is_seed(from) || alone).ok();
}

bool Router::has_rested(const Call& call, Duration least, int times_the_last) const {
  const Time now = boot_time();
  return std::chrono::abs(now - Time(refreshed_at_.load())) >=
         std::clamp(times_the_last * refresh_took_.load(), least, kLongestRest) +
             call.core().timeouts.recent_allowance(now);
}

// The slower the nodes answer, the less often they are asked and the longer they are given. A fixed
// limit would keep a new map from the clients of a busy cluster, and have them ask for it for ever.
bool Router::refresh(Call& call, const Endpoint* avoid) {
  const std::shared_ptr<const Routes> routes = current();
  if (!routes || call.brief() ||
      (has_newer_ == nullptr && !has_rested(call, avoid != nullptr ? kSilenceGap : kRefreshGap, 4)))
    return false;
  if (fetching_.exchange(true)) return false;
  const absl::Cleanup done = [this] { fetching_ = false; };
  const Time began = boot_time();
  refreshed_at_ = began.count();
  Endpoint* newer = has_newer_.exchange(nullptr);
  // A call that retries hears only from the node that holds it up, which may be too slow to ask.
  std::vector<Endpoint*> nodes;
  if (newer == nullptr || failed_refreshes_ > 0)
    nodes = nodes_to_ask(call, *routes, newer != nullptr ? newer : avoid);
  if (nodes.empty() && newer != nullptr) nodes = {newer};
  if (nodes.empty()) return false;
  const Duration limit =
      std::clamp(std::max(kRefreshTime * (1 << failed_refreshes_), 3 * refresh_took_.load()),
                 kRefreshTime, kLongestRefresh);
  Call brief = call.briefly(std::max(limit, kRefreshTime + call.core().timeouts.allowance(began)));
  if (follow(brief, *routes, nodes, newer != nullptr)) {
    refresh_took_ = boot_time() - began;
    answered_at_ = began;
    failed_refreshes_ = failures_ = 0;
    failed_last_ = nullptr;
    met_a_borrower_ = false;
    return true;
  }
  ++failures_;
  if (routes->map.cluster != 0) failed_last_ = nodes[0];
  if (brief.remaining() <= 0s) failed_refreshes_ = std::min(failed_refreshes_ + 1, 3);
  return false;
}

Result<> Router::bring_up_to_date(Call& call) {
  while (answered_at_.load() < call.started() && !refresh(call)) LH_TRY(call.pause());
  return check_cluster(call);
}

}  // namespace leasehold::client
