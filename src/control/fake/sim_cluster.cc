#include "control/fake/sim_cluster.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/error.h"
#include "control/fake/confirming.h"
#include "control/fake/fake_lifeline.h"
#include "control/fake/fake_storage.h"
#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"
#include "control/planner/draft.h"
#include "wire/dial.h"

namespace leasehold::control {
namespace {

constexpr Duration kRound = 25ms;
constexpr Duration kPatience = 1s;  // Before a node complains of a peer.

size_t place_of(const Member& member) {
  size_t place = 0;
  for (const char digit : member.address) place = 10 * place + (digit - '0');
  return place;
}

std::vector<Copy> all_copies(const Partition& partition) {
  std::vector<Copy> copies = partition.chain;
  for (const Layer& layer : partition.dormant) {
    copies.insert(copies.end(), layer.begin(), layer.end());
  }
  for (const OldCopy& old : partition.fallback.old_copies) {
    copies.push_back({.member = old.member, .since = old.since});
  }
  return copies;
}

}  // namespace

// One run of a node. Its clock has an origin of its own, and gains or loses up to 2%.
class SimCluster::Process final : public DataPlane, public Peers, public Clock {
 public:
  Process(SimCluster& sim, size_t place)
      : sim_(sim),
        place_(place),
        self_(sim.machines_[place].member),
        origin_(1s * sim.draw(1000)),
        permille_(980 + static_cast<int64_t>(sim.draw(41))),
        link_(sim.etcd_, wiring()),
        controller_(sim.options_, self_, *this, link_, *this, *this, storage()) {}

  Time now() const override { return origin_ + sim_.clock_.now() / 1000 * permille_; }
  void serve_until(Time deadline) override { deadline_ = deadline; }
  void depart() override { departing_ = true; }

  void adopt(std::shared_ptr<const PartitionMap> map) override {
    map_ = std::move(map);
    note_peers();
    work_ = finished_work(*map_, self_.id);
    last_copies_.clear();
    const auto index = map_->find(self_.id);
    if (!index || map_->members[*index].incarnation != self_.incarnation) return;
    const auto is_before_last = [&](const Partition& each) {
      return each.chain.size() > 1 && each.chain.end()[-2].member == *index;
    };
    for (const PartitionId id : map_->partitions.where(is_before_last))
      last_copies_.insert(map_->partitions[id].chain.back().member);
    for (PartitionId id = 0; id < kSample; ++id) {
      Term since = 0;
      for (const Copy& copy : all_copies(map_->partitions[id])) {
        if (copy.member == *index) since = copy.since;
      }
      Held& held = sim_.machines_[place_].segment[id];
      if (since == 0 || held.since < since) held = {since};
      for (const Copy& copy : map_->partitions[id].chain) {
        if (copy.member == *index) held.since = std::max(held.since, copy.since);
      }
    }
  }

  Version last_version(PartitionId id) override {
    if (id >= kSample) return 0;
    const Writes& writes = sim_.machines_[place_].segment[id].writes;
    Version last = std::min<Version>(sim_.rounds_, writes.size() - 1);
    while (last > 0 && !writes[last]) --last;
    return last;
  }

  uint64_t sum_of_versions() override {
    uint64_t sum = 0;
    for (PartitionId id = 0; id < kSample; ++id) sum += last_version(id);
    return sum;
  }

  Report report() override {
    Report report{.objects_of = sim_.machines_[place_].objects_of, .work = work_done_};
    if (!serving()) return report;
    report.kept_bytes = sim_.kept_bytes;
    report.wants_singles = sim_.wants_singles;
    report.lags = lags();
    report.quiet = work_.quiet;
    report.checked = work_.checked;
    for (const PartitionTerm& fill : work_.filled) {
      const std::vector<Copy>& chain = map_->partitions[fill.partition].chain;
      const Copy& joiner = *std::find_if(chain.begin(), chain.end(), is_joining);
      if (send(fill.partition, {&joiner, 1})) report.filled.push_back(fill);
    }
    for (const PartitionTerm& restore : work_.restored) {
      if (!sim_.holds_restores &&
          send(restore.partition, map_->partitions[restore.partition].chain)) {
        report.restored.push_back(restore);
      }
    }
    const Time time = now();
    for (Peer& peer : peers_) {
      if (peer.answered == kNever) peer.answered = time;
      if (time - peer.answered > kPatience) report.unreachable.push_back(peer.id);
    }
    return report;
  }

  void call(const Member& member, std::string json, Callback<std::string> done) override {
    sim_.call_peer(place_, member, std::move(json), std::move(done));
  }

  void tie(const Member& member, Callback<std::shared_ptr<Lifeline>> done) override {
    const size_t to = place_of(member);
    const std::shared_ptr<Lifeline> lifeline = std::make_shared<FakeLifeline>(
        [this, to] {
          return !sim_.cuts_.contains({place_, to}) && !sim_.cuts_.contains({to, place_});
        },
        [this, to, tied = member.incarnation] {
          return !sim_.relayed &&
                 (!sim_.running(to) || sim_.machines_[to].member.incarnation != tied);
        });
    call(member, R"({"op": "ping"})",
         [=, relayed = sim_.relayed](const Result<std::string>& reply) {
           reply.ok() ? done(relayed ? nullptr : lifeline) : done(reply.error());
         });
  }

  void tick(Duration overslept) {
    const Time time = now();
    for (Peer& peer : peers_) {
      const bool keeps_up = sim_.machines_[peer.place].threads == Threads::kKeepUp;
      if (!peer.up || (keeps_up && sim_.connected(place_, peer.place))) peer.answered = time;
    }
    work_done_ += kMiB * sim_.machines_[place_].times_the_work;
    controller_.tick(overslept);
    sim_.schedule_at_node(
        place_, self_.incarnation, kTick,
        [this, due = sim_.clock_.now() + kTick] { tick(sim_.clock_.now() - due); });
  }

  void step_clock_back(Duration step) { origin_ -= step; }
  bool serving() const { return now() < deadline_; }
  bool departing() const { return departing_; }
  const PartitionMap& map() const { return *map_; }
  Controller& controller() { return controller_; }
  bool holding_writes() const { return !work_.quiet.empty(); }

 private:
  struct Peer {
    NodeId id = 0;
    size_t place = 0;
    bool up = false;
    Time answered = kNever;
  };

  Storage storage() {
    Machine& machine = sim_.machines_[place_];
    Storage storage = storage_in(machine.notes);
    storage.is_hung = [&machine] { return machine.threads == Threads::kHung; };
    return storage;
  }

  void note_peers() {
    const std::vector<Peer> before = std::exchange(peers_, {});
    for (const Member& member : map_->members) {
      const size_t index = peers_.size();
      const auto known = index < before.size() && before[index].id == member.id
                             ? before.begin() + static_cast<ptrdiff_t>(index)
                             : std::ranges::find(before, member.id, &Peer::id);
      peers_.push_back({member.id, place_of(member), member.up,
                        known == before.end() ? kNever : known->answered});
    }
  }

  FakeLink::Wiring wiring() {
    return {
        .at_etcd =
            [sim = &sim_](Duration delay, std::function<void()> task) {
              sim->schedule(delay, [sim, task = std::move(task)] {
                if (!sim->etcd_down_) task();
                sim->follow_stored_map();
              });
            },
        .at_node = std::bind_front(&SimCluster::schedule_at_node, &sim_, place_, self_.incarnation),
        .travel_time = std::bind_front(&SimCluster::travel_to_etcd, &sim_, place_),
        .count =
            [traffic = &sim_.machines_[place_].traffic](size_t bytes) {
              ++traffic->etcd_requests;
              traffic->etcd_bytes += bytes;
            }};
  }

  std::vector<Lag> lags() const {
    std::vector<Lag> lags;
    for (const uint16_t index : last_copies_) {
      const size_t last = place_of(map_->members[index]);
      const Duration wait = 2 * sim_.writes_queue * sim_.delay_between(place_, last);
      if (wait > 0s && sim_.connected(place_, last))
        lags.push_back({map_->members[index].id, wait});
    }
    return lags;
  }

  // Gives all that this node holds of a partition to those copies.
  bool send(PartitionId id, std::span<const Copy> copies) {
    return std::all_of(copies.begin(), copies.end(), [&](const Copy& copy) {
      Machine* to = sim_.partner(place_, *map_, id, copy);
      if (to != nullptr && id < kSample) {
        to->segment[id].writes |= sim_.machines_[place_].segment[id].writes;
      }
      return to != nullptr;
    });
  }

  SimCluster& sim_;
  size_t place_;
  Member self_;
  Time origin_;
  int64_t permille_;
  Time deadline_{0};
  bool departing_ = false;
  std::shared_ptr<const PartitionMap> map_ = std::make_shared<PartitionMap>();
  Report work_;
  uint64_t work_done_ = 0;
  std::set<uint16_t> last_copies_;  // Of the chains in which it is the one before.
  std::vector<Peer> peers_;         // One for each member.
  FakeLink link_;
  Controller controller_;
};

SimCluster::SimCluster(size_t nodes, uint8_t copies, uint64_t seed, Duration rejoin_wait,
                       size_t racks)
    : random_(seed),
      options_{
          .copies = copies, .rejoin_wait = rejoin_wait, .wall_clock = [] { return Duration{0}; }},
      machines_(nodes),
      racks_(racks) {
  etcd_.init();
  for (size_t node = 0; node < nodes; ++node) {
    wipe(node);
    start(node);
  }
}

SimCluster::~SimCluster() = default;

void SimCluster::schedule(Duration delay, std::function<void()> task) {
  events_.emplace(clock_.now() + delay, std::move(task));
}

void SimCluster::schedule_at_node(size_t node, uint64_t incarnation, Duration delay,
                                  std::function<void()> task) {
  schedule(delay, [this, node, incarnation, task = std::move(task)] {
    const Machine& machine = machines_[node];
    if (!machine.process || machine.member.incarnation != incarnation) return;
    if (machine.paused_until <= clock_.now()) return task();
    schedule_at_node(node, incarnation, machine.paused_until - clock_.now(), task);
  });
}

std::optional<Duration> SimCluster::travel_to_etcd(size_t node) {
  if (etcd_down_ || machines_[node].etcd_cut) return std::nullopt;
  if (machines_[node].etcd_delay > 0s) return machines_[node].etcd_delay;
  if (static_cast<double>(draw(1000)) >= 1000 * flakiness_) return 1us * (200 + draw(2000));
  if (draw(2) == 0) return std::nullopt;
  return 1ms * draw(3000);
}

void SimCluster::call_peer(size_t from, const Member& member, std::string json,
                           Callback<std::string> done) {
  const size_t to = place_of(member);
  const auto reply = [this, from, incarnation = machines_[from].member.incarnation,
                      done = first_only(std::move(done))](Duration delay,
                                                          const Result<std::string>& result) {
    schedule_at_node(from, incarnation, delay, [done, result] { done(result); });
  };
  count_call(from, to, 1, json.size());
  reply(kPeerTimeout, fail(Errc::kUnavailable, "timed out"));
  if (cuts_.contains({from, to})) return;
  if (!running(to) && !cuts_.contains({to, from}))
    return reply(1us * draw(2000), socket_error(ECONNREFUSED));
  const Duration travel = 1us * draw(2000) + delay_between(from, to);
  schedule(travel, [this, from, to, reply] {
    if (!running(to) && !cuts_.contains({to, from})) reply(0s, fail(Errc::kUnavailable, "reset"));
  });
  schedule_at_node(to, machines_[to].member.incarnation, travel,
                   [this, from, to, reply, wanted = member.incarnation, json = std::move(json)] {
                     if (machines_[to].member.incarnation != wanted && !cuts_.contains({to, from}))
                       return reply(1us * draw(2000), wire::another_is_there());
                     machines_[to].process->controller().handle(json, [&](const auto& result) {
                       if (result.ok()) count_call(from, to, 0, result->size());
                       if (!cuts_.contains({to, from}))
                         reply(1us * draw(2000) + delay_between(from, to), result);
                     });
                   });
}

void SimCluster::count_call(size_t from, size_t to, size_t calls, size_t bytes) {
  for (const auto& [end, other] : {std::pair(from, to), {to, from}}) {
    Traffic& traffic = machines_[end].traffic;
    traffic.calls += calls;
    traffic.call_bytes += bytes;
    traffic.peers.insert(other);
  }
}

bool SimCluster::connected(size_t from, size_t to) const {
  return running(to) && machines_[to].paused_until <= clock_.now() && !cuts_.contains({from, to}) &&
         !cuts_.contains({to, from});
}

SimCluster::Machine* SimCluster::partner(size_t from, const PartitionMap& map, PartitionId id,
                                         const Copy& copy) {
  const Member& member = map.members[copy.member];
  const size_t to = place_of(member);
  Machine& machine = machines_[to];
  const bool ready = member.up && connected(from, to) && serving(to) &&
                     machine.member.incarnation == member.incarnation &&
                     machine.process->map().partitions[id].term == map.partitions[id].term;
  return ready ? &machine : nullptr;
}

void SimCluster::follow_stored_map() {
  std::optional<PartitionMap> stored = etcd_.map_after(stored_);
  if (!stored) return;
  PartitionMap next = *std::move(stored);
  const Result<> lawful = check_step(stored_, next, etcd_.farewells());
  if (!lawful.ok() && violation_.empty()) violation_ = lawful.error().message;
  for (PartitionId id = 0; id < kSample && next.lost_partitions > stored_.lost_partitions; ++id) {
    const Partition& old = stored_.partitions[id];
    if (old.dormant.empty() && (old.chain.empty() || stored_.members[old.chain[0].member].up))
      continue;
    Writes remaining;
    for (const Copy& copy : all_copies(next.partitions[id])) {
      const Held& held = machines_[place_of(next.members[copy.member])].segment[id];
      // With no margin, an old copy only saves a fill. It keeps nothing that the head lacks.
      const Fallback& fallback = next.partitions[id].fallback;
      if (fallback.margin == 0 && fallback.find(copy.member) != nullptr) continue;
      if (held.since >= copy.since) remaining |= held.writes;
    }
    acknowledged_[id] &= remaining;
  }
  stored_ = std::move(next);
  if (on_next_edit_) std::exchange(on_next_edit_, nullptr)();
  if (on_edit_) on_edit_();
}

void SimCluster::write_sample() {
  LH_CHECK(rounds_ < Writes().size());
  std::bitset<kSample> written;
  for (size_t head = 0; head < machines_.size(); ++head) {
    if (!serving(head) || machines_[head].process->map().cluster != stored_.cluster) continue;
    const PartitionMap& map = machines_[head].process->map();
    for (PartitionId id = 0; id < kSample; ++id) {
      const std::vector<Copy>& chain = map.partitions[id].chain;
      if (chain.size() < map.copies || place_of(map.members[chain[0].member]) != head) continue;
      if (map.partitions[id].fallback.announced_in != 0) continue;
      const auto ready = [&](const Copy& copy) { return partner(head, map, id, copy) != nullptr; };
      if (!std::all_of(chain.begin(), chain.end(), ready)) continue;
      for (const Copy& copy : chain) {
        Machine& machine = *partner(head, map, id, copy);
        machine.segment[id].writes.set(rounds_);
        machine.objects_of = map.cluster;
      }
      acknowledged_[id].set(rounds_);
      written.set(id);
    }
  }
  written_ = written;
}

void SimCluster::check_reads() {
  for (size_t node = 0; node < machines_.size() && violation_.empty(); ++node) {
    if (!serving(node) || machines_[node].process->departing()) continue;
    const Machine& machine = machines_[node];
    const PartitionMap& map = machine.process->map();
    if (map.cluster != stored_.cluster) continue;  // It has no clients.
    for (PartitionId id = 0; id < kSample; ++id) {
      const Partition& partition = map.partitions[id];
      const bool answers =
          std::any_of(partition.chain.begin(), partition.chain.end(), [&](const Copy& copy) {
            return map.members[copy.member].id == machine.member.id &&
                   copy.state == CopyState::kInSync;
          });
      if (answers && partition.dormant.empty() &&
          (acknowledged_[id] & ~machine.segment[id].writes).any()) {
        violation_ = fmt::format("node {} at epoch {} of {} lacks writes to partition {}", node,
                                 map.epoch, stored_.epoch, id);
      }
    }
  }
}

void SimCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

std::optional<Duration> SimCluster::run_until(const std::function<bool()>& condition,
                                              Duration limit) {
  const Time began = clock_.now();
  while (clock_.now() - began < limit) {
    const Time round_end = clock_.now() + kRound;
    while (!events_.empty() && events_.begin()->first <= round_end) {
      const auto event = events_.extract(events_.begin());
      clock_.advance(event.key() - clock_.now());
      event.mapped()();
    }
    clock_.advance(round_end - clock_.now());
    if (++rounds_ % (500ms / kRound) == 0 && !etcd_down_) etcd_.expire_leases();
    write_sample();
    check_reads();
    if (condition()) return clock_.now() - began;
  }
  return std::nullopt;
}

void SimCluster::start(size_t node) {
  Machine& machine = machines_[node];
  if (machine.process) return;
  machine.member.incarnation = random_();
  ++machine.member.boots;
  machine.paused_until = {};
  machine.process = std::make_unique<Process>(*this, node);
  schedule_at_node(node, machine.member.incarnation, 1ms * draw(25),
                   [&machine] { machine.process->tick(0s); });
}

void SimCluster::kill(size_t node) { machines_[node].process.reset(); }

void SimCluster::stop_cleanly(size_t node) {
  if (running(node)) machines_[node].process->controller().stop([] {});
  kill(node);
}

void SimCluster::depart(size_t node) {
  if (!connected(node, node)) return;
  machines_[node].process->controller().depart([this, node] {
    schedule_at_node(node, machines_[node].member.incarnation, 0s,
                     [this, node] { stop_cleanly(node); });
  });
}

void SimCluster::wipe(size_t node) {
  kill(node);
  const std::string address = std::to_string(node);
  machines_[node].member = {
      .id = random_(), .address = address, .host = address, .memory = kMemory};
  if (racks_ != 0) machines_[node].member.rack = std::to_string(node % racks_);
  machines_[node].segment.assign(kSample, {});
  machines_[node].notes.clear();
  machines_[node].objects_of = 0;
}

std::function<void()> SimCluster::copy_segment(size_t node) {
  const Machine& machine = machines_[node];
  return [this, node, member = machine.member, segment = machine.segment, notes = machine.notes] {
    kill(node);
    machines_[node].member = member;
    machines_[node].segment = segment;
    machines_[node].notes = notes;
  };
}

void SimCluster::clone(size_t node, size_t to) {
  wipe(to);
  const Machine& original = machines_[node];
  Machine& machine = machines_[to];
  machine.member.id = original.member.id;
  machine.member.boots = original.member.boots;
  machine.segment = original.segment;
  machine.notes = original.notes;
  start(to);
}

void SimCluster::pause(size_t node, Duration duration) {
  machines_[node].paused_until = clock_.now() + duration;
}

void SimCluster::step_clock_back(size_t node, Duration step) {
  if (!connected(node, node)) return;
  machines_[node].process->controller().tick(0s);
  machines_[node].process->step_clock_back(step);
  machines_[node].process->controller().tick(0s);
}

void SimCluster::cut_from_etcd(size_t node, bool cut) { machines_[node].etcd_cut = cut; }

void SimCluster::set_etcd_down(bool down) {
  if (etcd_down_ && !down) etcd_.refresh_leases();
  etcd_down_ = down;
}

void SimCluster::heal() {
  cuts_.clear();
  set_etcd_down(false);
  flakiness_ = 0;
  for (Machine& machine : machines_) machine.etcd_cut = false;
}

void SimCluster::send(size_t via, const std::string& json, Callback<std::string> done) {
  if (connected(via, via)) machines_[via].process->controller().handle(json, std::move(done));
}

void SimCluster::order(size_t via, const std::string& op, size_t about,
                       const Callback<std::string>& done) {
  const nlohmann::json request{{"op", op}, {"node", std::to_string(about)}};
  send_confirming(std::bind_front(&SimCluster::send, this, via), request.dump(), done);
}

void SimCluster::recover_empty(size_t via) {
  send_confirming(std::bind_front(&SimCluster::send, this, via),
                  R"({"op": "recover", "empty": true})", [](const auto&) {});
}

void SimCluster::complain(size_t via, size_t about) {
  const nlohmann::json request{{"op", "unreached"},
                               {"process", machines_[about].member.incarnation}};
  machines_[via].process->controller().handle(request.dump(), [](const auto&) {});
}

bool SimCluster::running(size_t node) const { return machines_[node].process != nullptr; }

bool SimCluster::serving(size_t node) const {
  return running(node) && machines_[node].process->serving();
}

size_t SimCluster::heads(size_t node) const {
  const auto index = stored_.find(machines_[node].member.id);
  return std::ranges::count_if(stored_.partitions, [&](const Partition& each) {
    return !each.chain.empty() && each.chain[0].member == index;
  });
}

bool SimCluster::listed_up(size_t node) const {
  const auto index = stored_.find(machines_[node].member.id);
  return index && stored_.members[*index].up;
}

Status SimCluster::status(size_t node) const {
  return machines_[node].process->controller().status();
}

std::optional<size_t> SimCluster::editor() const {
  for (size_t node = 0; node < machines_.size(); ++node) {
    if (running(node) && status(node).editor) return node;
  }
  return std::nullopt;
}

bool SimCluster::holding_writes() const {
  return std::any_of(machines_.begin(), machines_.end(), [](const Machine& machine) {
    return machine.process && machine.process->holding_writes();
  });
}

bool SimCluster::healthy() const {
  for (size_t node = 0; node < machines_.size(); ++node) {
    if (running(node) != listed_up(node) || running(node) != serving(node)) return false;
  }
  return writable() && is_whole(stored_);
}

}  // namespace leasehold::control
