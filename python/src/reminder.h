// A thread that runs a chore with the GIL, if the thread that should do it has not done it soon.
#pragma once

#include <atomic>
#include <optional>

#include "base/forks.h"
#include "rpc/thread.h"

namespace leasehold::python {

// It is never destroyed, and its thread ends with the process, as a daemon thread does.
class Reminder {
 public:
  // It lets go of the GIL meanwhile. Null if no thread can be started now.
  static Reminder* start(void (*chore)());

  bool inherited() const { return forks_ != forks_so_far(); }
  // Has the chore run within a few milliseconds, unless it is dismissed first.
  void set();
  void dismiss() { due_ = false; }

 private:
  void run(void (*chore)());

  const uint64_t forks_ = forks_so_far();
  std::atomic<int> started_{0};
  std::atomic<int> ticking_{0};
  std::atomic<bool> due_{false};
  std::optional<rpc::Thread> thread_;
};

}  // namespace leasehold::python
