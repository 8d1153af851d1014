#include "client/core/log_line.h"

#include <absl/time/time.h>
#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <optional>
#include <tuple>

#include "base/clock.h"

namespace leasehold::client {
namespace {

// Nothing means that a line is one too many for this second. Otherwise it gives how many have been
// left out.
std::optional<uint64_t> admit_line(Time now) {
  constexpr uint64_t kLinesInASecond = 10;
  static constinit std::atomic<int64_t> second{0};
  static constinit std::atomic<uint64_t> lines{0};
  static constinit std::atomic<uint64_t> left_out{0};
  if (second.exchange(now / 1s) != now / 1s) lines = 0;
  if (++lines <= kLinesInASecond) return left_out.exchange(0);
  ++left_out;
  return std::nullopt;
}

}  // namespace

// One write keeps the lines of many processes apart, and takes no lock that a fork could inherit.
void log_line(std::string_view text) {
  const std::optional<uint64_t> left_out = admit_line(boot_time());
  if (!left_out) return;
  const std::string line = fmt::format(
      "{} leasehold[{}]: {}{}\n",
      absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(std::chrono::system_clock::now()),
                       absl::UTCTimeZone()),
      getpid(), text,
      *left_out == 0 ? "" : fmt::format(" ({} before it were not logged)", *left_out));
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace leasehold::client
