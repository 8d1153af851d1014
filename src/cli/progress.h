// Shows on standard error what a long command is doing: one line that is redrawn on a terminal, and
// a line every few seconds elsewhere. A short command shows nothing.
#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "base/clock.h"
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
  std::mutex mutex_;
  std::string status_;
  bool drawn_ = false;
  std::optional<Ticker> ticker_;
};

}  // namespace leasehold::cli
