// The relay's writers, putting to a queue, and takers in place of its readers.
#pragma once

#include "bench/relay_load.h"

namespace leasehold::bench {

class QueueLoad {
 public:
  QueueLoad(const Settings& settings, const Objects& objects);

  // Runs it. On one machine, an item that was put and is neither done nor still queued is lost.
  Tally measure(const Stage& stage) const;

 private:
  struct Control {
    std::atomic<size_t> writers_done;
    std::atomic<Duration> lag;  // Of the oldest item in the last take.
  };

  Window window(Time start) const;
  void write(Worker& worker) const;
  void take(Worker& worker) const;

  Settings settings_;
  const Objects& objects_;
  size_t writers_;
  ObjectId first_;
  Shared<Control> control_;
};

}  // namespace leasehold::bench
