// The relay's writers and readers, which other workloads also run as background load. Every
// acknowledged object is handed to one reader, and read before the run ends.
#pragma once

#include "bench/stage.h"

namespace leasehold::bench {

// Records waits under one name, and with the setting `timeline` also by the second they began in.
class Waits {
 public:
  Waits(const Settings& settings, const std::string& name, Tally& tally);
  void add(Window window, Time due, Time done, uint64_t count);

 private:
  Histogram& all_;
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
  };
  struct Inbox;
  class Reader;

  Window window(Time start) const;
  Time next_tick(Time after) const { return (after / tick_ + 1) * tick_; }
  // When the object's first or second read is due. They come in either order.
  Time due(ObjectId id, uint64_t pass, Time stored) const;
  void hand_over(const Stored& stored, Inbox& inbox) const;
  void write(Worker& worker) const;
  void read(Worker& worker) const;

  Settings settings_;
  const Objects& objects_;
  size_t writers_;
  size_t readers_;
  Duration warmup_;
  Duration duration_;
  uint64_t most_reads_;
  Duration max_delay_;
  Duration tick_;
  ObjectId first_;
  Shared<Control> control_;
  Shared<Inbox> inboxes_;
};

}  // namespace leasehold::bench
