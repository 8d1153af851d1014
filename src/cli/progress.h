// Shows on standard error what a long command is doing: one line that is redrawn on a terminal, and
// a line every few seconds elsewhere. A short command shows nothing.
#pragma once

#include <optional>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "cli/ticker.h"

namespace leasehold::cli {

class Progress {
 public:
  Progress(bool quiet, std::string status);
  ~Progress();

  void set(std::string status);

 private:
  void draw();

  const bool terminal_;
  const Time start_ = boot_time();
  Mutex mutex_;
  std::string status_ ABSL_GUARDED_BY(mutex_);
  bool drawn_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<Ticker> ticker_;
};

}  // namespace leasehold::cli
