// Says when a node that has started has caught up, so that the next one may be restarted.
//
// A node that came with no data may stand for one whose data is gone, and the next may lose its
// data too. So it waits for every repair in the cluster, however often it restarts meanwhile. That
// includes one that is put off, unless its address shows whom it stands for. Any other waits only
// for its own copies. A repair is not over because its source has gone down. But neither kind needs
// a node that has been down since the whole cluster was, so that can start one node at a time. The
// source then waits for that repair instead.
// Both wait for copies that share a machine or a rack to move apart, and to head some chains, or a
// rolling restart would pile those on a few nodes.
#pragma once

#include <set>

#include "control/context.h"

namespace leasehold::control {

// How many partitions that member has to wait for. An `heir` came in the place of a known member.
size_t partitions_to_wait_for(const PartitionMap& map, uint16_t member, bool untried,
                              bool heir = false);

class Readiness {
 public:
  explicit Readiness(Context& context) : context_(context) {}

  // Call every kTick. A node that clients cannot reach does not `want_heads`.
  void update(bool want_heads);
  // Once true, it stays so.
  bool caught_up() const { return caught_up_; }

 private:
  void note_predecessor();
  void ping_unheard();
  bool awaits_a_source(uint16_t self) const;

  Context& context_;
  Pacer pinging_;
  std::set<uint64_t> heard_;  // Incarnations.
  uint32_t judged_ = 0;       // The epoch that `waiting_for_` is of.
  size_t waiting_for_ = 0;
  bool untried_ = false;  // When it came up.
  bool heir_ = false;     // Its address was that of another member, which had copies.
  bool awaits_heads_ = false;
  bool awaits_source_ = false;
  bool all_running_ = false;
  bool caught_up_ = false;
  Time next_note_{0};
};

}  // namespace leasehold::control
