#include "cli/signals.h"

#include <poll.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "base/clock.h"
#include "cli/failure.h"

namespace leasehold::cli {
namespace {

std::atomic<bool> stop{false};

}  // namespace

void catch_stop_signals() {
  struct sigaction action {};
  action.sa_handler = [](int) { stop = true; };
  action.sa_flags = SA_RESETHAND;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

bool stop_requested() { return stop; }

void quit_if_stop_requested() {
  if (stop) quit(Exit::kInterrupted, "interrupted");
}

bool pause_unless_stopped(Duration duration) {
  constexpr Duration kSlice = 100ms;  // Bounds the delay if the signal comes just before poll().
  const Time end = boot_time() + duration;
  for (Duration left = duration; !stop && left > 0s; left = end - boot_time()) {
    poll(nullptr, 0, std::chrono::ceil<std::chrono::milliseconds>(std::min(left, kSlice)).count());
  }
  return !stop;
}

}  // namespace leasehold::cli
