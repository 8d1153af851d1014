#include "client/core/stopwatch.h"

#include <absl/time/time.h>
#include <fmt/core.h>
#include <unistd.h>

#include "base/units.h"

namespace leasehold::client {
namespace {

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

// One fault makes thousands of calls slow together. Nothing means that a line is one too many for
// this process in this second. Otherwise it gives how many have been left out.
std::optional<uint64_t> admit_slow_line(Time now) {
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

void Stopwatch::note_exchange(const Endpoint& node, Duration took) {
  if (took <= slowest_exchange_) return;
  slowest_node_ = &node;
  slowest_exchange_ = took;
}

Stopwatch::Phase Stopwatch::switch_to(Phase phase) {
  const Time now = boot_time();
  spent_[static_cast<size_t>(phase_)] += now - std::exchange(since_, now);
  return std::exchange(phase_, phase);
}

std::string Stopwatch::describe() const {
  const Duration total = since_ - call_.started();
  std::string text = verb_;
  if (count_ > 1) text += fmt::format(" of {}", count_);
  if (!subject_.empty()) text += fmt::format(" '{:.100}'", printable(subject_));
  text += fmt::format(" took {:.3f} s", in_seconds(total));
  char separator = ':';
  for (size_t i = 0; i < spent_.size(); ++i) {
    if (spent_[i] <= total / 100) continue;
    text += fmt::format("{} {} {:.3f}", std::exchange(separator, ','), kPhaseNames[i],
                        in_seconds(spent_[i]));
  }
  if (slowest_node_ != nullptr)
    text += fmt::format("; longest wait {:.3f} for {}", in_seconds(slowest_exchange_),
                        slowest_node_->address());
  if (!call_.why().empty()) text += fmt::format("; last setback: {}", call_.why());
  return text;
}

// One write keeps the lines of many processes apart, and takes no lock that a fork could inherit.
void Stopwatch::stop() {
  call_.set_stopwatch(nullptr);
  switch_to(phase_);
  if (since_ - call_.started() < call_.core().options.log_slow || call_.core().inherited()) return;
  const std::optional<uint64_t> left_out = admit_slow_line(since_);
  if (!left_out) return;
  const std::string line = fmt::format(
      "{} leasehold[{}]: slow {}{}\n",
      absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(std::chrono::system_clock::now()),
                       absl::UTCTimeZone()),
      getpid(), describe(),
      *left_out == 0 ? "" : fmt::format(" ({} before it were not logged)", *left_out));
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace leasehold::client
