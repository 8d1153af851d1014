// Draws faults. Each undoes itself after a while, and any may overlap with others.
#pragma once

#include "fleet.h"
#include "task.h"

namespace leasehold::sim {

class Faults {
 public:
  explicit Faults(Fleet& fleet);

  // Ends once the last fault has been undone.
  // Call on a strand. It returns once the last fault is over.
  void run(Duration duration);

 private:
  Task<> strike(Duration duration);

  using Fault = Task<> (Faults::*)();
  using Cuts = std::vector<std::pair<int, int>>;

  Machine& any() { return fleet_.machines[world_.below(fleet_.machines.size())]; }
  Duration a_while() { return world_.up_to(world_.one_of<Duration>({300ms, 3s, 4s, 8s})); }
  std::vector<int> all_hosts() const;
  Task<> cut(Cuts cuts, Duration time);
  Task<> cut(Cuts cuts) { return cut(std::move(cuts), a_while()); }
  Task<> stop(Machine& machine);
  Task<> restart_later(Machine& machine);
  // Wipes the node and, as a rule, the others of its host. Those come back in their own time.
  void lose(Machine& machine);

  Task<> crash();
  Task<> crash_all();
  Task<> crash_then_wipe();
  Task<> lose_survivors();
  Task<> lose_again();
  Task<> stop_etcd_in_a_handover();
  void strike_after_a_handover(const std::shared_ptr<bool>& armed, bool under_way);
  Task<> stop_cleanly();
  Task<> stop_in_turn();
  Task<> wipe();
  Task<> forget();
  Task<> pause();
  Task<> stall();
  Task<> slow_down();
  Task<> isolate();
  Task<> split();
  Task<> part_sponsors();
  Task<> cut_one_way();
  Task<> cut_from_etcd();
  Task<> stop_etcd();
  Task<> stop_etcd_at_an_edit();
  Task<> empty_etcd();
  Task<> damage_slots();
  Task<> revoke_leases();
  Task<> break_links();
  Task<> stall_messages();
  Task<> lag_lanes();
  Task<> move_behind_backlogs();
  Task<> step_clock();
  Task<> join();
  Task<> drain();

  Fleet& fleet_;
  World& world_;
  std::vector<Fault> menu_;
  Tasks running_;
};

}  // namespace leasehold::sim
