#include "client/reads/new_heads.h"

#include <map>
#include <tuple>

#include "client/reads/lookup.h"
#include "rpc/executor.h"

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

void look_for_changes(Core& core) {
  const std::shared_ptr<const Routes> known = core.router.current();
  Call call = Call::following_the_map(core, kLongestLook);
  if (known->map.cluster != 0) return void(core.router.refresh(call));
  Call brief = call.briefly(kLongestLook);
  (void)ask(brief, *known->endpoints[0], wire::Ping{});
}

class Placeholders final : private Conversation {
 public:
  explicit Placeholders(Core& core) : core_(core) {}

  bool awaits_counts() const { return !entries_.empty() && !core_.counts.empty(); }

  // Lets go of those that are not needed, and asks for those that are.
  void update(Call& call, const Routes& routes) {
    std::map<wire::TokenBytes, Entry> old = std::exchange(entries_, {});
    asked_.clear();
    core_.own_leases.for_each([&](const Holding& lease) {
      if (is_the_heads(routes, lease) || !(lease.is_in_force(call.started()) || lease.whole_read()))
        return;
      entries_.insert(old.extract(lease.grant.token));
      Entry& entry = entries_.try_emplace(lease.grant.token, lease).first->second;
      entry.head = head_of(routes, lease);
      entry.is_in_force = lease.is_in_force(call.started());
      if (entry.is_in_force && is_the_heads(routes, lease, entry.survived_to)) return;
      if (entry.head != nullptr && !entry.is_gone &&
          !(entry.placeholder && is_the_heads(routes, *entry.placeholder)))
        asked_.push_back(&entry);
    });
    // A read keeps its place until it has counted.
    std::erase_if(old, [&](const auto& each) {
      const std::shared_ptr<Holding>& placeholder = each.second.placeholder;
      return !placeholder || !core_.counts.has_any_for(placeholder->key_hash);
    });
    entries_.merge(old);
    call_ = &call;
    for (size_t next = 0; next < asked_.size() && call.remaining() > 0s;) {
      Round round(call, *this);
      for (const size_t end = std::min(asked_.size(), next + kWindow); next < end; ++next)
        round.add(*asked_[next]->head, next);
      round.run();
    }
    unwanted_.clear();
  }

 private:
  struct Entry {
    explicit Entry(const Holding& lease)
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
    Endpoint* head = nullptr;
    std::shared_ptr<Holding> placeholder;
    bool is_in_force = false;
    bool is_gone = false;
  };

  bool emit(size_t i, uint32_t id, Stream& stream) override {
    // It has the object already, so it waits for nobody.
    const wire::Search search{.has_waited = true, .own_leases = UINT32_MAX};
    wire::append_request(stream.out.text(), id,
                         wire::Lookup{.key = asked_[i]->key, .search = search});
    return true;
  }

  void on_reply(size_t i, const Reply& reply) override {
    Entry& entry = *asked_[i];
    entry.is_gone = reply.status == wire::Status::kAbsent;
    if (reply.status != wire::Status::kOk) return;
    const std::shared_ptr<Holding> granted = hold(*call_, reply, call_->started());
    entry.is_gone = !granted || granted->grant.version != entry.version;
    unwanted_.push_back(entry.is_gone ? granted : std::exchange(entry.placeholder, granted));
    if (entry.is_gone) return;
    if (entry.is_in_force && object_of(*granted) == entry.object) {  // It would count twice.
      entry.survived_to = granted->grant.floor;
      return unwanted_.push_back(std::move(entry.placeholder));
    }
    granted->key_hash = hash_key(entry.key);
    granted->hold_place(entry.key, entry.token, entry.reader);
  }

  void on_failure(size_t i, const Error& /*error*/, bool sent) override {
    if (sent) core_.own_leases.note_lost(hash_key(asked_[i]->key), *asked_[i]->head);
  }

  rpc::Effect effect() const override { return rpc::Effect::kLease; }

  Core& core_;
  Call* call_ = nullptr;
  std::map<wire::TokenBytes, Entry> entries_;  // By the first token of the reader's lease.
  std::vector<Entry*> asked_;
  std::vector<std::shared_ptr<Holding>> unwanted_;  // They are released after the round.
};

}  // namespace

void follow_new_heads(Core& core) {
  Placeholders placeholders(core);
  rpc::Task& task = *rpc::Task::current();
  for (Duration rest = kLookEvery;;) {
    task.park(boot_time() + rest);
    if (task.interrupted()) return;
    const Time now = boot_time();
    Time oldest = kNever;
    core.own_leases.for_each(
        [&](const Holding& lease) { oldest = std::min(oldest, lease.granted_at()); });
    // A look at a million leases takes long, and holds up the client's gets.
    rest = std::clamp<Duration>(10 * (boot_time() - now), kLookEvery, 3 * kLookEvery);
    if (oldest == kNever && !placeholders.awaits_counts()) return;
    if (oldest <= now - kLookEvery) look_for_changes(core);
    Call call = Call::in_background(core, kLongestLook);
    placeholders.update(call, *core.router.current());
  }
}

}  // namespace leasehold::client
