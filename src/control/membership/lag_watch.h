// Finds a peer that is far slower than the rest. Writes that wait for the next copy show that
// something is slow, but not what. So this node times a large ping to a few witnesses, and then to
// that peer. It names the peer to the editor once all of these have held for most of a second:
//
//   The witnesses' own writes wait far less     Otherwise the whole cluster is busy.
//   They answer far sooner than the peer        Otherwise this node is the slow one.
//   The peer does little more than they do      Otherwise it only has hotter keys.
//   It heads no merge                           Otherwise it is only catching up.
//
// Nothing is sent while no write waits, and one ping is under way at a time. No promise rests on
// this. See planner/slow_members.cc and journal/cluster/far-slower-than-the-rest.md.
#pragma once

#include <map>

#include "control/membership/debt.h"
#include "control/membership/pings.h"

namespace leasehold::control {

class LagWatch {
 public:
  explicit LagWatch(Context& context) : context_(context) {}

  // Call every kTick, with the data plane's last report.
  void tick(const Report& report);
  Load answer(const Comparison& asked);
  const Lag& laggard() const { return laggard_; }  // Its peer is 0 if there is none.

 private:
  struct Timing {
    Duration took{0};
    Load load;
  };
  struct Round {
    Member peer;
    Duration lag{0};
    Time began{0};
    std::vector<Member> due;  // The witnesses that have yet to be asked.
    std::vector<Timing> witnesses;
  };
  using Timed = std::function<void(std::optional<Timing>)>;

  void take(const Report& report, Duration elapsed);
  Lag worst() const;
  void begin_round(const Lag& lag);
  void ask_next();
  void time_ping(const Member& member, Timed done);
  bool witnesses_are_calm() const;
  bool stands_out(const Timing& peer) const;
  void end_round(bool stands_out, Duration pause);

  Context& context_;
  Time last_tick_{0};
  std::map<NodeId, Duration> lags_;  // Means that fade, as is the next.
  double work_rate_ = 0;
  uint64_t work_ = 0;
  std::vector<NodeId> unreachable_;
  Lag told_;  // By a peer whose writes wait for this node, and which may itself be at fault.
  Time told_until_{0};
  Pacer asking_;
  Round round_;
  Debt debt_;  // Of the round's peer.
  Duration rest_{0};
  Lag laggard_;
};

}  // namespace leasehold::control
