#include "fleet.h"

#include "base/probe.h"
#include "control/fake/confirming.h"
#include "control/fake/map_rules.h"
#include "control/planner/planner.h"

namespace leasehold::sim {
namespace {

void give_order(const Machine& via, const std::string& json) {
  const auto handle = [&via](const std::string& request, control::Callback<std::string> done) {
    if (via.awake()) via.process->controller()->handle(request, std::move(done));
  };
  control::send_confirming(handle, json, [](const Result<std::string>&) {});
}

std::string describe(const PartitionMap& map) {
  std::string text = fmt::format("epoch {}, {} lost", map.epoch, map.lost_partitions);
  const auto add = [&](const std::vector<Copy>& copies) {
    for (const Copy& copy : copies) {
      const Member& member = map.members[copy.member];
      text += fmt::format(" {}{}{}", member.address, "=<+"[static_cast<int>(copy.state)],
                          member.up ? "" : "down");
    }
  };
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    text += fmt::format(" [p{} t{}", id, map.partitions[id].term);
    add(map.partitions[id].chain);
    for (const Layer& layer : map.partitions[id].dormant) {
      text += " /";
      add(layer);
    }
    for (const AbsentCopy& copy : map.partitions[id].absent) {
      const auto index = map.find(copy.node);
      text += fmt::format(" absent {}", index ? map.members[*index].address : "?");
    }
    const Fallback& fallback = map.partitions[id].fallback;
    for (const OldCopy& old : fallback.old_copies)
      text +=
          fmt::format(" old {}{}", map.members[old.member].address, old.checked ? " checked" : "");
    text += fmt::format(" m{} l{} per{}{}]", fallback.margin, fallback.lost.size(),
                        fallback.spread.per_machine, fallback.merging != 0 ? " merging" : "");
  }
  return text;
}

std::set<NodeId> holders_of(const PartitionMap& map, PartitionId id) {
  std::set<NodeId> ids;
  for (const Copy& copy : map.partitions[id].chain) ids.insert(map.members[copy.member].id);
  for (const Layer& layer : map.partitions[id].dormant) {
    for (const Copy& copy : layer) ids.insert(map.members[copy.member].id);
  }
  return ids;
}

// The map counts losses without naming them. A partition can have lost a layer only if a holder of
// that layer, or a copy that was about to become one, is no longer among its holders. One that has
// waited for an operator is counted as it opens.
bool may_have_lost(const PartitionMap& from, const PartitionMap& to, PartitionId id) {
  const std::set<NodeId> before = holders_of(from, id);
  const std::set<NodeId> after = holders_of(to, id);
  return has_lost_layer(from.partitions[id])
             ? !has_lost_layer(to.partitions[id])
             : !std::includes(after.begin(), after.end(), before.begin(), before.end());
}

}  // namespace

Fleet::Fleet(World& world, const Setting& setting)
    : world(world), setting(setting), network(world, setting.latency) {
  etcd.init();
  while (machines.size() < setting.nodes) add_machine();
  expire_leases();
}

Machine& Fleet::add_machine() {
  Machine& machine =
      machines.emplace_back(Machine{static_cast<int>(machines.size()), MachineClock(world)});
  new_segment(machine);
  start(machine);
  return machine;
}

void Fleet::new_segment(Machine& machine) {
  const uint64_t memory = setting.roomy ? 2 * kMiB : world.one_of({4, 4, 8, 24}) * kKiB;
  machine.segment = std::make_shared<Segment>(
      segment::Geometry{memory, 1024, (setting.long_keys ? 16 : 128) * kKiB, setting.log_entries},
      world.bits());
  machine.leases = std::make_shared<LeaseOracle>(world, machine.segment);
}

void Fleet::start(Machine& machine) {
  if (machine.process) return;
  world.trace("node {} starts", machine.host);
  machine.leases->restarted();
  machine.clock.steps_back = 0s;
  machine.process = std::make_unique<Process>(*this, machine);
}

void Fleet::kill(Machine& machine) {
  world.trace("node {} is killed", machine.host);
  machine.process.reset();
  machine.refuses = world.percent(60);
}

void Fleet::wipe(Machine& machine) {
  kill(machine);
  world.trace("node {} is wiped", machine.host);
  write_off(machine);
  if (within_budget_) LH_PROBE("sim.machine_lost_within_budget");
  if (within_budget_ && std::ssize(lost_since_whole_) >= setting.copies)
    LH_PROBE("sim.host_lost_within_budget");
  if (setting.lone) note_loss([](PartitionId) { return true; });
  for (uint32_t shard = 0; shard < store::kShards; ++shard) {
    if (has_turned_a_log_over(shard)) turned_over_before_a_wipe_.insert(shard);
  }
  new_segment(machine);
}

bool Fleet::has_turned_a_log_over(PartitionId id) const {
  const uint32_t shard = store::shard_of(id);
  return turned_over_before_a_wipe_.contains(shard) ||
         std::ranges::any_of(machines, [&](const Machine& each) {
           const auto& state = *each.segment->at<store::NodeState>(segment::kStateOffset);
           return state.shards[shard].log_next > setting.log_entries;
         });
}

// The budget is copies - 1 machines since the cluster was last whole, and any number of other
// faults.
void Fleet::write_off(const Machine& machine) {
  wiped_.try_emplace(machine.segment->header().node_id, host_of(machine));
  count_losses();
  keys_are_safe_ &= !lost_too_many();
  within_budget_ &= keys_are_safe_;
  lost_during_repair_ |= !control::is_whole(map_);
  if (within_budget_ && !control::is_whole(map_)) LH_PROBE("sim.machine_lost_during_repair");
}

void Fleet::count_losses() {
  if (control::is_whole(map_)) {
    lost_since_whole_.clear();
    enough_hosts_ = true;
  }
  std::set<std::string> hosts;
  for (const Member& member : map_.members) {
    if (!control::is_candidate(member))
      hosts.insert(setting.hosts_are_racks ? member.rack : member.host);
    if (wiped_.contains(member.id)) lost_since_whole_.insert(member.id);
  }
  enough_hosts_ &= std::ssize(hosts) >= setting.copies;
}

// All that one host has lost is one loss, unless there are too few hosts to keep copies apart.
bool Fleet::lost_too_many() const {
  std::set<size_t> losses;
  for (const NodeId id : lost_since_whole_) losses.insert(wiped_.at(id));
  return (enough_hosts_ ? std::ssize(losses) : std::ssize(lost_since_whole_)) >= setting.copies;
}

// The node reads its clock just before and after. A step back that it sleeps through is a stop of
// its clock, which the promises rule out.
void Fleet::step_clock(Machine& machine, Duration step) {
  if (!machine.awake()) return;
  world.trace("node {} has its clock stepped by {:.3f}", machine.host, World::seconds(step));
  machine.process->run_timers();
  machine.clock.origin += step;
  machine.clock.steps_back -= std::min<Duration>(step, 0s);
  if (step > 0s) {
    machine.leases->clock_jumped(step);
    history.clock_jumps += step;
  }
  machine.process->run_timers();
}

void Fleet::order(std::string_view op, const Machine& about) {
  const Machine& via = machines[world.below(machines.size())];
  if (!via.awake() || setting.lone) return;
  world.trace("{} node {}", op, about.host);
  // Once its new segment has been used, the address names a member that was not wiped.
  if (op == "forget" && about.segment->header().boots > 0) write_off(about);
  give_order(via, fmt::format(R"({{"op": "{}", "node": "{}"}})", op, about.address()));
}

// One of two members cannot know what the other did while it was down, and asks for this. The
// newest map may have gone with etcd before any node saw it, so it does not say whom they await.
void Fleet::forget_lost_partner() {
  std::vector<uint32_t> held;
  for (const Machine& each : machines) {
    if (each.awake()) held.push_back(each.process->engine().replica.epoch());
  }
  if (!setting.loses_etcd || member_counts_.in_newest_of(held) != 2) return;
  for (const auto& [id, loss] : wiped_) {
    // The command goes on to other nodes if the first has no map.
    const auto has_a_map = [](const Machine& each) {
      return each.awake() && each.process->engine().replica.epoch() != 0;
    };
    auto via = machines.begin() + static_cast<ptrdiff_t>(world.below(machines.size()));
    if (!has_a_map(*via)) via = std::ranges::find_if(machines, has_a_map);
    if (via == machines.end()) continue;
    give_order(*via, fmt::format(R"({{"op": "forget", "node": "{}"}})", control::id_text(id)));
  }
}

void Fleet::operate() {
  for (const Member& member : map_.members) {
    if (member.draining) order("undrain", machines[std::stoul(member.address)]);
  }
  recover();
}

void Fleet::recover() {
  if (std::ranges::none_of(map_.partitions, has_lost_layer)) return;
  const Machine& via = machines[world.below(machines.size())];
  if (!via.awake()) return;
  world.trace("recover{}", goes_back() ? "" : " --empty");
  recover_was_ordered_ = true;
  give_order(via, fmt::format(R"({{"op": "recover", "empty": {}}})", !goes_back()));
}

bool Fleet::whole() const {
  return setting.lone || (map_.epoch != 0 && control::is_whole(map_) &&
                          std::all_of(machines.begin(), machines.end(), [](const Machine& machine) {
                            return machine.process && machine.process->engine().replica.serving();
                          }));
}

void Fleet::at_etcd(Duration delay, Action task) {
  world.after(delay, [this, task = std::move(task)] {
    const control::Revision before = etcd.revision();
    if (etcd_outages == 0) task();
    if (etcd.revision() != before) follow_map();
  });
}

std::optional<Duration> Fleet::travel_to_etcd(int host) {
  if (etcd_outages > 0 || !network.passes(host, kEtcdHost)) return std::nullopt;
  return network.delay();
}

void Fleet::expire_leases() {
  if (etcd_outages == 0) etcd.expire_leases();
  world.after(500ms, [this] { expire_leases(); });
}

void Fleet::follow_map() {
  std::optional<PartitionMap> stored = etcd.map_after(map_);
  if (!stored) return;
  PartitionMap next = *std::move(stored);
  if (world.tracing()) world.trace("{}", describe(next));
  if (const Result<> lawful = control::check_step(map_, next, etcd.farewells()); !lawful.ok())
    world.violate("map: {}", lawful.error().message);
  if (next.lost_partitions > map_.lost_partitions) {
    if (within_budget_) world.violate("P7: a partition was lost within the fault budget");
    note_loss([&](PartitionId id) {
      return !keys_are_safe_ && !is_single(id) && may_have_lost(map_, next, id);
    });
  }
  if (within_budget_ && std::ranges::any_of(next.partitions, has_lost_layer))
    world.violate("P7: a partition needs an operator within the fault budget");
  note_single_losses(next);
  note_reversions(next);
  member_counts_.note_stored(next.epoch, next.members.size());
  map_ = std::move(next);
  for (PartitionId id = 0; id < map_.partition_count(); ++id) {
    std::vector<uint64_t>& chain = chains_[{id, map_.partitions[id].term}] = {};
    for (const Copy& copy : map_.partitions[id].chain)
      chain.push_back(map_.members[copy.member].incarnation);
  }
  for (const Action& action : std::exchange(at_next_edit, {})) action();
  // A machine that was lost as it joined may be listed only now. It had no keys, so it may cost an
  // empty partition, and excuses no miss. During a repair it may have been put above the keys.
  count_losses();
  within_budget_ &= !lost_too_many();
  if (lost_during_repair_) keys_are_safe_ &= !lost_too_many();
}

void Fleet::note_loss(const std::function<bool(PartitionId)>& lost) {
  for (auto& [name, key] : history.keys) {
    if (lost(partition_of(hash_key(name)))) key.losses.push_back(world.now());
  }
}

// A single partition may be given up only for a holder that was lost, or down for the whole wait.
void Fleet::note_single_losses(const PartitionMap& next) {
  const auto is_given_up = [&](PartitionId id) {
    return is_single(id) && id < std::min(map_.partition_count(), next.partition_count()) &&
           next.partitions[id].given_up_in() > map_.partitions[id].given_up_in();
  };
  const Time stepped_now = world.now() + history.clock_jumps;  // A step shortens a wait under way.
  const auto is_gone = [&](NodeId id) {
    const Duration down = down_since_.contains(id) ? stepped_now - down_since_[id] : 0s;
    return wiped_.contains(id) || down >= setting.rejoin_wait * 9 / 10;
  };
  uint64_t given_up = 0;
  for (PartitionId id = kPartitions; id < kAllPartitions; ++id) {
    if (!is_given_up(id)) continue;
    ++given_up;
    if (std::ranges::none_of(holders_of(map_, id), is_gone))
      world.violate("single: partition {} was given up too soon", id);
  }
  if (next.epoch == map_.epoch + 1 && next.lost_singles != map_.lost_singles + given_up)
    world.violate("single: {} losses were miscounted", given_up);
  if (given_up > 0) note_loss(is_given_up);
  std::set<PartitionId>& away = singles_away_[world.now()] = {};
  for (PartitionId id = kPartitions; id < next.partition_count(); ++id) {
    if (lacks_its_holder(next, next.partitions[id])) away.insert(id);
  }
  for (const Member& member : next.members)
    member.up ? void(down_since_.erase(member.id))
              : void(down_since_.try_emplace(member.id, stepped_now));
}

bool Fleet::lacked_its_only_copy(PartitionId id, Time from, Time to) const {
  return std::any_of(std::prev(singles_away_.upper_bound(from)), singles_away_.upper_bound(to),
                     [id](const auto& each) { return each.second.contains(id); });
}

// Only an operator takes keys back in time, and only with a counted loss.
void Fleet::note_reversions(const PartitionMap& next) {
  if (!recover_was_ordered_ || !goes_back() || next.lost_partitions == map_.lost_partitions) return;
  for (auto& [name, key] : history.keys) {
    if (is_single_hash(hash_key(name))) continue;
    const Term term = next.partitions[partition_of(hash_key(name))].term;
    if (!key.losses.empty() && key.losses.back() == world.now())
      key.reversions.push_back({world.now(), first_version(term), survivors_of(name, next)});
  }
}

// It reads the segments, since a holder may be down.
std::set<Version> Fleet::survivors_of(std::string_view key, const PartitionMap& map) const {
  using store::State;
  const PartitionId id = partition_of(hash_key(key));
  const std::set<NodeId> holders = holders_of(map, id);
  std::set<Version> versions;
  Version published = 0;
  for (const Machine& machine : machines) {
    if (!holders.contains(machine.segment->header().node_id)) continue;
    const store::Table table(*machine.segment, store::shard_of(id));
    for (uint32_t slot = 0; slot < table.slots_used(); ++slot) {
      const store::Object entry = table.at(slot);
      if (entry.state() == State::kFree || entry.state() == State::kHidden ||
          !table.intact(entry) || entry.key() != key)
        continue;
      versions.insert(entry.version());
      if (entry.state() != State::kStaged) published = std::max(published, entry.version());
    }
  }
  return {versions.lower_bound(published), versions.end()};
}

void Fleet::overhear(const Machine& machine, std::string_view requests, std::string_view replies) {
  if (setting.has_long_leases) return;
  const Process& process = *machine.process;
  grants.overhear({process.life(), machine.segment, machine.leases, process.self().incarnation},
                  requests, replies);
}

Call& Fleet::begin_call(std::string_view key, Call::Kind kind) {
  return history.keys[std::string(key)].calls.emplace_back(
      Call{.kind = kind, .began = world.now()});
}

}  // namespace leasehold::sim
