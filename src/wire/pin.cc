#include "wire/pin.h"

#include <sched.h>
#include <unistd.h>

namespace leasehold::wire {

bool Pin::set(int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  if (sched_setaffinity(0, sizeof only, &only) != 0) return false;
  core_ = core;
  thread_ = gettid();
  return true;
}

void Pin::lift() {
  cpu_set_t others{};
  if (thread_ == 0 || sched_getaffinity(0, sizeof others, &others) != 0) return;
  CPU_CLR(core_.load(), &others);
  if (sched_setaffinity(thread_, sizeof others, &others) == 0) lifted_ = true;
}

}  // namespace leasehold::wire
