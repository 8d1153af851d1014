// A process with a real Client, and the threads that call it.
#pragma once

#include "leasehold/client.h"
#include "rpc/executor.h"
#include "strand.h"

namespace leasehold::sim {

using rpc::sleep;

class Program {
 public:
  // A calm one is never paused or interrupted, and its clock never jumps.
  Program(Fleet& fleet, int host, Wiretap& wiretap, Duration timeout, bool calm);
  ~Program();

  // Runs `work` on a thread of its own or, in some programs, as a task on their one executor.
  void spawn(Action work);
  // Spawns `step` after each pause, for as long as `going` holds.
  void repeat(const bool& going, Duration longest_pause, const Action& step);
  bool idle() const { return running_ == 0; }
  void stop_refusing_maps() { host_.stale_percent = 0; }
  void pause_for(Duration time) { host_.life->paused_until = world_.now() + time; }
  // Spawns the end of the client. Call when it is idle.
  void close();

  // For the plot of a run, whose own thread this does not wait for.
  void start_plot(Action plot) { Strand::start(host_, std::move(plot)); }

  // What a call that failed has said. A sound one may fail in only a few ways.
  Call::Answer answer_for(const Error& error) const;

  // The queue that a load works on.
  Queue queue(QueueOptions options) const {
    options.copies = copies_of_items;
    return *client().queue("q", options);
  }
  // Gives its host the name of that machine. Call this before the client is used.
  void place_beside(const Machine& machine) { host_.name = host_.fleet.host_name(machine); }

  const Client& client() const { return inside_->client; }
  int host() const { return host_.life->host; }

 private:
  struct Inside {
    Client client;
    rpc::Executor executor;
  };

  void start_thread(Action work);
  void start_task(Action work);

  World& world_;
  Host host_;
  bool uses_tasks_;
  size_t pause_permille_;
  size_t interrupt_permille_;
  int clock_steps_left_;
  std::unique_ptr<Inside> inside_;
  size_t running_ = 0;
};

// Call these on a strand, once nothing more is spawned. Every call must end, and so must a client.
void await_idle(World& world, std::span<Program* const> programs);
void close_all(World& world, std::span<Program* const> programs);

}  // namespace leasehold::sim
