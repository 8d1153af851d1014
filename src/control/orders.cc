#include "control/orders.h"

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/units.h"
#include "control/membership/pings.h"
#include "control/planner/losses.h"
#include "control/planner/machines.h"
#include "control/planner/shares.h"

namespace leasehold::control {
namespace {

// A node, or 0 for the cluster's losses.
NodeId subject_of(const Order& order) { return recovers(order.verb) ? 0 : order.node; }

// What etcd says about orders at one instant.
struct OrderBook {
  LastOrder& last_on(NodeId subject) {
    const auto found = std::ranges::find(last, subject, &LastOrder::subject);
    return found != last.end() ? *found : last.emplace_back(LastOrder{subject});
  }

  PartitionMap map;
  Situation waiting;  // With only the orders, and the processes of one node.
  std::vector<LastOrder> last;
  Entry stored_last;
};

// An etcd that has gone back may have a log that this node's map does not lead to. A `forget` must
// get through even then.
void read_order_book(Context& context, NodeId node, Callback<OrderBook> done) {
  enum Read : uint8_t { kLog, kOrders, kLast, kProcesses };
  const Keys& keys = context.keys;
  auto decode = [&keys, held = context.map, done = std::move(done)](Result<Outcome> outcome) {
    if (!outcome.ok()) return done(outcome.error());
    const std::vector<std::vector<Entry>>& reads = outcome->reads;
    Result<PartitionMap> map = replay(*held, reads[kLog]);
    OrderBook book{
        .map = map.ok() ? *std::move(map) : PartitionMap(*held),
        .waiting = {decode_all<Presence>(reads[kProcesses]), decode_all<Order>(reads[kOrders])},
        .stored_last = reads[kLast].empty() ? Entry{keys.last_orders()} : reads[kLast][0]};
    if (!wire::decode(book.stored_last.value, book.last)) book.last.clear();
    done(std::move(book));
  };
  context.etcd.transact({.reads = {keys.log_after(context.map->epoch),
                                   keys.orders(),
                                   {keys.last_orders()},
                                   keys.incarnations(node)}},
                        std::move(decode));
}

// etcd has no deadlines, but refuses a transaction that puts any key under a lease that has ended.
// `transaction` has whatever else must hold or be written.
void write_order(Context& context, const Order& order, Time deadline, Callback<> done,
                 Transaction transaction = {}) {
  const Keys& keys = context.keys;
  transaction.writes.push_back(
      {recovers(order.verb) ? keys.recover_order() : keys.order(order.node), wire::encode(order)});
  context.etcd.grant(kLeaseTtl, [&context, deadline, done = std::move(done),
                                 transaction =
                                     std::move(transaction)](const Result<LeaseId>& lease) mutable {
    if (!lease.ok()) return done(lease.error());
    if (context.now() > deadline)
      return done(fail(Errc::kUnavailable, "the request has waited too long for etcd"));
    transaction.writes.push_back({context.keys.order_lease(), "", *lease});
    context.etcd.transact(std::move(transaction), [done](const Result<Outcome>& outcome) {
      if (!outcome.ok()) return done(outcome.error());
      done(outcome->applied ? Result<>() : fail(Errc::kUnavailable, "another order came between"));
    });
  });
}

// What the members that are up would keep, were each partition to have all its copies on them.
uint64_t once_repaired(const PartitionMap& map, uint64_t kept_bytes) {
  size_t present = 0;
  for (const Partition& partition : map.ordinary()) {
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

Result<> check_order(const OrderBook& book, const Order& order, uint64_t kept_bytes) {
  if (order.verb == Verb::kForget && !std::ranges::all_of(book.waiting.nodes, &Presence::stopped)) {
    return fail(Errc::kInvalidArgument, "node {} is up; drain it and stop it first",
                id_text(order.node));
  }
  if (order.verb != Verb::kDrain) return {};
  std::vector<Order> orders = book.waiting.orders;
  orders.push_back(order);
  return check_room(book.map, orders, kept_bytes);
}

// The very same order may have come between, as when the answer to an earlier attempt was lost.
void record_as_next(Context& context, const Meaning& meaning, Time deadline, uint64_t kept_bytes,
                    Callback<> done) {
  auto record = [&context, meaning, deadline, kept_bytes,
                 done = std::move(done)](Result<OrderBook> book) {
    if (!book.ok()) return done(book.error());
    const Order& order = meaning.order;
    const LastOrder next{subject_of(order), meaning.follows + 1, hash_bytes(wire::encode(order))};
    LastOrder& last = book->last_on(next.subject);
    if (last.number > meaning.follows) {
      if (last.hash == next.hash) return done({});
      return done(fail(Errc::kInvalidArgument,
                       "another order on that was given meanwhile; look at the cluster, and give "
                       "this one again if it is still wanted"));
    }
    if (const Result<> allowed = check_order(*book, order, kept_bytes); !allowed.ok())
      return done(allowed);
    last = next;
    std::erase_if(book->last, [&](const LastOrder& each) {
      return each.subject != 0 && each.subject != next.subject && !book->map.find(each.subject);
    });
    write_order(context, order, deadline, done,
                {.guards = {book->stored_last},
                 .writes = {{book->stored_last.key, wire::encode(book->last)}}});
  };
  read_order_book(context, meaning.order.node, std::move(record));
}

Result<Order> parse_recover(const nlohmann::json& request) {
  const nlohmann::json empty = request.value("empty", nlohmann::json(false));
  if (!empty.is_boolean()) return fail(Errc::kInvalidArgument, "empty must be true or false");
  return Order{.verb = empty.get<bool>() ? Verb::kRecoverEmpty : Verb::kRecover};
}

// Only a process that the map lists can take it.
Result<Order> parse_stop(const nlohmann::json& request, const Context& context) {
  if (context.listed() == nullptr) return fail(Errc::kUnavailable, "this node is not a member yet");
  const bool forced = request.value("force", nlohmann::json()) == true;
  return Order{context.self.incarnation, forced ? Verb::kForceStop : Verb::kStop};
}

}  // namespace

bool is_numbered(Verb verb) {
  return recovers(verb) || verb == Verb::kDrain || verb == Verb::kUndrain || verb == Verb::kForget;
}

Result<JobRecord> job_order_in(const nlohmann::json& request) {
  const nlohmann::json text = request.value("order", nlohmann::json());
  return parse_job_order(text.is_string() ? text.get<std::string>() : "");
}

Result<Order> parse_order(const nlohmann::json& request, const Context& context) {
  const PartitionMap& map = *context.map;
  if (request.value("op", nlohmann::json()) == "stop") return parse_stop(request, context);
  if (request.value("op", nlohmann::json()) == "recover") return parse_recover(request);
  if (request.value("op", nlohmann::json()) == "job") {
    const Result<JobRecord> job = job_order_in(request);
    LH_TRY(job);
    if (lacks_quorum(map)) {
      return fail(Errc::kUnavailable,
                  "no job can change until more than half of the members are back from the stop; "
                  "start them, or `leasehold forget` each that is gone");
    }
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
  for (const Absentee& former : map.absentees) {
    if (verb->second == Verb::kForget && id_text(former.id) == name && !map.find(former.id))
      matches.push_back(former.id);
  }
  if (matches.size() == 1) return Order{matches[0], verb->second};
  if (matches.empty()) {
    return fail(Errc::kInvalidArgument, "no member has the address or id {}", printable(name));
  }
  return fail(Errc::kInvalidArgument, "several members have had the address {}; give an id",
              printable(name));
}

void name_state(Context& context, const Order& order, Callback<Meaning> done) {
  read_order_book(context, order.node, [order, done = std::move(done)](Result<OrderBook> book) {
    if (!book.ok()) return done(book.error());
    Meaning meaning{order, book->last_on(subject_of(order)).number};
    if (recovers(order.verb)) meaning.order.losses = losses_in(book->map, book->waiting);
    done(std::move(meaning));
  });
}

void record_order(Context& context, const Meaning& meaning, Time deadline, uint64_t kept_here,
                  Callback<> done) {
  const Verb verb = meaning.order.verb;
  if (!is_numbered(verb)) return write_order(context, meaning.order, deadline, std::move(done));
  if (verb != Verb::kDrain) return record_as_next(context, meaning, deadline, 0, std::move(done));
  ping_all(context, [&context, meaning, deadline, kept_here, done](const std::vector<Pong>& pongs) {
    uint64_t kept = kept_here;
    for (const Pong& pong : pongs) {
      if (pong.kind != Pong::Kind::kRunning)
        return done(fail(Errc::kUnavailable, "a member has not said how much it keeps"));
      kept += pong.kept_bytes;
    }
    record_as_next(context, meaning, deadline, kept, done);
  });
}

// An order that etcd has lost is not given again, since an undo may have been lost with it.
void check_drain_stands(Context& context, NodeId id, Callback<> done) {
  read_order_book(context, id, [id, done = std::move(done)](const Result<OrderBook>& book) {
    if (!book.ok()) return done(book.error());
    const auto index = book->map.find(id);
    Member member = index ? book->map.members[*index] : Member{};
    obey(member, book->waiting.orders);
    if (member.draining) return done({});
    done(Error{Errc::kInvalidArgument, fmt::format("{}, or etcd has lost the order", kDrainUndone),
               Reason::kDrainUndone});
  });
}

}  // namespace leasehold::control
