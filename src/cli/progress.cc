#include "cli/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>

namespace leasehold::cli {
namespace {

constexpr const char* kClearLine = "\r\033[K";

}  // namespace

Progress::Progress(bool quiet, std::string status)
    : terminal_(isatty(STDERR_FILENO) != 0), status_(std::move(status)) {
  if (!quiet) ticker_.emplace(terminal_ ? 500ms : 5s, [this] { draw(); });
}

Progress::~Progress() {
  ticker_.reset();
  if (drawn_ && terminal_) std::fputs(kClearLine, stderr);
}

void Progress::set(std::string status) {
  const Lock lock(mutex_);
  status_ = std::move(status);
}

void Progress::draw() {
  const Lock lock(mutex_);
  if (status_.empty()) return;
  const std::string line = fmt::format("{} ({}s)", status_, (boot_time() - start_) / 1s);
  std::fputs((terminal_ ? kClearLine + line : line + "\n").c_str(), stderr);
  drawn_ = true;
}

}  // namespace leasehold::cli
