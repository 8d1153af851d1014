#include "control/status.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "control/planner/absent_copies.h"
#include "control/planner/machines.h"

namespace leasehold::control {
namespace {

constexpr size_t kMostNamed = 8;  // Otherwise every node would log a line for every other.

struct Totals {
  uint64_t missing = 0;
  uint64_t repairing = 0;
  uint64_t no_room = 0;
  uint64_t unavailable = 0;
  uint64_t singles_unavailable = 0;
  uint64_t singles_absent = 0;
  uint64_t in_one_rack = 0;
  size_t fewest_copies = SIZE_MAX;
  std::vector<uint64_t> held;
  std::vector<uint64_t> ordinary_held;
  std::map<NodeId, uint64_t> absent;
};

// For each member, how many partitions cannot reopen without it.
std::vector<uint64_t> count_waiting(const PartitionMap& map) {
  std::vector<uint64_t> counts(map.members.size());
  const auto has_layers = [](const Partition& each) {
    return !each.single && !each.dormant.empty();
  };
  for (const PartitionId id : map.partitions.where(has_layers)) {
    for (const MemberIndex member : absent_from_last_chains(map, map.partitions[id]))
      ++counts[member];
  }
  return counts;
}

void log_closed_partitions(const PartitionMap& from, const PartitionMap& to) {
  const std::vector<uint64_t> before = count_waiting(from);
  const std::vector<uint64_t> now = count_waiting(to);
  for (size_t i = 0, named = 0; i < now.size(); ++i) {
    if (now[i] == 0) continue;
    if (const auto was = from.find(to.members[i].id); was && before[*was] > 0) continue;
    if (++named > kMostNamed) {
      spdlog::warn("epoch {}: older keys wait for more nodes; see `leasehold stat`", to.epoch);
      break;
    }
    spdlog::warn(
        "epoch {}: the older keys of {} partitions wait for the node at {}; start it, or run "
        "`leasehold forget {}` if it is gone for good",
        to.epoch, now[i], printable(to.members[i].address), id_text(to.members[i].id));
  }
  for (const Displaced& member : to.displaced) {
    const auto was = std::ranges::find(from.displaced, member.id, &Displaced::id);
    if (member.state != Displaced::State::kWaiting ||
        (was != from.displaced.end() && was->state == member.state))
      continue;
    spdlog::error(
        "epoch {}: node {} was replaced at its address, and is back with objects that no running "
        "member has. It keeps them, and waits to join; see `leasehold stat`",
        to.epoch, id_text(member.id));
  }
  const size_t lost = to.partitions.where(has_lost_layer).size();
  if (lost == 0 || lost == from.partitions.where(has_lost_layer).size()) return;
  spdlog::error(
      "epoch {}: {} partitions have lost their newest copies, and stay closed; `leasehold recover` "
      "opens them on their older copies, and `leasehold recover --empty` without those",
      to.epoch, lost);
}

// The margin counts on every holder, but one that is down or silent may have lost its data.
bool may_go_with_a_rack(const Status& status, const Partition& partition) {
  const PartitionMap& map = *status.map;
  if (partition.fallback.spread.per_rack > partition.fallback.margin) return true;
  const auto answers = [&](const auto& copy) {
    return map.members[copy.member].up && !status.silent.contains(map.members[copy.member].id);
  };
  const auto all_answer = [&](const auto& copies) { return std::ranges::all_of(copies, answers); };
  if (all_answer(partition.chain) && all_answer(partition.fallback.old_copies) &&
      std::ranges::all_of(partition.dormant, all_answer))
    return false;
  return !partition.dormant.empty() ||
         count_apart(map, partition.chain, {.per_rack = 1},
                     [&](const Copy& copy) { return answers(copy) && !is_joining(copy); }) < 2;
}

void add(const Status& status, const Partition& partition, Spread limit, Totals& totals) {
  const PartitionMap& map = *status.map;
  const auto is_up = [&](const Copy& copy) { return map.members[copy.member].up; };
  const auto is_complete = [&](const Copy& copy) { return is_up(copy) && !is_joining(copy); };
  bool changing = restorer_of(map, partition).has_value();
  for (const Copy& copy : partition.chain) {
    ++totals.held[copy.member];
    changing |= copy.state != CopyState::kInSync;
  }
  const bool all_there =
      !is_closed(map, partition) && (std::ranges::any_of(partition.chain, is_complete) ||
                                     (partition.chain.empty() && !partition.dormant.empty()));
  for (const Layer& layer : partition.dormant) {
    for (const Copy& copy : layer) ++totals.held[copy.member];
  }
  for (const OldCopy& old : partition.fallback.old_copies) {
    totals.held[old.member] += holds(partition.chain, old.member) ? 0 : 1;
  }
  totals.repairing += changing ? 1 : 0;
  totals.no_room += partition.no_room ? 1 : 0;
  (partition.single ? totals.singles_unavailable : totals.unavailable) += all_there ? 0 : 1;
  totals.singles_absent += partition.absent.empty() ? 0 : 1;
  for (const AbsentCopy& copy : partition.absent) {
    ++totals.absent[copy.node];
    // Its drain is not over while it has these.
    if (const auto index = map.find(copy.node); index && map.members[*index].up)
      ++totals.held[*index];
  }
  if (partition.single) {  // While it is merged, the loss of either node would lose its values.
    const bool merges = partition.dormant.empty() ? has_returned_copies(map, partition)
                                                  : !lacks_its_holder(map, partition);
    totals.missing += merges ? 1 : 0;
    return;
  }
  // Until a layer is restored, no copy holds the whole partition.
  const size_t answering = count_apart(map, partition.chain, limit, [&](const Copy& copy) {
    return partition.dormant.empty() && is_complete(copy) &&
           !status.silent.contains(map.members[copy.member].id);
  });
  totals.missing += map.copies - std::min<size_t>(answering, map.copies);
  totals.in_one_rack += may_go_with_a_rack(status, partition) ? 1 : 0;
  totals.fewest_copies = std::min<size_t>(
      totals.fewest_copies,
      partition.dormant.empty() ? std::ranges::count_if(partition.chain, is_complete) : 0);
}

const char* name_of(Slowness::Stage stage) {
  constexpr std::array kNames{"", "demoted", "out", "excused"};
  return kNames.at(static_cast<size_t>(stage));
}

void log_slowness(const PartitionMap& from, const PartitionMap& to) {
  using enum Slowness::Stage;
  for (const Member& member : to.members) {
    if (member.slow.since <= from.epoch) continue;
    const std::string node = fmt::format("epoch {}: node {} at {}", to.epoch, id_text(member.id),
                                         printable(member.address));
    if (member.slow.stage == kNone) {
      spdlog::info("{} no longer counts as slow", node);
    } else if (member.slow.stage == kExcused) {
      spdlog::warn("{} is slow, but gets its part back, since others are as slow", node);
    } else {
      spdlog::warn("{} {}: it was far slower than its peers, and writes waited {} ms for it", node,
                   member.slow.stage == kOut ? "is left out" : "is to head no partition",
                   member.slow.lag / 1ms);
    }
  }
}

const char* state_of(const Member& member) {
  if (member.up) return member.draining ? "draining" : "up";
  if (member.stopped) return "stopped";
  if (is_candidate(member)) return "about to join";
  if (member.slow.stage == Slowness::Stage::kOut) return "down: it is too slow";
  return member.shunned ? "down: it stalls, or it and its peers cannot reach each other" : "down";
}

}  // namespace

nlohmann::json describe(const Status& status) {
  const PartitionMap& map = *status.map;
  Totals totals{.held = std::vector<uint64_t>(map.members.size())};
  const Machines machines(map);
  totals.ordinary_held = totals.held;
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    add(status, map.partitions[id], machines.limit(), totals);
    if (id + 1 == kPartitions) totals.ordinary_held = totals.held;
  }
  if (map.partitions.empty()) totals.missing = uint64_t{kPartitions} * status.copies;
  const std::vector<uint64_t> waiting = count_waiting(map);
  nlohmann::json members = nlohmann::json::array();
  for (size_t i = 0; i < map.members.size(); ++i) {
    const Member& member = map.members[i];
    members.push_back({{"id", id_text(member.id)},
                       {"address", member.address},
                       {"host", member.host},
                       {"rack", member.rack},
                       {"replica_set", member.set},
                       {"up", member.up},
                       {"draining", member.draining},
                       {"awaited", member.awaited()},
                       {"slow", name_of(member.slow.stage)},
                       {"slow_lag_seconds", member.slow.lag / 1.0s},
                       {"memory_bytes", member.memory},
                       {"partitions", totals.held[i]},
                       {"single_partitions", totals.held[i] - totals.ordinary_held[i]},
                       {"partitions_waiting", waiting[i]}});
  }
  nlohmann::json absent = nlohmann::json::array();
  for (const auto& [node, partitions] : totals.absent)
    absent.push_back({{"id", id_text(node)}, {"single_partitions", partitions}});
  const auto names_rack = [](const Member& member) { return !member.rack.empty(); };
  if (std::ranges::none_of(map.members, names_rack)) totals.in_one_rack = 0;
  const auto count_slow = [&](Slowness::Stage stage) {
    return std::ranges::count(map.members, stage,
                              [](const Member& each) { return each.slow.stage; });
  };
  return {{"epoch", map.epoch},
          {"copies", status.copies},
          {"groups", map.hashing == Hashing::kByGroup},
          {"editor", status.editor},
          {"caught_up", status.caught_up},
          {"stop_refused_in", status.stop_refused_in},
          {"stalling", status.stalling},
          {"etcd_reachable", status.etcd_reachable},
          {"members", std::move(members)},
          {"racks", machines.racks()},
          {"partitions_in_one_rack", totals.in_one_rack},
          {"copies_missing", totals.missing},
          {"fewest_copies", map.partitions.empty() ? 0 : totals.fewest_copies},
          {"nodes_demoted", count_slow(Slowness::Stage::kDemoted)},
          {"nodes_out_as_slow", count_slow(Slowness::Stage::kOut)},
          {"nodes_to_recover",
           std::ranges::count(map.displaced, Displaced::State::kWaiting, &Displaced::state)},
          {"partitions_repairing", totals.repairing},
          {"partitions_no_room", totals.no_room},
          {"partitions_unavailable", totals.unavailable},
          {"partitions_to_recover", count_to_recover(map)},
          {"lost_partitions", map.lost_partitions},
          {"single_partitions", map.partition_count() - map.ordinary().size()},
          {"single_partitions_unavailable", totals.singles_unavailable},
          {"single_partitions_absent", totals.singles_absent},
          {"absent_nodes", std::move(absent)},
          {"lost_single_partitions", map.lost_singles}};
}

nlohmann::json describe_placement(const PartitionMap& map) {
  std::vector<std::string> members;
  for (const Member& member : map.members) members.push_back(member.address);
  std::vector<std::vector<uint16_t>> chains;
  std::vector<std::vector<uint16_t>> past_holders;
  std::vector<std::vector<uint16_t>> single_chains;
  for (const Partition& partition : map.partitions) {
    std::vector<uint16_t>& chain = (partition.single ? single_chains : chains).emplace_back();
    for (const Copy& copy : partition.chain) chain.push_back(copy.member);
    if (partition.single) continue;
    std::vector<uint16_t>& past = past_holders.emplace_back();
    for (const Layer& layer : partition.dormant) {
      for (const Copy& copy : layer) past.push_back(copy.member);
    }
    for (const OldCopy& old : partition.fallback.old_copies) past.push_back(old.member);
  }
  return {{"members", members},
          {"chains", chains},
          {"past_holders", past_holders},
          {"single_chains", single_chains}};
}

bool is_failing_over(const PartitionMap& map) {
  return map.partitions.any([&](const Partition& partition) {
    return std::any_of(partition.chain.begin(), partition.chain.end(),
                       [&](const Copy& copy) { return !map.members[copy.member].up; });
  });
}

bool is_handing_over(const PartitionMap& map) { return map.partitions.any(&Partition::handover); }

void log_changes(const PartitionMap& from, const PartitionMap& to) {
  const auto is_new = [&](const Member& member) { return member.up && member.changed == to.epoch; };
  if (to.hashing == Hashing::kWholeKey &&
      std::any_of(to.members.begin(), to.members.end(), is_new)) {
    spdlog::info(
        "epoch {}: keys are not grouped by {{tag}} until all nodes start together, with no such "
        "key stored",
        to.epoch);
  }
  log_closed_partitions(from, to);
  if (from.epoch == 0) {
    return spdlog::info("epoch {}: the cluster has {} members", to.epoch, to.members.size());
  }
  log_slowness(from, to);
  size_t changed = 0;
  for (size_t i = 0; i < to.members.size(); ++i) {
    const Member& member = to.members[i];
    if (i < from.members.size() && member.changed <= from.epoch &&
        (from.members[i].id != member.id || from.members[i].draining == member.draining)) {
      continue;
    }
    spdlog::log(++changed <= kMostNamed ? spdlog::level::info : spdlog::level::debug,
                "epoch {}: node {} at {} is {}", to.epoch, id_text(member.id),
                printable(member.address), state_of(member));
  }
  if (changed > kMostNamed) {
    spdlog::info("epoch {}: {} more nodes have changed, and {} of {} are up", to.epoch,
                 changed - kMostNamed, count_up(to), to.members.size());
  }
  if (is_failing_over(from) && !is_failing_over(to)) {
    spdlog::info("epoch {}: no chain waits for a node that is down any more", to.epoch);
  }
  const auto falls_back = [](const Partition& each) {
    return each.fallback.covers() && !each.fallback.old_copies.empty();
  };
  const auto exposed = std::ranges::count_if(from.partitions.where(falls_back), [&](size_t id) {
    return !to.partitions[id].fallback.covers();
  });
  if (exposed > 0) {
    spdlog::warn(
        "epoch {}: {} partitions have no old copies to fall back on until they are repaired",
        to.epoch, exposed);
  }
  const size_t stuck = to.partitions.where(&Partition::no_room).size();
  if (stuck > 0 && !from.partitions.any(&Partition::no_room)) {
    spdlog::warn(
        "epoch {}: repair has no room for {} partitions, and new nodes are not ready until it has; "
        "if this lasts, add a node or remove kept objects",
        to.epoch, stuck);
  }
  if (to.lost_singles > from.lost_singles) {
    spdlog::warn("epoch {}: {} single partitions go on without their values of copies=1", to.epoch,
                 to.lost_singles - from.lost_singles);
  }
  const auto has_absent = [](const Partition& each) { return !each.absent.empty(); };
  const auto ended = std::ranges::count_if(from.partitions.where(has_absent), [&](size_t id) {
    return id < to.partition_count() && to.partitions[id].lost_in > from.partitions[id].lost_in;
  });
  if (ended > 0) {
    spdlog::warn("epoch {}: the absent values of {} single partitions can no longer come back",
                 to.epoch, ended);
  }
  if (to.lost_partitions > from.lost_partitions) {
    spdlog::error(
        "epoch {}: DATA LOST: the newest copies of {} partitions are gone; their keys now miss, or "
        "have older values if `leasehold recover` chose those",
        to.epoch, to.lost_partitions - from.lost_partitions);
  }
}

}  // namespace leasehold::control
