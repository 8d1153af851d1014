#include "client/pace.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/units.h"
#include "wire/stations.h"

namespace leasehold::client {
namespace {

constexpr Duration kShortCall = 40us;  // Of CPU time, with whatever the thread does between calls.
constexpr uint64_t kBulk = 4 * kMiB;
constexpr int kBulkCalls = 8;
constexpr int64_t kFewSleeps = Pace::kCalls / 4;
constexpr int kWorthwhileStreak = 16;
constexpr int kMostPatience = 1024;

}  // namespace

Usage thread_usage() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  timespec cpu{};  // The times in `usage` move only at the kernel's tick.
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu);
  return {cpu.tv_sec * 1s + cpu.tv_nsec * 1ns, usage.ru_nvcsw};
}

bool cores_to_spare() {
  std::string load;
  size_t running = 0;
  return std::ifstream("/proc/loadavg") >> load >> load >> load >> running &&
         2 * running <= wire::usable_cores().size();
}

void Pace::expect(uint64_t bytes) {
  if (bytes >= kBulk) bulk_calls_ = spare_() ? kBulkCalls : 0;
}

// Sleeping on a poller shows that it lacks a core. Polling is then tried ever more rarely.
void Pace::note_call() {
  bulk_calls_ = std::max(bulk_calls_ - 1, 0);
  remote_calls_ = std::max(remote_calls_ - 1, 0);
  if (++calls_ < kCalls) return;
  calls_ = 0;
  const Usage before = std::exchange(last_, usage_());
  const int64_t in_calls = std::exchange(sleeps_in_calls_, 0);
  const int64_t sleeps = last_.sleeps - before.sleeps - (polling_ ? 0 : in_calls);
  if (sleeps < kFewSleeps && (last_.cpu - before.cpu < kCalls * kShortCall || spare_())) {
    streak_ = std::min(streak_ + 1, patience_ + kWorthwhileStreak);
    polling_ = streak_ >= patience_;
    stumbled_ = false;
    return;
  }
  if (polling_ && !std::exchange(stumbled_, true)) return;
  const bool paid = std::exchange(streak_, 0) == patience_ + kWorthwhileStreak;
  if (std::exchange(polling_, false)) patience_ = paid ? 1 : std::min(4 * patience_, kMostPatience);
}

}  // namespace leasehold::client
