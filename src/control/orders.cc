#include "control/orders.h"

#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/units.h"

namespace leasehold::control {
namespace {

void write_order(Context& context, Order order, Callback<> done) {
  context.etcd.transact({.writes = {{context.keys.order(order.node), wire::encode(order)}}},
                        [done = std::move(done)](const Result<Outcome>& outcome) {
                          done(outcome.ok() ? Result<>() : outcome.error());
                        });
}

bool is_running(const Entry& entry) {
  Presence presence;
  return wire::decode(entry.value, presence) && !presence.stopped;
}

}  // namespace

Result<Order> parse_order(const nlohmann::json& request, const PartitionMap& map) {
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
  if (matches.size() == 1) return Order{matches[0], verb->second};
  if (matches.empty()) {
    return fail(Errc::kInvalidArgument, "no member has the address or id {}", printable(name));
  }
  return fail(Errc::kInvalidArgument, "several members have had the address {}; give an id",
              printable(name));
}

void record_order(Context& context, Order order, Callback<> done) {
  if (order.verb != Verb::kForget) return write_order(context, order, std::move(done));
  auto checked = [&context, order, done = std::move(done)](const Result<Outcome>& outcome) {
    if (!outcome.ok()) return done(outcome.error());
    if (std::any_of(outcome->reads[0].begin(), outcome->reads[0].end(), is_running)) {
      return done(fail(Errc::kInvalidArgument, "node {} is up; drain it and stop it first",
                       id_text(order.node)));
    }
    write_order(context, order, done);
  };
  context.etcd.transact({.reads = {context.keys.incarnations(order.node)}}, std::move(checked));
}

}  // namespace leasehold::control
