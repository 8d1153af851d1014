// Finds the job of a key, in a list that is sorted by `prefix`, where none begins with another.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

namespace leasehold {

template <typename Job>
auto first_job_after(const std::vector<Job>& jobs, std::string_view key) {
  return std::ranges::upper_bound(jobs, key, {},
                                  [](const Job& job) { return std::string_view(job.prefix); });
}

template <typename Job>
const Job* job_of(const std::vector<Job>& jobs, std::string_view key) {
  const auto after = first_job_after(jobs, key);
  return after != jobs.begin() && key.starts_with(after[-1].prefix) ? &after[-1] : nullptr;
}

// Every key that begins with that many of this one's bytes has the same job, or likewise none.
template <typename Job>
size_t bytes_that_decide_job(const std::vector<Job>& jobs, std::string_view key) {
  if (const Job* job = job_of(jobs, key)) return job->prefix.size();
  const auto to_differ_from = [&](const Job& job) -> size_t {
    return std::ranges::mismatch(key, job.prefix).in1 - key.begin() + 1;
  };
  const auto after = first_job_after(jobs, key);
  return std::max(after != jobs.begin() ? to_differ_from(after[-1]) : 0,
                  after != jobs.end() ? to_differ_from(*after) : 0);
}

}  // namespace leasehold
