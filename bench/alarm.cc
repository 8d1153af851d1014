#include "bench/alarm.h"

#include <algorithm>

#include "bench/crew.h"

namespace leasehold::bench {

void Alarm::sleep() {
  const Duration left = time_.load() - boot_time();
  const Duration end =
      std::chrono::steady_clock::now().time_since_epoch() + std::max(left, Duration{});
  const timespec limit{.tv_sec = end / 1s, .tv_nsec = (end % 1s).count()};
  const Idle idle;
  sem_clockwait(&bell_, CLOCK_MONOTONIC, &limit);
  time_ = Time{};
}

void Alarm::ring() {
  if (time_.exchange(Time{}) != Time{}) sem_post(&bell_);
}

}  // namespace leasehold::bench
