// Lets one process sleep until a time, and others wake it if they have work for it before then.
// It must be in shared memory.
#pragma once

#include <semaphore.h>

#include <atomic>

#include "base/clock.h"

namespace leasehold::bench {

class Alarm {
 public:
  Alarm() { sem_init(&bell_, 1, 0); }
  // After set(), look for work once more, since a process that has just left some may not ring.
  void set(Time time) { time_ = time; }
  void sleep();
  Time time() const { return time_; }  // Zero once it has woken.
  void ring();

 private:
  std::atomic<Time> time_{};
  sem_t bell_{};
};

}  // namespace leasehold::bench
