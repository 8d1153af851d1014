// The machines, their network and their etcd. It follows the map in etcd as an onlooker, and holds
// each edit to the map's rules and to the fault budget.
#pragma once

#include "grants.h"
#include "member_counts.h"
#include "process.h"
#include "setting.h"

namespace leasehold::sim {

inline constexpr int kEtcdHost = 100;
inline constexpr int kFirstClientHost = 200;

struct MachineClock final : Clock {
  explicit MachineClock(World& world)
      : world(world),
        origin(1h + world.up_to(1h)),
        permille(1000 - kDriftPermille +
                 static_cast<int64_t>(world.below(2 * kDriftPermille + 1))) {}
  Time now() const override { return origin + world.now() / 1000 * permille; }
  // The store takes them out, where a real node's clock would have.
  Duration lead() const override { return steps_back; }

  World& world;
  Time origin;
  int64_t permille;
  Duration steps_back{0};  // That the present process has seen.
};

struct Machine {
  int host;
  MachineClock clock;
  std::shared_ptr<Segment> segment;
  std::shared_ptr<LeaseOracle> leases;
  std::unique_ptr<Process> process;
  bool refuses = true;  // Connections, while it has no process. Otherwise it is switched off.

  std::string address() const { return fmt::format("{}:1", host); }
  bool awake() const { return process && process->life()->paused_until <= clock.world.now(); }
};

class Fleet {
 public:
  Fleet(World& world, const Setting& setting);

  Machine& add_machine();
  void start(Machine& machine);
  void kill(Machine& machine);
  void wipe(Machine& machine);
  void step_clock(Machine& machine, Duration step);
  void order(std::string_view op, const Machine& about);

  Process* process_at(const std::string& address) {
    return machines[std::stoul(address)].process.get();
  }
  // Several of `machines` may stand for the nodes of one host.
  size_t host_of(const Machine& machine) const { return machine.host / setting.nodes_per_host; }
  std::string host_name(const Machine& machine) const { return std::to_string(host_of(machine)); }
  const PartitionMap& map() const { return map_; }
  // The incarnations in a partition's chain, in any term that it has had.
  const std::vector<uint64_t>& chain_in(PartitionId id, Term term) const {
    return chains_.at({id, term});
  }
  bool whole() const;
  // Whether any segment, lost ones too, has forgotten a write of that partition's shard.
  bool has_turned_a_log_over(PartitionId id) const;
  // Whether that is a single partition whose node was down at any time between those.
  bool lacked_its_only_copy(PartitionId id, Time from, Time to) const;
  // Ends the drains, since an order to do so may have been lost, and opens what has lost a layer.
  void operate();
  // Half of the clusters go back to their older copies, and half erase them.
  void recover();
  void forget_lost_partner();

  // For Process.
  void at_etcd(Duration delay, Action task);
  std::optional<Duration> travel_to_etcd(int host);
  void overhear(const Machine& machine, std::string_view requests, std::string_view replies);

  Call& begin_call(std::string_view key, Call::Kind kind);

  World& world;
  const Setting& setting;
  Network network;
  History history;
  Grants grants{world, history};
  control::FakeEtcd etcd{world};
  int etcd_outages = 0;
  std::vector<Action> at_next_edit;  // They run before any node hears of it.
  std::deque<Machine> machines;

 private:
  void new_segment(Machine& machine);
  void write_off(const Machine& machine);
  void count_losses();
  bool lost_too_many() const;
  void follow_map();
  void note_loss(const std::function<bool(PartitionId)>& lost);
  void note_single_losses(const PartitionMap& next);
  void note_reversions(const PartitionMap& next);
  std::set<Version> survivors_of(std::string_view key, const PartitionMap& map) const;
  bool goes_back() const { return (map_.cluster & 2) != 0; }
  void expire_leases();

  PartitionMap map_;
  MemberCounts member_counts_;
  std::map<std::pair<PartitionId, Term>, std::vector<uint64_t>> chains_;
  std::map<NodeId, size_t> wiped_;     // On which host.
  std::map<NodeId, Time> down_since_;  // With all forward steps of clocks until then.
  std::map<Time, std::set<PartitionId>> singles_away_{{Time::min(), {}}};  // From each edit on.
  std::set<NodeId> lost_since_whole_;
  std::set<uint32_t> turned_over_before_a_wipe_;  // Shards.
  bool enough_hosts_ = false;  // The cluster has had `copies` of them since it was whole.
  bool recover_was_ordered_ = false;
  bool lost_during_repair_ = false;
  bool within_budget_ = true;  // No partition may be counted lost.
  bool keys_are_safe_ = true;  // No key may be lost.
};

}  // namespace leasehold::sim
