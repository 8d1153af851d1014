#include "node/job_access.h"

namespace leasehold::node {

wire::JobAccess access_of(const cluster::JobTable& table, const wire::JobTicket& ticket) {
  using wire::JobAccess;
  if (table.epoch == 0) return JobAccess::kNotYetKnown;
  if (table.cluster != ticket.cluster) return JobAccess::kNone;
  const JobRecord* job = table.with_nonce(ticket.nonce);
  if (table.epoch < ticket.created) return JobAccess::kNotYetKnown;
  if (job == nullptr || job->created != ticket.created || job->state == JobState::kClosing)
    return JobAccess::kNone;
  return job->shared_memory ? JobAccess::kSharedMemory : JobAccess::kTcp;
}

std::shared_ptr<const cluster::JobScope> enter_job(cluster::Jobs& jobs,
                                                   const wire::JobTicket& ticket,
                                                   wire::JobAccess needed) {
  std::shared_ptr<void> visit = jobs.visit(ticket.nonce);
  const std::shared_ptr<const cluster::JobTable> table = jobs.current();
  const JobRecord* job = table->with_nonce(ticket.nonce);
  if (!visit || job == nullptr) return nullptr;
  auto lasts = [&jobs, ticket, needed, visit = std::move(visit),
                checked = std::make_shared<std::atomic<int64_t>>(-1)] {
    const uint32_t changes = jobs.changes();
    if (*checked == changes) return true;
    if (access_of(*jobs.current(), ticket) < needed) return false;
    *checked = changes;
    return true;
  };
  return std::make_shared<cluster::JobScope>(
      cluster::JobScope{job->nonce, job->prefix, std::move(lasts)});
}

fetch::Confinement confine_to(std::shared_ptr<const cluster::JobScope> job, store::Store& store) {
  return {[job] { return job->lasts(); },
          std::bind_front(&cluster::JobScope::object_at, std::move(job), std::ref(store))};
}

}  // namespace leasehold::node
