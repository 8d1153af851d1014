#include "wire/jobs.h"

#include <absl/strings/escaping.h>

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

Result<> check_beside(const std::vector<JobRecord>& jobs, const std::string& prefix) {
  for (const JobRecord& other : jobs) {
    if (!other.prefix.starts_with(prefix) && !prefix.starts_with(other.prefix)) continue;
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

}  // namespace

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
