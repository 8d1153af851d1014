// Keeps a thread on one core, until another thread lifts that because the core is denied to it.
#pragma once

#include <sys/types.h>

#include <atomic>

namespace leasehold::wire {

class Pin {
 public:
  // The pinned thread calls these. set() is false if the kernel refuses.
  bool set(int core);
  void restore() {
    if (lifted_ && lifted_.exchange(false)) set(core_);
  }

  // Moves it to the caller's other cores, if there are any.
  void lift();

 private:
  std::atomic<int> core_{0};
  std::atomic<pid_t> thread_{0};
  std::atomic<bool> lifted_{false};
};

}  // namespace leasehold::wire
