#include "control/orders.h"

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/units.h"
#include "control/membership/pings.h"
#include "control/planner/machines.h"
#include "control/planner/shares.h"

namespace leasehold::control {
namespace {

// `transaction` has whatever else must hold or be written.
void write_order(Context& context, const Order& order, Time deadline, Callback<> done,
                 Transaction transaction = {}) {
  if (context.now() > deadline)
    return done(fail(Errc::kUnavailable, "the request has waited too long for etcd"));
  const Keys& keys = context.keys;
  transaction.writes.push_back(
      {recovers(order.verb) ? keys.recover_order() : keys.order(order.node), wire::encode(order)});
  context.etcd.transact(std::move(transaction), [done = std::move(done)](
                                                    const Result<Outcome>& outcome) {
    if (!outcome.ok()) return done(outcome.error());
    done(outcome->applied ? Result<>() : fail(Errc::kUnavailable, "another drain came between"));
  });
}

// What the members that are up would keep, were each partition to have all its copies on them.
uint64_t once_repaired(const PartitionMap& map, uint64_t kept_bytes) {
  size_t present = 0;
  for (const Partition& partition : map.partitions) {
    const size_t in_sync = std::ranges::count_if(partition.chain, [&](const Copy& copy) {
      return map.members[copy.member].up && copy.state != CopyState::kJoining;
    });
    present += partition.dormant.empty() ? std::min<size_t>(in_sync, map.copies) : 0;
  }
  const double share = static_cast<double>(std::max<size_t>(present, 1)) / kPartitions / map.copies;
  return static_cast<uint64_t>(static_cast<double>(kept_bytes) / share);
}

// How much the cluster can keep before some member's share is too much for it. Keeping copies apart
// may give a member more than its memory's part.
uint64_t room_for_kept(const PartitionMap& map) {
  const Shares shares = shares_of(map);
  double least = INFINITY;
  for (size_t i = 0; i < map.members.size(); ++i) {
    if (shares.target[i] > 0)
      least = std::min(least, static_cast<double>(map.members[i].memory) / shares.target[i]);
  }
  return static_cast<uint64_t>(least * kPartitions * map.copies * kRepairCeiling);
}

// Whether the members that would take copies, once the orders are carried out, can hold them.
Result<> check_room(PartitionMap map, const std::vector<Order>& orders, uint64_t kept_bytes) {
  size_t staying = 0;
  for (Member& member : map.members) {
    obey(member, orders);
    if (member.up && !member.draining) ++staying;
  }
  if (staying < map.copies) {
    return fail(Errc::kInvalidArgument,
                "too few nodes would be left: {} for --copies {}; add one first", staying,
                map.copies);
  }
  const Machines machines(map);
  if (machines.places(machines.limit(), [](const Member& member) {
        return member.up && !member.draining;
      }) < map.copies) {
    return fail(
        Errc::kInvalidArgument,
        "too few machines or racks would be left to keep {} copies apart; add a node elsewhere "
        "first, or stop this node and forget it",
        map.copies);
  }
  const uint64_t room = room_for_kept(map);
  kept_bytes = once_repaired(map, kept_bytes);
  if (kept_bytes <= room) return {};
  return fail(Errc::kInvalidArgument,
              "the nodes that would be left have room for {} of kept objects, and the cluster "
              "needs {}, counting small ones by their share of --max-objects; add a node or remove "
              "objects first",
              format_size(room), format_size(kept_bytes));
}

// An order that etcd has lost is not given again, since an undo may have been lost with it.
Result<> check_drain_stands(const PartitionMap& map, const std::vector<Entry>& orders, NodeId id) {
  const auto index = map.find(id);
  Member member = index ? map.members[*index] : Member{};
  obey(member, decode_all<Order>(orders));
  if (member.draining) return {};
  return Error{Errc::kInvalidArgument, fmt::format("{}, or etcd has lost the order", kDrainUndone),
               Reason::kDrainUndone};
}

// Or its undoing.
void record_drain(Context& context, const Order& order, Time deadline, uint64_t kept_bytes,
                  Callback<> done) {
  enum Read : uint8_t { kLog, kOrders, kLastDrain };
  const Keys& keys = context.keys;
  auto checked = [&context, order, deadline, kept_bytes, held = context.map,
                  done = std::move(done)](const Result<Outcome>& outcome) {
    if (!outcome.ok()) return done(outcome.error());
    Result<PartitionMap> map = replay(*held, outcome->reads[kLog]);
    if (!map.ok()) return done(map.error());
    const std::vector<Entry>& found = outcome->reads[kLastDrain];
    const Entry last = found.empty() ? Entry{context.keys.last_drain()} : found[0];
    std::vector<NodeId> undone;
    if (!wire::decode(last.value, undone)) undone.clear();
    if (std::erase(undone, order.node) > 0 && order.repeats)
      return done(Error{Errc::kInvalidArgument, kDrainUndone, Reason::kDrainUndone});
    if (order.repeats) return done(check_drain_stands(*map, outcome->reads[kOrders], order.node));
    std::erase_if(undone, [&](NodeId id) { return !map->find(id); });
    if (order.verb == Verb::kUndrain) {
      undone.push_back(order.node);
    } else {
      std::vector<Order> orders = decode_all<Order>(outcome->reads[kOrders]);
      orders.push_back(order);
      if (const Result<> room = check_room(*std::move(map), orders, kept_bytes); !room.ok())
        return done(room);
    }
    write_order(context, order, deadline, done,
                {.guards = {last}, .writes = {{last.key, wire::encode(undone)}}});
  };
  context.etcd.transact(
      {.reads = {keys.log_after(context.map->epoch), keys.orders(), {keys.last_drain()}}},
      std::move(checked));
}

Result<Order> parse_recover(const nlohmann::json& request) {
  const nlohmann::json empty = request.value("empty", nlohmann::json(false));
  if (!empty.is_boolean()) return fail(Errc::kInvalidArgument, "empty must be true or false");
  return Order{.verb = empty.get<bool>() ? Verb::kRecoverEmpty : Verb::kRecover};
}

bool is_running(const Entry& entry) {
  Presence presence;
  return wire::decode(entry.value, presence) && !presence.stopped;
}

}  // namespace

Result<JobRecord> job_order_in(const nlohmann::json& request) {
  const nlohmann::json text = request.value("order", nlohmann::json());
  return parse_job_order(text.is_string() ? text.get<std::string>() : "");
}

Result<Order> parse_order(const nlohmann::json& request, const PartitionMap& map) {
  if (request.value("op", nlohmann::json()) == "recover") return parse_recover(request);
  if (request.value("op", nlohmann::json()) == "job") {
    const Result<JobRecord> job = job_order_in(request);
    LH_TRY(job);
    return Order{.node = hash_bytes(wire::encode(*job)), .verb = Verb::kJob, .job = *job};
  }
  static const std::map<nlohmann::json, Verb> verbs = {
      {"drain", Verb::kDrain}, {"undrain", Verb::kUndrain}, {"forget", Verb::kForget}};
  const auto verb = verbs.find(request.value("op", nlohmann::json()));
  const nlohmann::json node = request.value("node", nlohmann::json());
  if (verb == verbs.end() || !node.is_string()) {
    return fail(Errc::kInvalidArgument, "expected an op of drain, undrain or forget, and a node");
  }
  if (map.epoch == 0) return fail(Errc::kUnavailable, "the cluster has no map yet");
  const auto& name = node.get_ref<const std::string&>();
  std::vector<NodeId> matches;
  for (const Member& member : map.members) {
    if (member.address == name || id_text(member.id) == name) matches.push_back(member.id);
  }
  const bool repeats = request.value("repeats", nlohmann::json()) == true;
  if (matches.size() == 1) return Order{matches[0], verb->second, repeats};
  if (matches.empty()) {
    return fail(Errc::kInvalidArgument, "no member has the address or id {}", printable(name));
  }
  return fail(Errc::kInvalidArgument, "several members have had the address {}; give an id",
              printable(name));
}

Result<Order> stop_order(const Context& context, bool forced) {
  if (context.listed() == nullptr) return fail(Errc::kUnavailable, "this node is not a member yet");
  return Order{context.self.incarnation, forced ? Verb::kForceStop : Verb::kStop};
}

void record_order(Context& context, const Order& order, Time deadline, uint64_t kept_here,
                  Callback<> done) {
  if (order.verb == Verb::kDrain && !order.repeats) {
    return ping_all(
        context, [&context, order, deadline, kept_here, done](const std::vector<Pong>& pongs) {
          uint64_t kept = kept_here;
          for (const Pong& pong : pongs) {
            if (pong.kind != Pong::Kind::kRunning)
              return done(fail(Errc::kUnavailable, "a member has not said how much it keeps"));
            kept += pong.kept_bytes;
          }
          record_drain(context, order, deadline, kept, done);
        });
  }
  if (order.verb == Verb::kJob) return write_order(context, order, deadline, std::move(done));
  if (order.verb == Verb::kDrain || order.verb == Verb::kUndrain)
    return record_drain(context, order, deadline, 0, std::move(done));
  auto checked = [&context, order, deadline,
                  done = std::move(done)](const Result<Outcome>& outcome) {
    if (!outcome.ok()) return done(outcome.error());
    if (std::any_of(outcome->reads[0].begin(), outcome->reads[0].end(), is_running)) {
      return done(fail(Errc::kInvalidArgument, "node {} is up; drain it and stop it first",
                       id_text(order.node)));
    }
    write_order(context, order, deadline, done);
  };
  context.etcd.transact({.reads = {context.keys.incarnations(order.node)}}, std::move(checked));
}

}  // namespace leasehold::control
