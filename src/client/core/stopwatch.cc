#include "client/core/stopwatch.h"

#include <fmt/core.h>

#include "base/units.h"
#include "client/core/log_line.h"

namespace leasehold::client {
namespace {

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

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

void Stopwatch::stop() {
  call_.set_stopwatch(nullptr);
  switch_to(phase_);
  if (since_ - call_.started() < call_.core().options.log_slow || call_.core().inherited()) return;
  log_line("slow " + describe());
}

}  // namespace leasehold::client
