// One run of a node: the production store, engine, sessions and controller, driven as
// src/node/worker.cc drives them. Each call into them is one indivisible step.
#pragma once

#include <list>

#include "cluster/session.h"
#include "control/controller.h"
#include "control/fake/fake_etcd.h"
#include "crossing_oracle.h"
#include "network.h"
#include "queue/service.h"

namespace leasehold::sim {

class Fleet;
struct Machine;

class Process final : public control::Peers {
 public:
  Process(Fleet& fleet, Machine& machine);
  ~Process() override;

  // Gives the dialer's side of a new connection.
  Socket accept(const std::shared_ptr<Life>& dialer, wire::Role role);
  void call(const Member& member, std::string json, control::Callback<std::string> done) override;
  void tie(const Member& member,
           control::Callback<std::shared_ptr<control::Lifeline>> done) override;
  void run_timers();
  void break_links();
  // Each of the node's lanes gets a new backlog, of up to so long.
  void lag_lanes(Duration most);

  const std::shared_ptr<Life>& life() const { return life_; }
  const Member& self() const { return engine_->replica.self(); }
  cluster::Engine& engine() const { return *engine_; }
  control::Controller* controller() const { return controller_.get(); }

 private:
  class Accepted;
  class Worker;

  control::FakeLink::Wiring wiring();
  void tick();
  void tick_early(Duration time);

  Fleet& fleet_;
  Machine& machine_;
  std::shared_ptr<Life> life_;
  CrossingOracle crossings_;
  queue::Service queues_;
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<cluster::Engine> engine_;
  std::vector<std::unique_ptr<Worker>> workers_;  // The last runs the timers.
  std::list<std::shared_ptr<Accepted>> accepted_;
  control::FakeLink etcd_;
  std::unique_ptr<control::Controller> controller_;
  uint64_t early_ticks_ = 0;  // Only the last that was asked for comes.
  Duration overslept_{0};     // Before the timers that are due.
};

}  // namespace leasehold::sim
