// Tells when a thread is better served by a node's thread that polls from another core than by a
// station. A poller answers short calls without two switches of thread, and moves bytes while the
// caller does. But it needs a core, and is slow to wake.
#pragma once

#include "base/clock.h"

namespace leasehold::client {

struct Usage {  // A thread's, since it began.
  Duration cpu{0};
  int64_t sleeps = 0;
};
Usage thread_usage();

// Whether the host has at most one thread to run for every two cores that this one may use.
bool cores_to_spare();

class Pace {
 public:
  static constexpr int kCalls = 32;  // It is judged after each so many.

  explicit Pace(Usage (*usage)() = thread_usage, bool (*spare)() = cores_to_spare)
      : usage_(usage), spare_(spare) {}

  bool wants_polling() const { return polling_ || bulk_calls_ > 0 || remote_calls_ > 0; }
  void expect(uint64_t bytes);  // Call before moving that much through a lane.
  // Giving way on this core only wastes it while the answers come from other hosts.
  void note_remote_node() { remote_calls_ = 8 * kCalls; }
  void note_sleep() { ++sleeps_in_calls_; }
  void note_call();

 private:
  Usage (*usage_)();
  bool (*spare_)();
  Usage last_;
  int calls_ = 0;
  int bulk_calls_ = 0;    // How many more are taken to belong to a large transfer.
  int remote_calls_ = 0;  // The same, to work that spans hosts.
  int64_t sleeps_in_calls_ = 0;
  bool polling_ = false;
  bool stumbled_ = false;  // One bad verdict is forgiven.
  int streak_ = 0;         // Of verdicts that it was in a hurry.
  int patience_ = 1;       // The streak that it takes to try polling.
};

}  // namespace leasehold::client
