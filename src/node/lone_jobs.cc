#include "node/lone_jobs.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace leasehold::node {

LoneJobs::LoneJobs(cluster::Engine& engine, std::string name, control::Storage storage)
    : engine_(engine), state_(std::move(name), engine.replica.self(), std::move(storage), engine) {
  const Lock lock(mutex_);
  if (!state_.open().ok() ||
      !(state_.lone_jobs().empty() || wire::decode(state_.lone_jobs(), saved_))) {
    spdlog::error("the segment's list of jobs cannot be read; create them again");
    saved_ = {};
  }
  adopt();
}

Result<> LoneJobs::obey(const JobRecord& order) {
  const Lock lock(mutex_);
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
