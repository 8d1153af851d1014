// The calls on jobs. Each change is ordered again until every node shows it.
#include <cmath>
#include <map>

#include "base/error.h"
#include "base/random.h"
#include "client/jobs/job_census.h"
#include "client/process.h"
#include "wire/secret.h"

namespace leasehold {
namespace {

using client::JobCensus;

class JobCall {
 public:
  explicit JobCall(client::Core& core) : call_(core) {}

  // Shows `step` one census after another, until it gives anything but kUnavailable.
  template <typename Step>
  auto run(Step step) -> decltype(step(std::declval<JobCensus>())) {
    for (;;) {
      const Result<JobCensus> census = JobCensus::take(call_);
      auto result = census.ok() ? step(*census) : census.error();
      if (result.ok() || result.error().code != Errc::kUnavailable) return result;
      call_.note(result.error());
      LH_TRY(call_.pause());
    }
  }

  // These two give the reason to look again, or else to stop.
  Error order(const JobCensus& census, const JobRecord& order) {
    constexpr Duration kOrderAgainAfter = 250ms;
    std::vector<JobRecord> jobs;
    for (const wire::ReportedJob& job : census.newest().jobs) jobs.push_back(job.record);
    Result<> sent = carry_out(jobs, order, 0);
    if (sent.ok() && (order != ordered_ || boot_time() >= order_again_at_)) {
      JobRecord dated = order;
      if (order.changed == 0) dated.created = census.newest().epoch;  // See JobEditor.
      sent = client::order_job(call_, dated);
      ordered_ = order;
      order_again_at_ = boot_time() + (sent.ok() ? kOrderAgainAfter : 0s);
    }
    if (!sent.ok() && sent.error().code != Errc::kUnavailable) return sent.error();
    if (!sent.ok() && (refusal_.empty() || call_.remaining() > 0s)) refusal_ = sent.error().message;
    return fail(Errc::kUnavailable, "the cluster has not recorded the change; is etcd up?{}{}",
                refusal_.empty() ? "" : " ", refusal_);
  }

  // Jobs are removed in turn, so the progress of any that was closing by then counts.
  Error await_removal(const JobCensus& census) {
    if (awaited_since_ == UINT32_MAX) progressed();
    awaited_since_ = std::min(awaited_since_, census.newest().epoch);
    for (const wire::ReportedJob& job : census.newest().jobs) {
      if (job.record.state != JobState::kClosing || job.record.changed > awaited_since_) continue;
      uint64_t objects = 0;
      for (const wire::ReportedJob* part : census.parts_of(job.record.nonce))
        objects += part->use.objects;
      uint64_t& fewest = fewest_objects_.try_emplace(job.record.nonce, objects).first->second;
      if (objects < fewest) progressed();
      fewest = std::min(fewest, objects);
    }
    const auto has_gone = [&](const auto& job) { return census.parts_of(job.first).empty(); };
    if (std::erase_if(fewest_objects_, has_gone) > 0) progressed();
    return {Errc::kUnavailable, "the job is still being removed"};
  }

  void progressed() { call_.progressed(boot_time()); }

 private:
  client::Call call_;
  std::string refusal_;  // The last reason that a node gave.
  JobRecord ordered_;
  Time order_again_at_{0};
  uint32_t awaited_since_ = UINT32_MAX;          // An epoch.
  std::map<uint64_t, uint64_t> fewest_objects_;  // By the nonce of each job that is closing.
};

JobInfo describe_job(const JobCensus& census, const JobRecord& job) {
  JobInfo info{.prefix = job.prefix,
               .options = {job.limit, job.idle_ttl, job.shared_memory},
               .removing = job.state == JobState::kClosing};
  for (const wire::ReportedJob* part : census.parts_of(job.nonce)) {
    info.used_bytes += part->use.used_bytes;
    info.evictable_bytes += part->use.evictable_bytes;
    info.leased_bytes += part->use.leased_bytes;
    info.kept_bytes += part->use.kept_bytes;
    info.objects += part->use.objects;
    info.connections += part->use.connections;
    info.puts_refused += part->use.puts_refused;
    info.waiting_puts += part->use.waiting_puts;
    info.overcommitted |= part->overcommitted;
  }
  for (uint64_t* sum : {&info.used_bytes, &info.evictable_bytes, &info.leased_bytes,
                        &info.kept_bytes, &info.objects})
    *sum = std::llround(static_cast<double>(*sum) / census.copies());
  return info;
}

}  // namespace

Result<std::string> Client::create_job(std::string_view prefix, const JobOptions& options) const {
  client::Core& core = *cores_->core();
  JobCall call(core);
  const uint64_t nonce = random_value<uint64_t>() | 1;
  // It makes a change even if the settings are the same, so that the idle time starts again.
  std::optional<uint32_t> changed_before;
  return call.run([&](const JobCensus& census) -> Result<std::string> {
    const JobRecord* found = census.find(prefix);
    JobRecord wanted = found != nullptr ? *found : JobRecord{std::string(prefix), nonce};
    if (wanted.state == JobState::kClosing) return call.await_removal(census);
    wanted.limit = options.limit;
    wanted.idle_ttl = options.idle_ttl;
    wanted.shared_memory = options.shared_memory;
    wanted.state = JobState::kOpen;
    if (!changed_before) changed_before = wanted.changed;
    if (found == nullptr || *found != wanted || found->changed <= *changed_before)
      return call.order(census, wanted);
    const bool counting =
        std::ranges::any_of(census.parts_of(wanted.nonce), &wire::ReportedJob::counting);
    if (counting) call.progressed();
    if (!census.agrees_on(wanted) || counting)
      return Error{Errc::kUnavailable, "the job exists, but a node has yet to take it up"};
    return wire::job_secret(core.options.secret,
                            {wanted.nonce, census.newest().cluster, wanted.created});
  });
}

Result<std::vector<JobInfo>> Client::jobs() const {
  return JobCall(*cores_->core()).run([](const JobCensus& census) -> Result<std::vector<JobInfo>> {
    std::vector<JobInfo> jobs;
    for (const wire::ReportedJob& job : census.newest().jobs)
      jobs.push_back(describe_job(census, job.record));
    return jobs;
  });
}

Result<bool> Client::remove_job(std::string_view prefix) const {
  if (cores_->core()->has_job_secret)  // To it, every other job would seem to be gone already.
    return Error{Errc::kUnauthorized, "a job's secret cannot remove jobs"};
  JobCall call(*cores_->core());
  uint64_t nonce = 0;
  return call.run([&](const JobCensus& census) -> Result<bool> {
    const JobRecord* found = census.find(prefix);
    if (found != nullptr && nonce == 0) nonce = found->nonce;
    if (found != nullptr && found->nonce == nonce && found->state != JobState::kClosing) {
      JobRecord closing = *found;
      closing.state = JobState::kClosing;
      return call.order(census, closing);
    }
    if (!census.parts_of(nonce).empty()) return call.await_removal(census);
    if (!census.is_complete()) return Error{Errc::kUnavailable, "a member does not answer"};
    return nonce != 0;
  });
}

}  // namespace leasehold
