// Runs a save's or a load's work on several threads, while the caller's thread reports progress.
#pragma once

#include "client/core/helpers.h"

namespace leasehold::save {

class Workers {
 public:
  explicit Workers(client::Core& core, std::function<void()> report = {})
      : core_(core), report_(std::move(report)) {}

  // Runs `work` once on each thread, and gives the first error.
  Result<> run(absl::FunctionRef<Result<>()> work);
  // For `work`, which must return soon once this is false.
  bool going() const;

 private:
  client::Core& core_;
  std::function<void()> report_;
  std::atomic<bool> failed_{false};
};

// A load that has begun to change its prefix outlasts a node's restart, whatever its timeout.
inline constexpr Duration kLoadsPatience = 90s;

// Runs it again while it gives kUnavailable, for as long as a call may take and `patience` more.
Result<> through_failovers(client::Core& core, absl::FunctionRef<Result<>(client::Call&)> step,
                           Duration patience = 0s);

}  // namespace leasehold::save
