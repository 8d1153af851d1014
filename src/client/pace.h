// Tells whether a thread does nothing but make short calls. A node's thread that polls from another
// core then answers it sooner than a station can, which takes two switches of thread for each.
#pragma once

#include "base/clock.h"

namespace leasehold::client {

class Pace {
 public:
  static constexpr int kCalls = 32;  // It is judged after each so many.

  struct Usage {  // The thread's, since it began.
    Duration cpu{0};
    int64_t sleeps = 0;
  };
  static Usage usage_now();

  bool wants_polling() const { return polling_; }
  void note_sleep() { ++sleeps_in_calls_; }
  void note_call(Usage (*measure)() = usage_now);

 private:
  Usage last_;
  int calls_ = 0;
  int64_t sleeps_in_calls_ = 0;
  bool polling_ = false;
  bool stumbled_ = false;  // One bad verdict is forgiven.
  int streak_ = 0;         // Of verdicts that it was in a hurry.
  int patience_ = 1;       // The streak that it takes to try polling.
};

}  // namespace leasehold::client
