#include "node/job_reaper.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "client/internals.h"

namespace leasehold::node {
namespace {

using client::JobCensus;

constexpr Duration kReapingPeriod = 500ms;
constexpr Duration kLastPuts = 3s;

bool has_idled(const wire::ReportedJob& job) {
  return job.record.idle_ttl > 0s && job.idle >= job.record.idle_ttl;
}

// An idle job waits while another is being removed, which may take long.
JobState next_state(const JobCensus& census, const JobRecord& job, bool any_is_closing) {
  const bool idle = std::ranges::all_of(census.parts_of(job.nonce),
                                        [](const auto* part) { return has_idled(*part); });
  if (job.state == JobState::kExpiring && !idle) return JobState::kOpen;
  if (!idle || !census.agrees_on(job)) return job.state;
  if (job.state != JobState::kOpen) return JobState::kClosing;
  return any_is_closing ? JobState::kOpen : JobState::kExpiring;
}

}  // namespace

JobReaper::JobReaper(cluster::Jobs& jobs, FormerClients& former, std::string address,
                     std::string listens, std::string secret)
    : jobs_(jobs),
      former_(former),
      address_(std::move(address)),
      listens_(std::move(listens)),
      options_{.transport = Transport::kTcp,
               .secret = std::move(secret),
               .name = "node " + address_,
               .interrupted = [this] { return stopping_.load(); }} {}

void JobReaper::wake() {
  const std::lock_guard lock(mutex_);
  if (stopping_) return;
  woken_ = true;
  wake_.notify_one();
  try {
    if (!thread_.joinable()) thread_ = std::thread([this] { run(); });
  } catch (const std::system_error& error) {
    spdlog::error("cannot start the thread that removes jobs: {}", error.what());
  }
}

void JobReaper::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void JobReaper::run() {
  while (!stopping_) {
    former_.look();
    if (!has_work()) {
      client_.reset();
    } else if (const Result<> looked = look(); !looked.ok() && !stopping_) {
      spdlog::warn("cannot remove a job yet: {}", looked.error().message);
    }
    std::unique_lock lock(mutex_);
    wake_.wait_for(lock, kReapingPeriod, [this] { return woken_ || stopping_; });
    woken_ = false;
  }
  client_.reset();
}

bool JobReaper::has_work() const {
  return jobs_.current()->is_first &&
         std::ranges::any_of(jobs_.describe().jobs, [](const wire::ReportedJob& job) {
           return job.record.state != JobState::kOpen || has_idled(job);
         });
}

Result<> JobReaper::look() {
  if (!client_) {
    Result<Client> opened = Client::open(listens_, options_);
    LH_TRY(opened);
    client_ = *std::move(opened);
    client::Internals::core(*client_)->router.reach_by_first_seed(address_);
  }
  client::Call call(*client::Internals::core(*client_));
  const Result<JobCensus> census = JobCensus::take(call);
  LH_TRY(census);
  const std::vector<wire::ReportedJob>& jobs = census->newest().jobs;
  const auto any_is = [&](JobState state) {
    return std::ranges::any_of(jobs, [&](const auto& job) { return job.record.state == state; });
  };
  Result<> outcome;
  for (const wire::ReportedJob& job : jobs) {
    JobRecord order = job.record;
    order.state = next_state(*census, job.record, any_is(JobState::kClosing));
    if (job.record.state == JobState::kClosing && !any_is(JobState::kExpiring)) {
      const Result<> removed = remove_objects(*client_, job.record);
      removed.ok() ? void(order.state = JobState::kGone) : void(outcome = removed);
    }
    call.progressed(boot_time());
    if (order != job.record) LH_TRY(client::order_job(call, order));
  }
  return outcome;
}

// Every node must be refusing the job's puts, and those that it had begun get a while to end.
Result<> JobReaper::remove_objects(const Client& client, const JobRecord& job) const {
  client::Core& core = *client::Internals::core(client);
  for (client::Call call(core);;) {
    const Result<JobCensus> census = JobCensus::take(call);
    LH_TRY(census);
    const auto parts = census->parts_of(job.nonce);
    if (parts.empty()) return {};
    const bool quiet =
        std::ranges::none_of(parts, [](const auto* part) { return part->use.writing_bytes > 0; });
    if (census->agrees_on(job) && (quiet || boot_time() - call.started() > kLastPuts)) break;
    LH_TRY(call.pause());
  }
  core.closing_job = job.nonce;
  const Result<uint64_t> removed = client.remove_prefix(job.prefix);
  LH_TRY(removed);
  spdlog::info("{} has removed the job '{}'", options_.name, printable(job.prefix));
  return {};
}

}  // namespace leasehold::node
