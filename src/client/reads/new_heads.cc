#include "client/reads/new_heads.h"

#include <map>
#include <set>
#include <tuple>

#include "client/reads/lookup.h"

namespace leasehold::client {
namespace {

constexpr Duration kLookEvery = 100ms;  // Several times within a new head's wait.
constexpr Duration kLongestLook = 500ms;

Endpoint* head_of(const Routes& routes, const Holding& lease) {
  return routes.head_of(routes.map.partition_of(lease.key_hash));
}

// A node that has left the chain and joined again may have another copy, with no leases. `floor` is
// that of the latest grant that is known to be on the same object as `lease`.
bool is_the_heads(const Routes& routes, const Holding& lease, Version floor = 0) {
  if (routes.map.cluster == 0) return lease.endpoint.incarnation() == lease.incarnation;
  const PartitionId id = routes.map.partition_of(lease.key_hash);
  const uint16_t head = routes.way(id).head;
  return head != Routes::Way::kNone && routes.map.members[head].incarnation == lease.incarnation &&
         first_version(routes.partition(id).chain[0].since) <= std::max(floor, lease.grant.floor);
}

// No other object, in any process of any node, has the same.
using ObjectId = std::tuple<uint64_t, uint64_t, uint32_t>;
ObjectId object_of(const Holding& lease) {
  return {lease.incarnation, lease.grant.stamp_offset, lease.grant.stamp};
}

// Says whether it has found any.
bool look_for_changes(Core& core) {
  const std::shared_ptr<const Routes> known = core.router.current();
  Call call = Call::following_the_map(core, kLongestLook);
  if (known->map.cluster != 0) {
    if (!core.router.refresh(call)) core.router.refresh_if_older(call, 3 * kLookEvery / 2);
    return core.router.current() != known;
  }
  Endpoint& node = *known->endpoints[0];
  const uint64_t before = node.incarnation();
  Call brief = call.briefly(kLongestLook);
  (void)ask(brief, node, wire::Ping{});
  return node.incarnation() != before;
}

// The attempts at one place at one head. Each has the node release what the last may have won.
struct PlaceSearch {
  PlaceSearch(Core& core, Endpoint& head, const std::string& key)
      : core(core), head(head), lookup{key, core.next_write_id()} {}
  PlaceSearch(const PlaceSearch&) = delete;
  PlaceSearch& operator=(const PlaceSearch&) = delete;
  ~PlaceSearch() {
    if (lookup.unanswered == 0) return;
    core.janitor.lost_grants.add(head, std::move(lookup));
    core.janitor.wake();
  }

  Core& core;
  Endpoint& head;
  LostGrants::Lookup lookup;
};

// Of one reader's lease.
struct Place {
  explicit Place(const Holding& lease)
      : key(lease.key),
        token(lease.grant.token),
        version(lease.grant.version),
        reader(lease.reader()),
        object(object_of(lease)) {}

  std::string key;
  wire::TokenBytes token;
  Version version;
  Reader reader;
  ObjectId object;
  Version survived_to = 0;  // The floor of the last grant that showed the first lease to stand.
  std::shared_ptr<PlaceSearch> search;  // While it needs one at the present head.
  std::shared_ptr<Holding> placeholder;
  bool is_in_force = false;
  bool is_gone = false;
};

// One attempt at the places that one head owes. Any may cease to be needed there meanwhile.
class PlaceRequests final : private Conversation {
 public:
  void add(const std::shared_ptr<Place>& place) { asked_.push_back({place, place->search}); }

  void run(Core& core, Endpoint& head) {
    Call call = Call::in_background(core, kLongestLook);
    call_ = &call;
    for (size_t next = 0; next < asked_.size() && call.remaining() > 0s;) {
      Round round(call, *this);
      for (const size_t end = std::min(asked_.size(), next + kWindow); next < end; ++next)
        round.add(head, next);
      round.run();
    }
    asked_.clear();
    unwanted_.clear();
  }

 private:
  struct Asked {
    std::shared_ptr<Place> place;
    std::shared_ptr<PlaceSearch> search;
  };

  bool emit(size_t i, uint32_t id, Stream& stream) override {
    const LostGrants::Lookup& lookup = asked_[i].search->lookup;
    // It has the object already, so it waits for nobody.
    wire::append_request(stream.out.text(), id,
                         wire::Lookup{.key = lookup.key,
                                      .search = {.has_waited = true,
                                                 .own_leases = wire::Search::kKeepsItsPlace,
                                                 .id = lookup.id,
                                                 .unanswered = lookup.unanswered}});
    return true;
  }

  void on_reply(size_t i, const Reply& reply) override {
    Place& place = *asked_[i].place;
    const bool is_needed = place.search == asked_[i].search;
    if (is_needed) place.is_gone = reply.status == wire::Status::kAbsent;
    if (reply.status != wire::Status::kOk) return;
    asked_[i].search->lookup.unanswered = 0;
    const std::shared_ptr<Holding> granted = hold(*call_, reply, call_->started());
    if (!is_needed) return unwanted_.push_back(granted);
    place.search.reset();
    place.is_gone = !granted || granted->grant.version != place.version;
    unwanted_.push_back(place.is_gone ? granted : std::exchange(place.placeholder, granted));
    if (place.is_gone) return;
    if (place.is_in_force && object_of(*granted) == place.object) {  // It would count twice.
      place.survived_to = granted->grant.floor;
      return unwanted_.push_back(std::move(place.placeholder));
    }
    granted->key_hash = hash_key(place.key);
    granted->hold_place(place.key, place.token, place.reader);
  }

  void on_failure(size_t i, const Error& /*error*/, bool sent) override {
    if (!sent) return;
    ++asked_[i].search->lookup.unanswered;
    asked_[i].search->lookup.lost_at = call_->started();
  }

  rpc::Effect effect() const override { return rpc::Effect::kLease; }

  Call* call_ = nullptr;
  std::vector<Asked> asked_;
  std::vector<std::shared_ptr<Holding>> unwanted_;  // They are released after the round.
};

class Places {
 public:
  Places(Core& core, rpc::Executor& executor) : core_(core), executor_(executor) {}

  bool awaits_counts() const { return !places_.empty() && !core_.counts.empty(); }

  // Lets go of those that are not needed, and begins to ask for those that are.
  void update(const Routes& routes) {
    const Time now = boot_time();
    ByToken old = std::exchange(places_, {});
    std::vector<std::pair<std::shared_ptr<Place>, Endpoint*>> heads;
    core_.own_leases.for_each([&](const Holding& lease) {
      if (is_the_heads(routes, lease) || !(lease.is_in_force(now) || lease.whole_read())) return;
      places_.insert(old.extract(lease.grant.token));
      std::shared_ptr<Place>& place = places_[lease.grant.token];
      if (!place) place = std::make_shared<Place>(lease);
      place->is_in_force = lease.is_in_force(now);
      const Holding* const held = place->placeholder.get();
      const bool needs_none =
          place->is_gone ||
          (held != nullptr && held->is_in_force(now) && is_the_heads(routes, *held)) ||
          (place->is_in_force && is_the_heads(routes, lease, place->survived_to));
      if (!needs_none || place->search)
        heads.emplace_back(place, needs_none ? nullptr : head_of(routes, lease));
    });
    ask_heads(heads);
    // A read keeps its place until it has counted.
    std::erase_if(old, [&](const auto& each) {
      each.second->search.reset();
      const std::shared_ptr<Holding>& placeholder = each.second->placeholder;
      return !placeholder || !core_.counts.has_any_for(placeholder->key_hash);
    });
    places_.merge(old);
  }

 private:
  using ByToken = std::map<wire::TokenBytes, std::shared_ptr<Place>>;

  // Each has a task, so that a silent one holds up no other.
  void ask_heads(std::span<const std::pair<std::shared_ptr<Place>, Endpoint*>> heads) {
    std::map<Endpoint*, std::shared_ptr<PlaceRequests>> begun;
    for (const auto& [place, head] : heads) {
      if (place->search && &place->search->head != head) place->search.reset();
      if (head == nullptr) continue;
      if (!place->search) place->search = std::make_shared<PlaceSearch>(core_, *head, place->key);
      if (being_asked_->insert(head).second) begun[head] = begin_requests(*head);
      if (const auto its = begun.find(head); its != begun.end()) its->second->add(place);
    }
  }

  // They leave once this task next waits.
  std::shared_ptr<PlaceRequests> begin_requests(Endpoint& head) {
    auto requests = std::make_shared<PlaceRequests>();
    executor_.start([&core = core_, &head, requests, being_asked = being_asked_] {
      requests->run(core, head);
      being_asked->erase(&head);
    });
    return requests;
  }

  Core& core_;
  rpc::Executor& executor_;
  ByToken places_;  // By the first token of the reader's lease.
  const std::shared_ptr<std::set<Endpoint*>> being_asked_ = std::make_shared<std::set<Endpoint*>>();
};

}  // namespace

void follow_new_heads(Core& core, rpc::Executor& executor) {
  Places places(core, executor);
  const std::shared_ptr<rpc::Task> task = rpc::Task::current()->shared_from_this();
  for (Duration rest = kLookEvery;;) {
    task->park(boot_time() + rest);
    if (task->interrupted()) return;
    const Time now = boot_time();
    Time oldest = kNever;
    core.own_leases.for_each(
        [&](const Holding& lease) { oldest = std::min(oldest, lease.granted_at()); });
    // A look at a million leases takes long, and holds up the client's gets.
    rest = std::clamp<Duration>(10 * (boot_time() - now), kLookEvery, 3 * kLookEvery);
    if (oldest == kNever && !places.awaits_counts()) return;
    if (oldest <= now - kLookEvery) {
      executor.start([&core, task] {
        if (look_for_changes(core)) task->unpark();
      });
    }
    places.update(*core.router.current());
  }
}

}  // namespace leasehold::client
