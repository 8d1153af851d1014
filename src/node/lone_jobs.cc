#include "node/lone_jobs.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace leasehold::node {

LoneJobs::LoneJobs(cluster::Engine& engine, std::string name, control::Storage storage,
                   bool is_damaged)
    : engine_(engine), state_(std::move(name), engine.replica.self(), std::move(storage), engine) {
  const Lock lock(mutex_);
  is_lost_ = is_damaged || !state_.open().ok() ||
             !(state_.lone_jobs().empty() || wire::decode(state_.lone_jobs(), saved_));
  if (is_lost_) spdlog::error(cluster::kJobsAreLost);
  is_lost_ ? engine_.jobs.lose() : adopt();
}

Result<bool> LoneJobs::accept_loss() {
  const Lock lock(mutex_);
  if (!is_lost_) return false;
  saved_ = {};
  LH_TRY(state_.keep_lone_jobs(wire::encode(saved_)));
  is_lost_ = false;
  adopt();
  return true;
}

Result<> LoneJobs::obey(const JobRecord& order) {
  const Lock lock(mutex_);
  if (is_lost_) return Error{Errc::kUnavailable, cluster::kJobsAreLost};
  Saved next = saved_;
  editor_.begin(next.jobs, next.changes++);
  LH_TRY(editor_.obey(next.jobs, order));
  if (const Result<> kept = state_.keep_lone_jobs(wire::encode(next)); !kept.ok())
    return Error{Errc::kInvalidArgument, kept.error().message};
  saved_ = std::move(next);
  adopt();
  return {};
}

void LoneJobs::adopt() {
  PartitionMap map = lone_map(engine_.replica.self());
  map.epoch = saved_.changes;
  map.jobs = saved_.jobs;
  engine_.jobs.adopt(map);
}

}  // namespace leasehold::node
