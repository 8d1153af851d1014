#include "faults.h"

#include "program.h"

namespace leasehold::sim {
namespace {

constexpr size_t kMaxMachines = 6;

}  // namespace

// Each seed has only some kinds of fault, so that each kind meets each other often somewhere.
Faults::Faults(Fleet& fleet) : fleet_(fleet), world_(fleet.world), menu_{&Faults::break_links} {
  for (const Fault fault :
       {&Faults::crash,           &Faults::crash,          &Faults::crash_all,
        &Faults::stop_cleanly,    &Faults::wipe,           &Faults::forget,
        &Faults::pause,           &Faults::isolate,        &Faults::split,
        &Faults::cut_one_way,     &Faults::cut_from_etcd,  &Faults::stop_etcd,
        &Faults::revoke_leases,   &Faults::stall_messages, &Faults::lag_lanes,
        &Faults::step_clock,      &Faults::join,           &Faults::drain,
        &Faults::crash_then_wipe, &Faults::lose_survivors, &Faults::stop_etcd_at_an_edit,
        &Faults::stall,           &Faults::lose_again,     &Faults::stop_etcd_in_a_handover,
        &Faults::slow_down}) {
    if (world_.percent(35)) menu_.push_back(fault);
  }
  if (fleet.setting.nodes_per_host > 1)
    menu_.insert(menu_.end(), {&Faults::stop_in_turn, &Faults::drain, &Faults::lose_survivors});
  if (fleet.setting.stops_in_turn)
    menu_.insert(menu_.end(), {&Faults::stop_in_turn, &Faults::move_behind_backlogs});
  if (fleet.setting.hosts_are_racks) menu_.resize(menu_.size() * 5 / 4 + 1, &Faults::part_sponsors);
  if (fleet.setting.loses_survivors) menu_.resize(2 * menu_.size(), &Faults::lose_survivors);
  if (fleet.setting.moves) menu_.resize(4 * menu_.size(), &Faults::move_behind_backlogs);
  if (!fleet.setting.loses_etcd && !fleet.setting.damages_slots) return;
  // Machines go only with etcd, one at a time. After more, the rest would wait for an operator.
  for (const Fault loss : {&Faults::wipe, &Faults::forget, &Faults::crash_then_wipe,
                           &Faults::lose_survivors, &Faults::lose_again})
    std::erase(menu_, loss);
  menu_.resize(menu_.size() * 3 / 2 + 1,
               fleet.setting.loses_etcd ? &Faults::empty_etcd : &Faults::damage_slots);
}

void Faults::run(Duration duration) {
  running_.spawn(strike(duration));
  while (!running_.finished()) sleep(100ms);
}

Task<> Faults::strike(Duration duration) {
  for (const Time end = world_.now() + duration; world_.now() < end;) {
    fleet_.recover();
    running_.spawn((this->*menu_[world_.below(menu_.size())])());
    co_await Sleep(world_, world_.up_to(world_.percent(20) ? 50ms : 2 * fleet_.setting.fault_gap));
  }
  co_return {};
}

std::vector<int> Faults::all_hosts() const {
  std::vector<int> hosts{kEtcdHost};
  for (const Machine& machine : fleet_.machines) hosts.push_back(machine.host);
  for (size_t i = 0; i < fleet_.setting.clients; ++i)
    hosts.push_back(kFirstClientHost + static_cast<int>(i));
  return hosts;
}

Task<> Faults::cut(Cuts cuts, Duration time) {
  for (const auto& each : cuts) {
    world_.trace("cut from {} to {} for {:.3f}", each.first, each.second, World::seconds(time));
    fleet_.network.cuts.insert(each);
  }
  co_await Sleep(world_, time);
  for (const auto& each : cuts) fleet_.network.cuts.erase(fleet_.network.cuts.find(each));
  co_return {};
}

Task<> Faults::restart_later(Machine& machine) {
  co_await Sleep(world_, a_while());
  fleet_.start(machine);
  co_return {};
}

void Faults::lose(Machine& machine) {
  fleet_.wipe(machine);
  for (Machine& other : fleet_.machines) {
    if (&other == &machine || fleet_.host_of(other) != fleet_.host_of(machine) ||
        world_.percent(20))
      continue;
    fleet_.wipe(other);
    running_.spawn(restart_later(other));
  }
}

Task<> Faults::stop(Machine& machine) {
  if (machine.awake() && !fleet_.setting.lone && world_.percent(70)) {
    const auto over = std::make_shared<bool>(false);
    const std::shared_ptr<Life> life = machine.process->life();
    world_.trace("node {} departs", machine.host);
    machine.process->controller()->depart([over] { *over = true; });
    while (!*over && life->alive) co_await Sleep(world_, 10ms);
  }
  if (machine.awake() && !fleet_.setting.lone) machine.process->controller()->stop([] {});
  fleet_.kill(machine);
  co_return {};
}

Task<> Faults::crash() {
  Machine& machine = any();
  fleet_.kill(machine);
  return restart_later(machine);
}

// Only in a whole cluster, and no machine is lost in such a run. So it excuses nothing.
Task<> Faults::damage_slots() {
  const bool whole = fleet_.whole();
  Machine& machine = any();
  fleet_.kill(machine);
  const store::Table table(*machine.segment, world_.below(store::kShards));
  for (uint32_t id = 0; whole && id < table.slots_used(); ++id) {
    if (table.at(id).is_vacant() || table.at(id).slot().lease.expiry() != Time(0) ||
        world_.percent(50))
      continue;
    world_.trace("node {} has its slot at {} damaged", machine.host, table.stamp_offset(id));
    table.at(id).slot().version ^= 0xfff;
  }
  return restart_later(machine);
}
Task<> Faults::crash_all() {
  Tasks restarts;
  for (Machine& machine : fleet_.machines) {
    fleet_.kill(machine);
    restarts.spawn(restart_later(machine));
  }
  while (!restarts.finished()) co_await Sleep(world_, 100ms);
  co_return {};
}

// A machine is lost while those that have restarted are catching up.
Task<> Faults::crash_then_wipe() {
  const Fault first = world_.percent(50) ? &Faults::crash_all : &Faults::crash;
  co_await (this->*first)();
  co_await Sleep(world_, a_while() / 2);
  co_await wipe();
  co_return {};
}

// The machines that have served without a crashed one are lost, and its old copies take over.
Task<> Faults::lose_survivors() {
  Machine& crashed = any();
  fleet_.kill(crashed);
  co_await Sleep(world_, 3s + world_.up_to(3s));
  Tasks restarts;
  for (int lost = 1; lost < fleet_.setting.copies; ++lost) {
    Machine& machine = any();
    if (&machine == &crashed) continue;
    lose(machine);
    restarts.spawn(restart_later(machine));
  }
  co_await restart_later(crashed);
  while (!restarts.finished()) co_await Sleep(world_, 100ms);
  co_return {};
}

// A machine comes back empty, and is lost again while another has crashed.
Task<> Faults::lose_again() {
  Machine& machine = any();
  Machine& crashed = any();
  lose(machine);
  fleet_.kill(crashed);
  fleet_.start(machine);
  co_await Sleep(world_, 3s + world_.up_to(3s));
  lose(machine);
  running_.spawn(restart_later(machine));
  co_await restart_later(crashed);
  co_return {};
}

Task<> Faults::stop_cleanly() {
  Machine& machine = any();
  co_await stop(machine);
  co_await restart_later(machine);
  co_return {};
}

// Those that stop last stand in for the others.
Task<> Faults::stop_in_turn() {
  const size_t count = fleet_.machines.size();
  const size_t first = world_.below(count);
  for (size_t i = 0; i < count; ++i) {
    co_await stop(fleet_.machines[(first + i) % count]);
    co_await Sleep(world_, world_.up_to(1s));
  }
  for (Machine& machine : fleet_.machines) running_.spawn(restart_later(machine));
  co_return {};
}

Task<> Faults::wipe() {
  Machine& machine = any();
  lose(machine);
  return restart_later(machine);
}

Task<> Faults::forget() {
  Machine& machine = any();
  lose(machine);
  co_await Sleep(world_, 2s + a_while());
  if (!machine.process) fleet_.order("forget", machine);
  co_await restart_later(machine);
  co_return {};
}

Task<> Faults::pause() {
  const Machine& machine = any();
  if (!machine.awake()) co_return {};
  const Duration time = a_while();
  world_.trace("node {} pauses for {:.3f}", machine.host, World::seconds(time));
  machine.process->life()->paused_until = world_.now() + time;
  co_await Sleep(world_, time);
  co_return {};
}

// It runs for 50 ms in each 500.
Task<> Faults::stall() {
  const Machine& machine = any();
  world_.trace("node {} stalls", machine.host);
  for (size_t left = 4 + world_.below(9); left > 0; --left) {
    if (machine.awake()) machine.process->life()->paused_until = world_.now() + 450ms;
    co_await Sleep(world_, 500ms);
  }
  co_return {};
}

Task<> Faults::slow_down() {
  const int host = any().host;
  const Duration delay = 20ms + world_.up_to(130ms);
  world_.trace("node {} is slower by {:.3f}", host, World::seconds(delay));
  fleet_.network.slow_hosts[host] += delay;
  co_await Sleep(world_, 2s + a_while());
  fleet_.network.slow_hosts[host] -= delay;
  co_return {};
}

// From the cluster, and from some of the clients.
Task<> Faults::isolate() {
  const int host = any().host;
  Cuts cuts;
  for (const int other : all_hosts()) {
    if (other < kFirstClientHost || world_.percent(30))
      cuts.insert(cuts.end(), {{host, other}, {other, host}});
  }
  return cut(std::move(cuts));
}

Task<> Faults::split() {
  std::array<std::vector<int>, 2> sides;
  for (const int host : all_hosts()) sides[world_.below(2)].push_back(host);
  Cuts cuts;
  for (const int left : sides[0]) {
    for (const int right : sides[1]) cuts.insert(cuts.end(), {{left, right}, {right, left}});
  }
  return cut(std::move(cuts));
}

// A node is cut off with some of its sponsors, or from them.
Task<> Faults::part_sponsors() {
  const Machine& ward = any();
  std::set<int> side{ward.host};
  for (const Member& member : fleet_.map().members) {
    if (member.address != ward.address()) continue;
    for (const Member& other : fleet_.map().members) {
      if (member.sponsors.include(other.incarnation) && world_.percent(75))
        side.insert(std::stoi(other.address));
    }
  }
  const bool together = world_.percent(50);
  Cuts cuts;
  for (const int inside : side) {
    if (!together && inside != ward.host) cuts.emplace_back(ward.host, inside);
    for (const int other : all_hosts()) {
      if (together && !side.contains(other) && (other < kFirstClientHost || world_.percent(30)))
        cuts.insert(cuts.end(), {{inside, other}, {other, inside}});
    }
  }
  return cut(std::move(cuts), world_.up_to(2 * control::kSponsoredFenceWait));
}

Task<> Faults::cut_one_way() {
  const int host = any().host;
  const bool outward = world_.percent(50);
  Cuts cuts;
  for (const int other : all_hosts()) {
    if (other != kEtcdHost && world_.percent(60))
      cuts.emplace_back(outward ? host : other, outward ? other : host);
  }
  return cut(std::move(cuts));
}

Task<> Faults::cut_from_etcd() { return cut({{any().host, kEtcdHost}}); }

Task<> Faults::stop_etcd() {
  world_.trace("etcd stops");
  ++fleet_.etcd_outages;
  co_await Sleep(world_, a_while());
  --fleet_.etcd_outages;
  fleet_.etcd.refresh_leases();
  world_.trace("etcd starts");
  co_return {};
}

// Often in the middle of an edit, and at times together with a machine.
Task<> Faults::empty_etcd() {
  const Action strike = [&fleet = fleet_] {
    fleet.world.trace("etcd loses its data");
    fleet.etcd.wipe();
  };
  if (world_.percent(40)) {
    fleet_.at_next_edit.push_back(strike);
    co_return {};
  }
  strike();
  // A repair whose end no node has heard of is lost with etcd, so it has not ended.
  const auto has_heard = [&](const Machine& machine) {
    return machine.process->engine().replica.epoch() == fleet_.map().epoch;
  };
  if (fleet_.setting.copies > 1 && fleet_.whole() &&
      std::ranges::all_of(fleet_.machines, has_heard) && world_.percent(30))
    co_await wipe();
  co_return {};
}

// A restart makes for handovers. The edit that ends one is stored, and no node hears of it.
Task<> Faults::stop_etcd_in_a_handover() {
  const auto armed = std::make_shared<bool>(true);
  strike_after_a_handover(armed, false);
  co_await stop_cleanly();
  co_await Sleep(world_, 5s);
  *armed = false;
  co_return {};
}

void Faults::strike_after_a_handover(const std::shared_ptr<bool>& armed, bool under_way) {
  fleet_.at_next_edit.emplace_back([this, armed, under_way] {
    if (!*armed) return;
    const bool goes_on = control::is_handing_over(fleet_.map());
    if (goes_on || !under_way) return strike_after_a_handover(armed, goes_on);
    Cuts cuts;
    for (const Machine& machine : fleet_.machines) cuts.emplace_back(machine.host, kEtcdHost);
    running_.spawn(cut(std::move(cuts), 2s + world_.up_to(2s)));
  });
}

// For every node or for most, so that none, some or all of them have heard of the edit.
Task<> Faults::stop_etcd_at_an_edit() {
  Cuts cuts;
  const size_t share = world_.percent(60) ? 100 : 70;
  for (const Machine& machine : fleet_.machines) {
    if (world_.percent(share)) cuts.emplace_back(machine.host, kEtcdHost);
  }
  const auto armed = std::make_shared<bool>(true);
  const Duration delay = world_.percent(40) ? 0s : world_.up_to(4 * fleet_.setting.latency);
  const Action strike = [this, armed, cuts] {
    if (*armed) running_.spawn(cut(cuts));
  };
  fleet_.at_next_edit.emplace_back(
      [this, delay, strike] { delay == 0s ? strike() : world_.after(delay, strike); });
  co_await Sleep(world_, 3s);
  *armed = false;
  co_return {};
}

Task<> Faults::revoke_leases() {
  world_.trace("etcd revokes every lease");
  fleet_.etcd.revoke_leases();
  co_return {};
}

Task<> Faults::break_links() {
  for (size_t left = 1 + world_.below(30); left > 0; --left) {
    if (const Machine& machine = any(); machine.awake()) machine.process->break_links();
    co_await Sleep(world_, world_.up_to(150ms));
  }
  co_return {};
}

Task<> Faults::stall_messages() {
  const auto share = world_.one_of<size_t>({10, 50, 200});
  fleet_.network.stalls_permille += share;
  co_await Sleep(world_, a_while());
  fleet_.network.stalls_permille -= share;
  co_return {};
}

// A frame on one link between two nodes is passed by later ones on the others. A write that lags
// also has its handover called off.
Task<> Faults::lag_lanes() {
  const auto lag_all = [this](Duration most) {
    for (const Machine& machine : fleet_.machines) {
      if (machine.process) machine.process->lag_lanes(most);
    }
  };
  const auto most = world_.one_of<Duration>({100ms, 900ms, 1500ms});
  world_.trace("links lag by up to {:.3f}", World::seconds(most));
  for (const Time end = world_.now() + 1s + a_while(); world_.now() < end;) {
    lag_all(most);
    co_await Sleep(world_, world_.up_to(600ms));
  }
  lag_all(0s);
  co_return {};
}

Task<> Faults::move_behind_backlogs() {
  running_.spawn(world_.percent(25) ? join() : drain());
  return lag_lanes();
}

Task<> Faults::step_clock() {
  const Duration size = world_.up_to(world_.one_of<Duration>({150ms, 150ms, 3s}));
  const Duration step = world_.percent(50) ? size : -size;
  fleet_.step_clock(any(), step);
  co_return {};
}

Task<> Faults::join() {
  if (fleet_.machines.size() < kMaxMachines && !fleet_.setting.lone) fleet_.add_machine();
  co_return {};
}

Task<> Faults::drain() {
  const Machine& machine = any();
  fleet_.order("drain", machine);
  co_await Sleep(world_, a_while());
  fleet_.order("undrain", machine);
  co_return {};
}

}  // namespace leasehold::sim
