// Finds the job of a key, in a list that is sorted by `prefix`, where none begins with another.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

namespace leasehold {

template <typename Job>
const Job* job_of(const std::vector<Job>& jobs, std::string_view key) {
  const auto after = std::ranges::upper_bound(
      jobs, key, {}, [](const Job& job) { return std::string_view(job.prefix); });
  return after != jobs.begin() && key.starts_with(after[-1].prefix) ? &after[-1] : nullptr;
}

}  // namespace leasehold
