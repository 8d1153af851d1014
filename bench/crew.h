// Client processes that start together. None outlives the benchmark, and if one fails, all stop.
// The parent opens no client and so has no threads, which makes forking it safe.
#pragma once

#include <pthread.h>

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "bench/tally.h"

namespace leasehold::bench {

Mapping map_shared(size_t size);

// Objects that stay shared with processes forked later.
template <typename T>
class Shared {
 public:
  explicit Shared(size_t count = 1) : memory_(map_shared(count * sizeof(T))) {
    std::uninitialized_value_construct_n(operator->(), count);
  }
  T* operator->() const { return reinterpret_cast<T*>(memory_.get()); }
  T& operator[](size_t index) const { return operator->()[index]; }

 private:
  Mapping memory_;
};

class Barrier {
 public:
  explicit Barrier(size_t processes);
  // True in exactly one of the processes.
  bool wait() const;

 private:
  Shared<pthread_barrier_t> barrier_;
};

// While one exists, this process counts as having nothing to do.
class Idle {
 public:
  Idle() : began_(boot_time()) {}
  Idle(const Idle&) = delete;
  Idle& operator=(const Idle&) = delete;
  ~Idle() { total() += boot_time() - began_; }
  static Duration& total();

 private:
  Time began_;
};

// Sleeps, except for the last `spin`. Returns the time.
Time wait_until(Time time, Duration spin = {});

struct Worker {
  size_t index = 0;  // Among those of its role.
  std::string role;  // If it sets this, its time is also counted under that name.
  Tally tally;
  // Waits until every worker has called it, and gives all of them the same starting time.
  std::function<Time()> start;
};

class Crew {
 public:
  using Job = std::function<void(Worker&)>;

  void add(size_t processes, const Job& job);
  size_t size() const { return roles_.size(); }
  // Returns the sum of the workers' tallies. They start no sooner than `not_before`.
  Tally run(Time not_before = {}) const;

 private:
  std::vector<std::pair<size_t, Job>> roles_;
};

// Runs one job in a process of its own.
Tally run_alone(const Crew::Job& job);

}  // namespace leasehold::bench
