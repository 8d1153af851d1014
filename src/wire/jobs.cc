#include "wire/jobs.h"

#include <absl/strings/escaping.h>

#include <tuple>

#include "base/clock.h"
#include "base/error.h"
#include "wire/messages.h"

namespace leasehold {
namespace {

Result<> check_job(const JobRecord& job) {
  if (job.prefix.empty() || job.prefix.size() > kMaxJobPrefix || job.prefix[0] == '\xff') {
    return fail(Errc::kInvalidArgument,
                "a job's prefix has 1 to {} bytes, and does not begin with byte 0xff",
                kMaxJobPrefix);
  }
  if (job.limit == 0 || job.limit > INT64_MAX)
    return Error{Errc::kInvalidArgument, "a job's limit must be above 0, and below 8 EiB"};
  if (job.idle_ttl != 0s && (job.idle_ttl < 1s || job.idle_ttl > wire::kMaxDuration))
    return Error{Errc::kInvalidArgument, "idle_ttl must be from 1 second to 50 years"};
  if (job.nonce == 0 || job.state > JobState::kGone)
    return Error{Errc::kInvalidArgument, "the job's order is malformed"};
  return {};
}

bool overlap(const std::string& a, const std::string& b) {
  return a.starts_with(b) || b.starts_with(a);
}

Result<> check_beside(const std::vector<JobRecord>& jobs, const std::string& prefix) {
  for (const JobRecord& other : jobs) {
    if (!overlap(other.prefix, prefix)) continue;
    return fail(Errc::kInvalidArgument, "the prefix '{}' overlaps that of the job '{}'",
                printable(prefix), printable(other.prefix));
  }
  if (jobs.size() < kMaxJobs) return {};
  return fail(Errc::kInvalidArgument, "there are {} jobs already; remove one first", kMaxJobs);
}

uint64_t sum_of_nonces(const std::vector<JobRecord>& jobs) {
  uint64_t sum = 0;
  for (const JobRecord& job : jobs) sum += job.nonce;
  return sum;
}

auto settings_of(const JobRecord& job) {
  return std::tuple(job.limit, job.idle_ttl, job.shared_memory, job.state == JobState::kClosing);
}

// So that the job removes nothing that `other` would have kept, unless it is being removed already.
void spare_keys_of(const JobRecord& other, JobRecord& job, uint32_t epoch) {
  const bool both_expire = job.idle_ttl != 0s && other.idle_ttl != 0s;
  job.idle_ttl = both_expire ? std::max(job.idle_ttl, other.idle_ttl) : 0s;
  job.limit = std::max(job.limit, other.limit);
  if (job.state == JobState::kExpiring) job.state = JobState::kOpen;
  job.changed = epoch;
}

// For a job that has changed in the other list.
bool take_up_change(std::vector<JobRecord>& jobs, JobRecord other, uint32_t fork, uint32_t epoch) {
  const auto wanted = settings_of(other);
  other.state = JobState::kOpen;
  other.changed = epoch;
  const auto same = std::ranges::find(jobs, other.nonce, &JobRecord::nonce);
  if (same != jobs.end() && same->changed <= fork && same->state != JobState::kClosing) {
    *same = std::move(other);
    return settings_of(*same) == wanted;
  }
  if (same == jobs.end() && other.created > fork && check_beside(jobs, other.prefix).ok()) {
    const auto place = std::ranges::lower_bound(jobs, other.prefix, {}, &JobRecord::prefix);
    return settings_of(*jobs.insert(place, std::move(other))) == wanted;
  }
  const bool agree = same != jobs.end() && settings_of(*same) == wanted;
  if (same != jobs.end()) same->shared_memory &= other.shared_memory;
  for (JobRecord& job : jobs) {
    if (overlap(job.prefix, other.prefix)) spare_keys_of(other, job, epoch);
  }
  return agree;
}

}  // namespace

bool merge_jobs(std::vector<JobRecord>& jobs, const std::vector<JobRecord>& others, uint32_t fork,
                uint32_t epoch) {
  const auto was_removed = [&](const JobRecord& job) {
    return job.created <= fork && std::ranges::count(others, job.nonce, &JobRecord::nonce) == 0;
  };
  // Its prefix may have other keys by now.
  std::erase_if(jobs, [&](const JobRecord& job) {
    return was_removed(job) && (job.changed <= fork || job.state == JobState::kClosing);
  });
  bool all_stand = std::ranges::none_of(jobs, was_removed);
  for (JobRecord& job : jobs) {
    if (was_removed(job)) spare_keys_of({}, job, epoch);
  }
  for (const JobRecord& other : others) {
    if (other.changed > fork) all_stand &= take_up_change(jobs, other, fork, epoch);
  }
  return all_stand;
}

Result<> carry_out(std::vector<JobRecord>& jobs, JobRecord order, uint32_t epoch) {
  LH_TRY(check_job(order));
  const auto place = std::ranges::lower_bound(jobs, order.prefix, {}, &JobRecord::prefix);
  const bool exists = place != jobs.end() && place->prefix == order.prefix;
  const bool follows =
      exists ? place->changed == order.changed && place->nonce == order.nonce &&
                   (place->state == JobState::kClosing) == (order.state == JobState::kGone)
             : order.changed == 0 && order.state == JobState::kOpen;
  if (!follows) return Error{Errc::kUnavailable, "the job has changed meanwhile"};
  order.created = exists ? place->created : epoch;
  order.changed = epoch;
  if (!exists) {
    LH_TRY(check_beside(jobs, order.prefix));
    jobs.insert(place, std::move(order));
  } else if (order.state == JobState::kGone) {
    jobs.erase(place);
  } else {
    *place = std::move(order);
  }
  return {};
}

void JobEditor::begin(const std::vector<JobRecord>& jobs, uint32_t epoch) {
  const bool saw_every_edit = epoch - epoch_ <= 1 && sum_of_nonces(jobs) == nonces_;
  if (!saw_every_edit) none_gone_since_ = epoch;
  epoch_ = epoch;
  nonces_ = sum_of_nonces(jobs);
}

Result<> JobEditor::obey(std::vector<JobRecord>& jobs, const JobRecord& order) {
  if (order.changed == 0 && (order.created < none_gone_since_ || order.created > epoch_))
    return Error{Errc::kUnavailable, "the jobs have changed meanwhile"};
  LH_TRY(carry_out(jobs, order, epoch_ + 1));
  if (order.state == JobState::kGone) none_gone_since_ = epoch_ + 1;
  nonces_ = sum_of_nonces(jobs);
  return {};
}

std::string job_order_text(const JobRecord& order) {
  return absl::Base64Escape(wire::encode(order));
}

Result<JobRecord> parse_job_order(const std::string& text) {
  std::string bytes;
  JobRecord order;
  if (!absl::Base64Unescape(text, &bytes) || !wire::decode(bytes, order))
    return Error{Errc::kInvalidArgument, "the job's order is malformed"};
  LH_TRY(check_job(order));
  return order;
}

}  // namespace leasehold
