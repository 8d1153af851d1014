// The relay's writers and readers, which other workloads also run as background load. Every
// acknowledged object is handed to one reader, and read before the run ends. Where clients have
// hosts, that reader is on another. A closed loop passes over readers that are behind, and waits
// while all are.
#pragma once

#include "bench/courier.h"
#include "bench/inbox.h"
#include "bench/stage.h"

namespace leasehold::bench {

// What a wait ended with.
struct CallNote {
  Time began{};
  Time done{};
  uint64_t bytes = 0;
};

// Records waits under one name, and with the setting `timeline` also by the second they began in.
// To tell why the slowest were slow, it notes their calls' bytes, and how long they were `queued`
// before the call began, and `in_call`.
class Waits {
 public:
  Waits(const Settings& settings, const std::string& name, Tally& tally);
  void add(Window window, Time due, const CallNote& call, uint64_t count);

 private:
  Histogram& all_;
  Histogram& bytes_;
  Histogram& queued_;
  Histogram& in_call_;
  std::vector<Histogram>* timeline_;
};

// Puts at the setting `rate` in a Poisson stream of calls, or as fast as it can at rate 0. A put's
// wait runs from when its call was due, and one that is never accepted counts with its wait so far.
class PacedWriter {
 public:
  PacedWriter(const Settings& settings, const Objects& objects, ObjectId first, Tally& tally);

  // Makes the next call. False once the window has ended.
  bool put_next(Window window, OnStored stored);
  void begin_at(Time start) { due_ = start; }

 private:
  const Objects& objects_;
  Session session_;
  ObjectId next_;
  uint64_t batch_;
  double single_share_;
  double calls_per_second_;
  uint64_t most_reads_;
  bool counted_reads_;
  Duration room_wait_;
  Time due_{};
  uint64_t& puts_;
  uint64_t& bytes_;
  uint64_t& unsent_;
  Waits waits_;
};

class RelayLoad {
 public:
  // `settings` are the stage's, or a variation of them.
  RelayLoad(Settings settings, const Objects& objects);

  // The load must outlive the crew's run.
  void join(Crew& crew) const;
  // Ends the measured window now, from any process.
  void stop() const { control_->stop = boot_time(); }

 private:
  struct Control {
    std::atomic<Time> stop = kNever;
    std::atomic<size_t> writers_done;
    std::atomic<bool> courier_done;
  };
  class Reader;

  Window window(Time start) const;
  Time next_tick(Time after) const { return (after / tick_ + 1) * tick_; }
  // When the object's first or second read is due. They come in either order.
  Time due(ObjectId id, uint64_t pass, Time stored) const;
  void hand_over(const Stored& stored, Inbox& inbox) const;
  bool keeps_up(const Inbox& inbox) const;
  // The readers that a writer with these settings may hand its objects to.
  std::vector<Inbox*> readers_for(const Settings& writer) const;
  // The first of them from `turn` on that keeps up, if any does.
  Inbox* choose(std::span<Inbox* const> readers, uint64_t turn) const;
  void write(Worker& worker) const;
  void carry(Worker& worker) const;
  void read(Worker& worker) const;

  Settings settings_;
  const Objects& objects_;
  size_t writers_;
  size_t readers_;
  bool closed_loop_;
  Duration warmup_;
  Duration duration_;
  uint64_t most_reads_;
  Duration max_delay_;
  Duration tick_;
  ObjectId first_;
  Shared<Control> control_;
  Shared<Inbox> inboxes_;
  std::optional<Outbox> outbox_;  // With the setting `couriers`.
};

}  // namespace leasehold::bench
