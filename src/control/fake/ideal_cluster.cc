#include "control/fake/ideal_cluster.h"

#include "base/check.h"
#include "base/error.h"
#include "control/fake/map_rules.h"
#include "control/planner/draft.h"
#include "control/planner/losses.h"
#include "control/planner/replica_sets.h"
#include "control/status.h"

namespace leasehold::control {
namespace {

constexpr int kMaxSteps = 2000;
constexpr int kStillSteps = 15;

}  // namespace

Report finished_work(const PartitionMap& map, NodeId id) {
  Report report;
  const auto self = map.find(id);
  const auto has_part = [&](const Partition& each) {
    return self && !each.chain.empty() && holds(each, *self);
  };
  for (const PartitionId p : map.partitions.where(has_part)) {
    const Partition& partition = map.partitions[p];
    const std::vector<Copy>& chain = partition.chain;
    const auto joiner = std::find_if(chain.begin(), chain.end(), is_joining);
    if (partition.fallback.unchecked(*self) && holds(chain, *self) && partition.dormant.empty()) {
      report.checked.push_back({p, partition.term});
    }
    if (joiner != chain.end() && std::prev(joiner)->member == self &&
        !partition.fallback.unchecked(joiner->member) && !fill_is_put_off(map, partition)) {
      report.filled.push_back({p, partition.term});
    }
    if (partition.handover && chain[0].member == self) report.quiet.push_back({p, partition.term});
    if (restorer_of(map, partition) == self && !is_giving_way(partition)) {
      report.restored.push_back({p, partition.term});
    }
  }
  return report;
}

NodeId IdealCluster::add(uint64_t memory, std::string host) {
  const NodeId id = nodes_.size() + 1;
  if (host.empty()) host = fmt::format("cache-{:03}.example.internal", id);
  nodes_.push_back(
      {.member = {id, id << 32, 1, fmt::format("{}:{}", host, 7400 + id), host, memory},
       .copies = map_.copies,
       .rejoin_wait = rejoin_wait});
  running_.insert(id);
  return id;
}

void IdealCluster::restart(NodeId id) {
  node(id).ancestry.processes.push_back({node(id).member.incarnation++});
  ++node(id).member.boots;
  running_.insert(id);
}

NodeId IdealCluster::replace(NodeId id) {
  kill(id);
  const NodeId heir = add(node(id).member.memory, node(id).member.host);
  node(heir).member.address = node(id).member.address;
  return heir;
}

Presence IdealCluster::obey(Presence node) const {
  const auto self = map_.find(node.member.id);
  if (deaf.contains(node.member.id)) return node;
  node.adopted = map_.epoch;
  for (const Member& member : map_.members) {
    const bool runs = running_.contains(member.id);
    if (member.up && !runs) node.refusing.push_back(member.incarnation);
    if (member.sponsors.include(node.member.incarnation) &&
        (!runs || nodes_[member.id - 1].member.incarnation != member.incarnation))
      node.unheard.push_back(member.incarnation);
  }
  if (!self) return node;
  const Report work = finished_work(map_, node.member.id);
  for (const PartitionTerm& restore : work.restored) {
    const NodeId head = map_.members[map_.partitions[restore.partition].chain[0].member].id;
    (overfull.contains(head) ? node.report.no_room : node.report.restored).push_back(restore);
  }
  if (rooms.contains(node.member.id)) node.room = rooms.at(node.member.id);
  node.report.quiet = work.quiet;
  node.report.checked = work.checked;
  for (const PartitionTerm& fill : work.filled) {
    const std::vector<Copy>& chain = map_.partitions[fill.partition].chain;
    const NodeId receiver =
        map_.members[std::find_if(chain.begin(), chain.end(), is_joining)->member].id;
    if (!running_.contains(receiver) || deaf.contains(receiver)) continue;
    (full.contains(receiver) ? node.report.no_room : node.report.filled).push_back(fill);
  }
  const auto version = versions.find(node.member.id);
  node.last_versions.clear();
  for (PartitionId p = 0; p < map_.partition_count(); ++p) {
    if (has_data(map_.partitions[p], *self))
      node.last_versions.push_back({p, version == versions.end() ? 1 : version->second});
    for (const Copy& copy : map_.partitions[p].chain) {
      if (copy.member != self || copy.state == CopyState::kInSync) continue;
      node.leaving.push_back({p, map_.partitions[p].term});
    }
  }
  return node;
}

void IdealCluster::order(NodeId id, Verb verb) {
  Order given{id, verb};
  if (recovers(verb)) given.losses = losses_in(map_, {.orders = orders_});
  orders_.push_back(std::move(given));
}

bool IdealCluster::step(Duration elapsed) {
  Situation situation{
      .orders = orders_, .registered_for = 1h, .handovers_waived = handovers_waived};
  for (const NodeId id : running_) situation.nodes.push_back(obey(node(id)));
  situation.editor_is_new = std::ranges::none_of(map_.members, [&](const Member& member) {
    return member.up && running_.contains(member.id) &&
           node(member.id).member.incarnation == member.incarnation;
  });
  timers_.begin_round(now_);
  now_ += elapsed;
  const Time began = boot_time();
  PartitionMap next = plan(map_, situation, timers_);
  costs_.longest_plan = std::max(costs_.longest_plan, boot_time() - began);
  std::erase_if(orders_, [&](const Order& order) {
    return order.verb != Verb::kForget || !next.find(order.node);
  });
  if (!differ(map_, next)) return false;
  const Result<> lawful = check_step(map_, next, nodes_);
  if (!lawful.ok()) invariant_failed(lawful.error().message.c_str(), __FILE__, __LINE__);
  count_costs(next);
  map_ = std::move(next);
  return true;
}

void IdealCluster::count_costs(const PartitionMap& next) {
  ++costs_.edits;
  const Transaction stored = store_map(Keys("default"), map_, log_bytes_, next);
  for (const Entry& write : stored.writes) costs_.bytes += write.key.size() + write.value.size();
  Head head;
  LH_CHECK(wire::decode(stored.writes[0].value, head));
  log_bytes_ = head.log_bytes;

  std::vector<uint64_t> joiners(next.members.size());
  for (PartitionId p = 0; p < map_.partition_count(); ++p) {
    for (const Copy& copy : next.partitions[p].chain) {
      if (!is_joining(copy)) {
        costs_.fills += std::ranges::count_if(map_.partitions[p].chain, [&](const Copy& was) {
          return is_joining(was) && map_.members[was.member].id == next.members[copy.member].id;
        });
        continue;
      }
      costs_.most_joiners = std::max(costs_.most_joiners, ++joiners[copy.member]);
      costs_.recruits += copy.since > map_.partitions[p].term ? 1 : 0;
    }
  }
}

IdealCluster::Costs IdealCluster::settle() {
  costs_ = {};
  // A member that has gone with its sponsors is waited out.
  const auto patience = [this] {
    return kStillSteps + (is_failing_over(map_) ? kSponsoredFenceWait / 100ms : 0);
  };
  for (int steps = 0, still = 0; still < patience(); ++steps) {
    LH_CHECK(steps < kMaxSteps);
    still = step() ? 0 : still + 1;
  }
  return costs_;
}

std::vector<int> IdealCluster::loads(bool heads_only) const {
  std::vector<int> counts(map_.members.size());
  for (const Partition& partition : map_.partitions) {
    for (const Copy& copy : partition.chain) {
      ++counts[copy.member];
      if (heads_only) break;
    }
  }
  return counts;
}

std::vector<int> IdealCluster::next_copies() const {
  std::set<std::pair<MemberIndex, MemberIndex>> links;
  std::vector<int> counts(map_.members.size());
  for (const Partition& partition : map_.partitions) {
    for (size_t i = 1; i < partition.chain.size(); ++i) {
      const MemberIndex from = partition.chain[i - 1].member;
      counts[from] += links.emplace(from, partition.chain[i].member).second ? 1 : 0;
    }
  }
  return counts;
}

int IdealCluster::strays() const {
  return static_cast<int>(std::ranges::count_if(map_.partitions, [&](const Partition& each) {
    return mates_in(map_, each.chain, each.chain.at(0).member) + 1 < map_.copies;
  }));
}

IdealCluster cluster_of(int nodes, uint8_t copies) {
  IdealCluster cluster(copies);
  for (int i = 0; i < nodes; ++i) cluster.add();
  cluster.settle();
  return cluster;
}

}  // namespace leasehold::control
