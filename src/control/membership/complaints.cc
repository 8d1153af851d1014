#include "control/membership/complaints.h"

#include "base/probe.h"

namespace leasehold::control {
namespace {

constexpr Duration kExcuseLasts = 3 * kPeerTimeout;  // So one late answer does not end it.
// A peer that has answered no write for this long is of no use, whatever it says.
constexpr Duration kLongestExcuse = 20s;

}  // namespace

std::vector<NodeId> Complaints::screen(const std::vector<NodeId>& unanswering) {
  const Time now = context_.now();
  auto before = std::exchange(open_, {});
  std::vector<NodeId> standing;
  for (const NodeId peer : unanswering) {
    std::shared_ptr<Complaint>& complaint = open_[peer] = std::move(before[peer]);
    if (!complaint) complaint = std::make_shared<Complaint>(Complaint{.since = now});
    if (now - complaint->since < kLongestExcuse) ask(peer, complaint);
    if (now >= complaint->excused_until) standing.push_back(peer);
  }
  return standing;
}

void Complaints::ask(NodeId peer, const std::shared_ptr<Complaint>& complaint) {
  const auto index = context_.map->find(peer);
  if (!index || !complaint->asking.start(context_.now())) return;
  const auto take = [complaint, sent = context_.now()](const Pong& pong) {
    complaint->asking.finish(sent + kPeerTimeout);
    if (pong.kind != Pong::Kind::kRunning) return;
    if (!pong.hung) LH_PROBE("control.peer_only_busy");
    complaint->excused_until = pong.hung ? Time{0} : sent + kExcuseLasts;
  };
  ping(context_, context_.map->members[*index], take, {.full_sized = true, .for_health = true});
}

}  // namespace leasehold::control
